# An unlogged sequence or invalid index stayed without storage

Found by independent tests by models.

**Symptoms.** After a staging error, no statement repaired an unlogged sequence. The index of a failed concurrent build on an
unlogged table had no storage after a restart, so moving it or copying its database failed.

**Causes.** Every restart of a sequence read it first. Only relations with an init fork survive a start, and a concurrent build
wrote that fork last.

**Fix.** With patch 85, `ALTER SEQUENCE ... RESTART` and `TRUNCATE ... RESTART IDENTITY` replace a lost sequence, and a concurrent
build writes the init fork first. An automatic reset was rejected, because it would repeat values. An invalid index of an earlier
release still has to be dropped or rebuilt.

**Tests.** `restart_replaces_a_lost_unlogged_sequence`, `invalid_unlogged_index_has_storage_after_a_stop_or_crash`.

**Cost.** None.
