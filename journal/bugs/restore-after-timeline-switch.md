# A server on a later timeline could not be restored

**Found by** an independent test by a model.

**Symptom.** After the restore of a server that had once failed over with stock PostgreSQL, the start or `pg_basebackup` failed. If its first start with the extension
was a crash recovery across the switch, the store received zeros in place of the WAL.

**Cause.** No archive had `pg_wal/*.history`. The shipper took its timeline from the last checkpoint, which can precede the switch.

**Fix.** The history files are in the configuration's archive, which every start stores again, so existing databases get them too. A start whose last checkpoint precedes the switch is refused, with the remedy.

**Test.** `server_on_a_later_timeline_needs_a_checkpoint_there_and_is_then_restored`.

**Cost.** One start without the extension in the second case.
