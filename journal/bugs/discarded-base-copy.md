# A start discarded the only base copy

**Found by** an independent test by a model.

**Symptom.** `postgres restore` failed with "has no base copy" if the machine was lost during a start. That start followed a crash before the server's first
checkpoint, `pg_resetwal`, `pg_checksums` or a single-user session. A standby that was promoted in that state acknowledged commits that no restore could return.

**Cause.** Only a checkpoint recorded how far the store's WAL continued the base copy, so a new server's first crash looked like a change without WAL.
After such a change, the start removed the copy from the control page, and dropped it and its WAL before it had a new one.

**Fix.** The base copy's own redo position now counts too. After a real change without WAL, the control page keeps the old copy and the range of its WAL as
a *fallback* until the new copy is durable. A restore from it deletes the later WAL, and reports that it lacks the offline changes. Standbys do not read
that WAL, and a promotion is refused without a base copy. Rejected: leaving the old copy as the base copy. A second start would accept it despite the gap.

**Tests.** `crash_before_the_first_checkpoint_keeps_the_base_copy`, `server_that_is_lost_while_it_stores_offline_changes_is_restored`,
`standby_is_not_promoted_without_a_base_copy_and_follows_the_restored_server`.

**Cost.** The control page has version 3; version 2 is read unchanged. The store holds two base copies during such a start. A standby reads the control page in
each round that receives WAL, which is two more requests.
