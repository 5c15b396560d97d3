# A data directory emptied the tablespaces of its copy

**Found by** an independent test by a model.

**Symptom.** A standby's data directory was copied with `cp -a`, and the copy was started and promoted. A start of the original then emptied the tablespaces to which both link, and the primary needed a restore.
The original of a copied primary did the same when it got `standby.signal` before the copy's first checkpoint. The rows of unlogged tables were lost.

**Cause.** Only the copy knew of the original, by its recorded path. Both had the same owner in their stamps, so the original took the copy's stamps for those of another state of its own disks.

**Fix.** A start at another path than the recorded one replaces all stamps by those of a new owner. They continue no earlier stamp, so the original is refused at once.
A standby that was moved therefore refuses a disk from before the move, instead of refreshing it.

**Tests.** `original_does_not_empty_the_tablespace_of_its_promoted_copy` and `original_of_a_running_primary_does_not_rejoin`.
