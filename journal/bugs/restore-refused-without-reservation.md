# A full store refused a restore or a promotion after an upgrade

**Symptom.** `postgres restore` and a promotion failed with `the store has no space for new pages` if no server of this release had run on the database. With the primary lost, nothing could drop a table.
The last step of a restore from a repository had the same check, after its import.

**Cause.** Both kept the [check before the fence](restore-on-full-store.md) from the time before [reservations](../space-reservations.md). The write of the control page reserved space only in its second call, and a restore makes one.

**Fix.** The check is gone, and that write reserves a page as soon as the store refuses it.

The import from a repository adds data and follows no grants, so a full store must still refuse it. It logged pages there if an earlier writer had left a reservation in the empty database. It now removes the reservation first.

**Tests.** `last_release_is_restored_on_a_full_store`, `standby_of_the_last_release_is_promoted_on_a_full_store` and `full_repository_and_full_store_fail_clearly_and_lose_nothing`.
