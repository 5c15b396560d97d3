# A checkpoint claimed pages that the store lacked

Found by independent tests by models.

**Symptoms.** With `full_page_writes = off`, a crash while a truncation or `DROP DATABASE` overlapped a checkpoint ended every
recovery in a PANIC. After an interrupted `DROP DATABASE`, a standby's sessions read old pages. A crash could lose the growth of a
hash index.

**Cause.** The extension flushed the node's log, and logged its `CHECKPOINT` record, before the server waited for truncations
that had discarded dirty buffers. `dropdb` discards buffers without such a wait. `_hash_alloc_buckets` logs a page and extends
the fork outside the buffer pool, and delayed no checkpoint.

**Fix.** Patch 81 calls the extension after the `DELAY_CHKPT_COMPLETE` wait, checkpoints before `dropdb` discards buffers, and sets
`DELAY_CHKPT_START` in `_hash_alloc_buckets`. A dropped relation's buffers need nothing: the checkpoint carries out its intent.

**Tests.** `crash_recovers_a_truncation_that_overlaps_a_checkpoint`, `crash_recovers_a_database_drop_that_overlaps_a_checkpoint`,
`checkpoint_waits_for_the_growth_of_a_hash_index`.

**Cost.** Dropping a database with relations in the store takes a second checkpoint, and writes its dirty pages first.
