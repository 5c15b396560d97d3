# A snapshot that continued through a promotion lost index entries

**Found by** an independent test by a model.

**Symptom.** In one transaction that had begun on the standby, a sequential scan counted 10,000 rows and an index scan 5,059.

**Cause.** The store's index pages have the primary's `LP_DEAD` hints, which are not in the WAL. A standby ignores them, but after the promotion insertions
delete the marked entries, and no conflict is raised outside of recovery.

**Fix.** At the end of its replay, a promotion cancels the snapshots of all databases that may not see every replayed commit. Rejected: suspending the deletion, because
parallel workers and imported snapshots that start later would still honour the hints.

**Test.** `promotion_keeps_only_the_snapshots_that_see_every_commit`.

**Cost.** A promotion cancels more transactions: each whose snapshot has an `xmin` at or before the last completed transaction. Sessions without a snapshot continue.
