# `ON COMMIT DROP` tables cancelled a standby's queries

**Found by** an independent test by a model. With `wal_level = logical`, 400 transactions with such a table caused a recovery conflict for an older snapshot. No release had this bug.

**Cause.** [Patch 0223](pruned-catalog-row-left-slot-valid.md) advanced a record's only conflict horizon for a catalog row that its creator had deleted. Only logical decoding can see such a row.

**Fix.** Patch 0281: pruning, index deletion and `REINDEX` first log that horizon in a record of its own, whose redo only invalidates slots. It is a B-tree page reuse record
for block 0, which is never reused. The WAL format is unchanged, and an unpatched server takes the record as an ordinary conflict.

**Test.** `tables_that_a_commit_drops_cancel_no_query`. The tests of patch 0223 show that the slots still conflict.

**Cost.** One more small WAL record for each pruning or index deletion that removes such a row. Not measured.
