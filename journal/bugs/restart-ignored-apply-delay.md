# A restart made a delayed standby apply everything at once

Found by an independent test by a model. A standby with `recovery_min_apply_delay = 1h` restarted seconds after a `DELETE`, and had lost
the rows that it existed to protect. A reset, as after a backend's crash, did the same.

**Cause.** A start leased the store's latest LSN. The pages there can depend on all WAL, so it had to replay all of it before it admitted queries.

**Fix.** A delayed standby holds a second lease, with the longest timeout that the store permits, and keeps its ID in a file. A start bisects
the LSNs from that lease on for the last one whose WAL ends at or before the minimum recovery point. It recovers from there, and replays the
remaining local WAL like WAL that has yet to arrive. Where that is impossible, it fails.

| Choice of the base | Verdict |
|---|---|
| Save the LSN of the last replayed `CHECKPOINT` record | The first plan, and wrong. A shutdown checkpoint and the one that ends a recovery have no such record, but a standby takes restartpoints at them. The changes between the saved LSN and that restartpoint were only in the overlay, which no start reads. |
| The same, and skip those restartpoints | It needs a patch, and a synced write at each checkpoint of every standby. |
| Bisect by the end of the WAL | Chosen. The store has a checkpoint's pages before its record, so the result always covers the restartpoint. It takes one listing of the relations per step. |
| Refuse the setting | A delayed standby is the cheapest protection against a wrong statement. |

The store drops WAL behind its base copy, so a standby that was stopped for one checkpoint cycle would have needed that copy. The lease keeps
the earlier states readable, so the start bisects again, for the last state that still has the next WAL, until it has caught up.

The ordinary lease was not extended instead, because it is released when the service ends, and the library owns it.

**Limits.** The standby can be stopped for an hour, and a deleted one holds history for as long. A full overlay no longer cures itself on
a delayed standby, because each reset returns to the same state.

**Tests.** `standbys::delays`.
