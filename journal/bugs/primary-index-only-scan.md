# A primary's GiST index-only scan returned deleted rows

**Found by** an independent test by a model. Stock PostgreSQL does the same.

**Symptom.** A cursor returned 100 rows instead of 60 after a `VACUUM` had removed 40 that were deleted before its snapshot.

**Cause.** GiST and SP-GiST scans copy a leaf's entries, and keep no pin for which `VACUUM` would wait. The scan then trusted the bits that `VACUUM` had set in the visibility map.

**Fix.** Patch 0160 extends [the standby's check](standby-index-only-scan.md): a scan of any index other than a B-tree records the WAL position at its start, and trusts only a page of
the map whose LSN is not later. Rejected: pins and cleanup locks in each access method, with which an idle cursor blocks `VACUUM`.

**Test.** `index_only_scan_of_a_primary_returns_no_row_that_vacuum_has_removed`, for both methods. It also checks that a later scan reads no table page.

**Cost.** For those indexes, a spinlock per scan and a shared buffer lock per row; their time was not measured. A scan reads the table where the map has changed since its start.
It always reads an unlogged table, whose map has no LSNs.
