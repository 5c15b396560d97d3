# A standby's GIN scan missed rows after a page was reused

**Found by** an independent test by a model.

**Symptom.** A scan was paused on a posting tree leaf with only dead entries. After two vacuums and an insertion on the primary, it counted 0 of 50,000 rows.

**Cause.** GIN reuses a deleted page once no snapshot of the primary can reach it, and logged no conflict. The scan followed the right link of the reused page.
Stock PostgreSQL does the same without `hot_standby_feedback`.

**Fix.** Patch 0096: the reuse logs a conflict with the snapshots from before the page's deletion, as in B-tree and GiST.

**Other index methods**, by reading. SP-GiST logs a conflict when it removes a redirection. Replay frees a hash overflow page under a cleanup lock of the bucket,
which a scan has pinned. Bloom has no links between pages. The vacuum of pgvector's HNSW waits only for the primary's scans, so a standby's concurrent scan can reach a
deleted element and find fewer neighbours. That search is approximate, and pgvector is not patched.

**Test.** `gin_page_reuse_cancels_only_snapshots_from_before_the_page_deletion` checks the conflict. Pausing the scan itself needs a debugger.

**Cost.** One WAL record per reused posting tree page. It conflicts with each snapshot of the database from before the deletion, also if that does not scan the index.
