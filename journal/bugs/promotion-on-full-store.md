# A promotion on a full store left no server that could free space

**Found by** an independent test by a model.

**Symptom.** The promotion fenced the primary, and both servers then waited for the store. Neither could run the `DROP` that frees space.

**Cause.** A full store accepts an attach, but refuses the control page that follows it.

**Fix.** Before the fence, the promotion asks the database's leader whether the log refuses pages, and is refused if so. `NodeStatus` has the new field
`full_databases`, because `is_full` also covers the limits on extents, which do not stop commits. Rejected: admitting the control page alone, because
the promotion also waits for the pages of its overlay.

**Test.** `promotion_on_a_full_store_leaves_the_primary_running`.

**Cost.** One more request before the fence, and one more field in the protocol.

**Open.** A store that fills between the check and the control page still stalls the promotion until it has space. A [restore](restore-on-full-store.md) has the same interval;
the scenario `store-fills-after-restore-fence` reproduces only that one.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `server_restarts_is_restored_and_fails_over`.
