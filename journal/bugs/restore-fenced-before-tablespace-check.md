# A restore fenced the primary for a server that could not start

An independent test by a model found it by reading, and a test reproduced it.

**Symptom.** A tablespace was newer than the base copy, and its location was in use or could not be created. The restore fenced the primary and succeeded,
and the first start was refused. Separately, the repetition of a killed restore said only that the directory was not empty.

**Cause.** Only the start read the WAL, which is the only record of such a tablespace.

**Fix.** Before the fence, the restore scans the WAL for tablespace records, checks their locations like those of the base copy, and creates the directories.
A repetition at first only named the directories to empty, because another server may have taken over a location since. It now removes what it can prove to be its own.
The marker beside the version directory is no proof, because it survives the operator's `rm -r PG_*`, and is gone before the last rename. The proof is therefore inside that directory: a link, and then the stamp.

**Tests.** `unusable_location_in_the_wal_leaves_the_server_running`, `restore_that_is_killed_at_any_step_can_be_repeated`, `repeated_restore_keeps_a_location_that_another_server_has_taken` and
`tablespace_record_can_span_two_pages_unless_a_crash_has_cut_it`. `restore_fences_the_running_server_and_maps_tablespaces` expected the refused start, and now expects the refused restore.

**Tablespaces that are created during the restore.** The restore attaches as the writer, reads the WAL that has arrived since its scan, and checks again before it writes the control page.
After an error there, the primary resets and continues once the restore's writer lease has expired
(`tablespace_that_is_created_during_a_restore_is_checked_before_the_fence`).

**A base copy that is replaced during the restore.** The restore unpacked the new copy after the fence, so an error there left no server. It now unpacks and checks it before the
control page's write. It sends heartbeats meanwhile, because the primary would otherwise attach again when the writer lease expires, and a busy primary could defeat every restore.
The tests are the scenario `new-base-copy-fails-restore-after-fence` and `restore_keeps_its_writer_lease_while_it_unpacks_a_newer_base_copy`.

**Cost.** A restore without `--standby` reads the WAL once more. Not measured. If a second unpacking outlasts the 25 s for which a start waits
for the lease, the primary exits. After a failed restore, it can be started again.
