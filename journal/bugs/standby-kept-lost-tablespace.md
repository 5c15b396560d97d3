# A standby kept the OID of a lost CREATE TABLESPACE

**Found by** an independent test by a model. A standby replayed a failed `CREATE TABLESPACE` of the store's tablespace, and saved its OID. A power loss removed that record from its `pg_wal`, and an override removed it from the store.
The restored primary gave the same OID to a local tablespace. The standby looked for that tablespace's table in the store, also after its promotion.

**Cause.** After a power loss, only the minimum recovery point showed on which WAL the files depended. A server patch advanced it before [a list of record types](standby-kept-lost-rollback.md),
and before [a slot was saved](standby-slot-kept-lost-position.md). The extension's own record was not in the list.

**Options.**

- Add the record. The list was made by reading the code, and this was its third extension.
- Sync the WAL before its replay. That costs every standby a sync per round, for a case that needs an override.
- Refresh every crashed standby whose run has ended. A failover would then remove its slots.
- Refresh a crashed standby only if the store's [history](../history-identifier.md) has changed. This was chosen.

**Fix.** A standby saves the history that it follows, and at a clean stop the last LSN that it has received. It continues in a new history only if that LSN is at or before the fork.
The list, the two patched saves and the comparison of the log's end after a silence are deleted.

The control page's list of runs stays, although the design expected to delete it. It also detects a store whose disks have all returned to a backup, which takes no override and so keeps its history.
For that store, a standby's power loss can again hide a record of the deleted list. The fault model excludes it.

**Tests.** The scenario `standby_keeps_lost_tablespace_oid`. The three scenarios of the deleted list pass without it. `standbys_keep_their_slots_after_an_override_without_a_loss` covers the other side.

**Cost.** One sync at each start and stop of a standby. A standby that crashed before an override, and starts after it, loses its slots even if the override has lost nothing.
