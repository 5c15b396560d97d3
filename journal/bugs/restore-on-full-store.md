# A restore on a full store stopped the primary, and then failed

**Found by** an independent test by a model. The restore timed out, and the primary reset and waited in its start. No server could drop a table to free the store.

**Cause.** The restore fenced the primary before it wrote the control page, which a full store refuses. Only a promotion checked for space.

**Fix.** The restore makes the same check before the fence. Its error names the remedies, of which two need no primary: more disk space, or a lower `replication.min_free_space`.
Admitting the control page was rejected: the restored server could not complete its recovery on a full store, and the previous one would be stopped permanently.

**Test.** `restore_on_a_full_store_leaves_the_primary_running`.

**Cost.** One more request per restore.

**Open.** A store that fills between the check and the control page still fails the restore, and the fenced primary cannot complete its start (`store-fills-after-restore-fence`).
The fenced primary writes nothing, so that takes another database or program on the same disks. No fix was implemented: a second check cannot undo the fence, and either server would need to recover on a full store.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `store_fills_after_restore_fence`.
