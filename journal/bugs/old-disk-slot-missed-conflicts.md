# An old disk's logical slot stayed valid after a catalog's rewrite or `REINDEX`

**Found by** a model that read the code for mistakes like [the missing conflict of a catalog row](pruned-catalog-row-left-slot-valid.md).

**Symptom.** The fetched WAL had rebuilt a catalog without a row version that the disk's slot could still need. The slot stayed valid.

**Cause.** Crash recovery checked only the conflict horizons of prune records. Rewrites, `REINDEX`, index deletions and all-visible marks log theirs in other records.

**Fix.** It now uses the function with which a standby reads the horizon of a skipped record, which patch 241 exports. A slot counts as saved after a record
if its `confirmed_flush_lsn`, instead of its `restart_lsn`, follows the record. So a rewrite that overlapped a slot's creation does not invalidate it after an ordinary crash.

**Test.** `old_disk_invalidates_the_slot_whose_catalog_was_rebuilt_and_a_crash_does_not`.

**Cost.** One more function call for each record of a crash recovery. Not measured.
