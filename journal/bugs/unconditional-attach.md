# An attach ended the epoch of the live server

**Found by** an independent test by a model.

**Symptom.** A live server reset, which emptied its unlogged tables, or stopped permanently. The triggers were an attach request that the
network delayed, a start that a restore overtook, the loser of two slow promotions, and the start of a snapshot of an idle server.

**Cause.** The leader chose the expected epoch when a request arrived, so every attach succeeded if the lease allowed it. The service
compared the run only after its attach. A copy of a directory presented the original's writer identity, which bypasses the lease.

**Fix.**
- The client reads the epoch, checks the database, and sends that epoch with the attach (`attach_after_check`). A forced attach keeps one token and
  epoch through all its attempts. The service checks the run before its attach, and waits for a foreign lease.
- The lower half of the identity is combined with a hash of the boot ID and the directory's device and inode. The file format is unchanged.
  The upper half shows the library that the lease holder may be this node before a reboot, so that it waits and does not fail.
- The wait follows the store's `writer_lease`. It was fixed at 25 s, which refused a start after a power loss if the lease was longer.

Rejected: making the service expect the epoch of the first attach. A start that takes an epoch and is then refused would stop the rightful
server too. The run in the control page is the real condition.

**Tests.** `attaches.rs` in the extension's tests, `a_late_attach_changes_nothing_and_a_repeated_one_returns_its_epoch`,
`an_attach_repeats_its_check_if_an_epoch_starts_after_it`, `copy_of_the_data_directory_starts_only_after_the_original_has_stopped`.

**Cost.** One more round trip per attach, and two more reads of the control page per PostgreSQL start. A start after a reboot or the upgrade waits up
to `writer_lease`. A restore or promotion is refused if another attach falls between its two requests. The protocol has a new request.

**Limit.** A machine that is cloned with its memory has the same boot ID. Its start is recognized only if its WAL is behind. Otherwise it replaces the original at once, without a lost
commit, and the original can answer until its next heartbeat or the end of its read lease. That is outside the fault model, in which a process is killed, paused or restarted, but never
duplicated. The clone's running service already has the original's epoch, so no check at a start could close it.
