# A standby's HNSW search returned no row during the replay of a vacuum

**Found by** a review by a model; the manual had a caveat. The new test reproduced it.

**Symptom.** A search that was held up while the standby replayed a `VACUUM` returned none of the 20 live rows, in 3 of 10 runs.

**Cause.** pgvector's vacuum takes an exclusive page lock, which waits for the running searches, and then clears the links of the deleted elements. Replay did
not take that lock, so a search that had reached such an element could not leave it. Its snapshot is newer than the deletion, so no conflict applied.

**Fix.** Patch 0120 logs each exclusive `LockPage` of a logged relation, and replay takes and releases that lock. The tag follows an empty list in
`XLOG_STANDBY_LOCK`, which earlier releases and unpatched servers ignore. Rejected: a snapshot or table conflict, which cancels queries at each vacuum.

IVFFlat needs nothing. Its vacuum removes only the entries of dead rows, moves none to another page and frees no page, and its scans need an MVCC snapshot.

**Tests.** `hnsw_search_finds_the_live_rows_during_the_replay_of_a_vacuum`, and `ivfflat_scan_keeps_its_rows_during_the_replay_of_a_vacuum`, which also passes without the patch.

**Cost.** Replay waits for one search step per running scan, up to `max_standby_streaming_delay`. A small record per such lock, also when GIN cleans its pending list.
