# Simulated power loss could not see a missing directory sync

**Problem.** It reverted unsynced writes, but took each creation, rename and unlink as durable at once. Only scenarios on real file systems lost names,
and ext4 and XFS persist most of them with any fsync.

**Decision.** The store changes directory entries through `pagestage-disk`. With fault injection, each change is recorded in an undo log of its directory,
a removed file is kept alive by a hard link, and a sync of the directory deletes both. A power loss reverts all recorded changes, or a random half in which
a change is durable only with the earlier changes of its names. That is the weakest behaviour that POSIX allows with atomic renames.

A change that cannot be recorded, for lack of descriptors or space, makes its directory count as synced. A file system may do that at any time, and
the tests that exhaust descriptors then see no error that production would not have.

| Option | Why it lost |
|---|---|
| Record a listing, with hard links, at each sync | It needs no change to the callers. But every live file would have a second link, and the store frees a file in steps only if it has none. Files that a test deletes would also return. |
| Interpose `fsync` to see the syncs of `raft-engine` | Not needed: the store syncs the log's directory itself before it relies on a new file. |
| Revert a whole directory or nothing | It misses an unlink that becomes durable before the rename that allowed it. |

**Evidence.** The mutation `SkipExtentDirectorySync` omits the sync after the creation of an extent file, and the checker reports a committed build without its extents.
The tests of `pagestage-disk` cover creation, rename, unlink and directories. The sweep of the 51 fault points of the store cuts the power at each, and found no missing sync; nor did 60 seeded schedules.

**Found by reading.** A node created the missing ancestors of its data directory, but synced only the last one's parent. It now syncs each.

**Not covered.** Truncation counts as durable at once. The simulation cuts the power of store nodes only.
