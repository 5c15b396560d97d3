# A repeated `Service::start` linked the catalog's chains into cycles

**Found by** an independent test by a model. After a start that failed in its cleanup, and a second one, 1.4% of the lookups of absent
numbers took over 100 µs.

**Cause.** The second start linked each entry in front of itself.

**Fix.** The rebuild of the catalog first empties the buckets. Filling the catalog last was rejected: the cleanup reads it, and the rebuild itself can fail.

**Test.** `repeated_rebuild_links_each_relation_once`.

**Cost.** One store per bucket at each start.
