# An older control file skipped redo

**Found by** an independent test by a model. `global` was copied while the server was stopped. The server ran, deleted 59,990 rows, created a role, and stopped. With the copy
in the place of `global`, the next start succeeded. It returned all 60,000 rows, lacked the role, and wrote new WAL over the commits.

**Cause.** The list of [stamps](base-copy-trusted-local-files.md) is in `global`, on the argument that an older list comes with an older control file, from which redo repeats the difference.
A control file of a clean shutdown starts no redo. The other directories passed, because a stamp that is one checkpoint ahead of the list also results from an interrupted checkpoint.
After a crash without a checkpoint, the stamps do not differ at all.

| Option | Verdict |
|---|---|
| Compare the control file with `pagestage/run` | It misses the crash before the first checkpoint. |
| Treat the state as a crash, and run redo | It would be right unless a tool changed the files between the two shutdowns, which the start cannot tell. |
| Refuse a clean shutdown whose checkpoint is not the last WAL record | Chosen. The server leaves that state before it flushes any later record, so the rule is exact. Single-user mode has the same check. |

**Test.** `control_file_of_an_earlier_shutdown_is_refused`.
