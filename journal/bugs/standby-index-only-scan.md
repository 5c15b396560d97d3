# A standby's index-only scan returned deleted rows

**Found by** an independent test by a model.

**Symptom.** A cursor returned rows that were deleted before its snapshot, after the replay of a `VACUUM`. With a B-tree it needed insertions into the same leaf,
or a concurrent rebuild or drop that was interrupted in its last wait. With GiST and SP-GiST, the `VACUUM` was enough. Stock standbys do the same.

**Cause.** The scan still had entries of the removed rows, in its copy of a page or in an index that `VACUUM` skips. It trusted the visibility map, whose bits replay
had set meanwhile. Every conflict horizon was older than the snapshot.

**Fix.** Patch 0124: a standby's snapshot records the replay position, and its index-only scans trust only a page of the map whose LSN is not later. Rejected: a
conflict or lock per cause, which cancels correct queries; and never trusting the map, which reads every table page from the store.

**Tests.** `index_only_scan_returns_no_row_that_a_replayed_vacuum_has_removed`, which also checks that a later snapshot reads no table page, and
`index_only_scan_of_a_retired_index_returns_no_deleted_row`.

**Cost.** On a standby, a spinlock per snapshot and a shared buffer lock per row of an index-only scan; their time was not measured. After replay has changed a page of the map, which
covers 255 MB of the table, older snapshots read the table there. So does an imported snapshot everywhere.

[A primary](primary-index-only-scan.md) had the same race with GiST and SP-GiST.
