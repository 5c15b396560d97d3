# Older progress of a replication origin entered the base copy

**Found by** a model's review of the files that [the check of maps and slots](older-relation-map-enters-wal.md) had left out. Stamps cover each of their directories as a whole, so these cases need one replaced file or a lost write.

| File | Before | Now |
|---|---|---|
| `pg_logical/replorigin_checkpoint` | A start accepted an older or missing file. A renewal copied the older one, and a restore then had the progress 0/10 instead of 0/20. A subscriber would apply transactions twice. | Its checksum is recorded (W17). A start and a renewal refuse another version. |
| A dropped slot on an older disk | Stamps refuse the disk, or redo [invalidates the slot](old-disk-slot-missed-conflicts.md). | The same |
| A dropped slot's directory, put back after a checkpoint | The start accepted it, although `VACUUM` can have removed its catalog rows. | A primary's start is refused. |
| `pg_serial` | With an older page, a transaction missed its serialization failure. | The page's entries are counted (W14), and the statement fails. |
| `pg_notify` | A start empties it, and no base copy has it. | Unchecked |
| `pg_logical/snapshots`, `pg_logical/mappings` | The server does not change a complete file, so none has an older version. A restore has no slot that would read them. | Unchecked |

The last two rows are from reading the source.

**The record of a dropped slot** stays until `pg_wal` lacks the WAL from before the drop. A slot that returns later fails for that reason, so the records are bounded although slots have unique names.
The checkpoint holds the lock of slot creations meanwhile, or it could mark a new slot as dropped. A standby's start removes these records, because Patroni copies the files of logical slots to a standby.

Refusing every slot without a record was rejected. A full disk, a power loss or an upgrade can leave an intact slot without one.

**Cost.** Each checkpoint syncs the origins' record twice. It was not measured.

**Tests.** `start_refuses_older_or_missing_progress_of_an_origin`, `older_progress_of_an_origin_does_not_enter_the_base_copy`, `start_refuses_a_dropped_slot_that_has_returned`
and `older_page_of_pg_serial_hides_no_serialization_failure`.
