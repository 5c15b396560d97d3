# A read-only node skipped a committed build and its changes

**Found by** an independent test by a model. During a store outage, a small build became visible on the writer, and the host logged a change of it. A read-only node replayed that change
before the store had the build's `BeginBuild` record. It skipped the change, the commit and all later changes, and its promotion lost them.

**Cause.** Only an upload waited for `BeginBuild`. `find_replayed_relation` takes a generation that the store does not know for a reclaimed one, and caches that result.

**Fix.** Every publish waits for `BeginBuild` before its fence. The store therefore knows each visible build, and the read-only node waits for its outcome.

A review by a model found that this wait had no limit if `BeginBuild` followed pages that a full store refused. An upload already had that hang. The wait now reports its reason, and ends at `upload.store_full_timeout`.

**Tests.** `logged_build_stays_invisible_until_the_store_has_its_beginning` and `a_build_that_begins_behind_refused_pages_aborts_at_the_timeout`.

**Cost.** A `fenced` or small build that finishes within a round trip of its beginning waits for that round trip. This was not measured.
