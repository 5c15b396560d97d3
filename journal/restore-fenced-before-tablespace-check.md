# A restore fenced the primary for a server that could not start

An independent test by a model found it by reading, and a test reproduced it.

**Symptom.** A tablespace was newer than the base copy, and its location was in use or could not be created. The restore fenced the primary and succeeded,
and the first start was refused. Separately, the repetition of a killed restore said only that the directory was not empty.

**Cause.** Only the start read the WAL, which is the only record of such a tablespace.

**Fix.** Before the fence, the restore scans the WAL for tablespace records, checks their locations like those of the base copy, and creates the directories.
A repetition names the directories to empty. It does not empty them, because another server may have taken over a location since.

**Tests.** `unusable_location_in_the_wal_leaves_the_server_running`, `repetition_of_an_interrupted_restore_names_the_directories_to_empty` and
`tablespace_record_can_span_two_pages_unless_a_crash_has_cut_it`. `restore_fences_the_running_server_and_maps_tablespaces` expected the refused start, and now expects the refused restore.

**Limit.** A tablespace that the primary creates while the restore runs is checked only by the start. The fence has then happened without an error before it, the
store has every commit, and a second restore with a mapping succeeds.

**Cost.** A restore without `--standby` reads the WAL once more. Not measured.
