# From 95 numbered patches to a series of 41

**Problem.** The patches were a diary: 16 rewrote lines of earlier ones, and none said how it was tested or when it could go. The build took whichever 17.x Debian had,
and a review had found that four patches conflict with upstream's stable branch. At least 21 acted in a server without the extension.

**Squashing.** Reordering by topic with cherry-picks would have conflicted wherever two patches add neighbouring lines, as in `smgr.h`. Instead, each line of each file was labelled
with the patch that added it and the one that deleted it, as SCCS does. Any order of groups then gives a series, provided that no group deletes a line of a later one. Both series gave the git tree `abe5b5aca3d6`.
That check cannot see a missing declaration, so the changed files of each step were also compiled. This found two wrong guesses: 70 needs an include of 223, and 241 one of 70.

**Format.** `git format-patch` was rejected, because its dates, hashes and line numbers make one change rewrite all later files. A header is now the plain commit message,
and `export` keeps a file in which only line numbers differ. `git-buildpackage` does the same job, but expects a `debian/` directory in PostgreSQL's tree.

**Gating.** Reading the whole diff found these changes active without the extension, although they fix no bug of PostgreSQL. They now test `smgr_extension`:
the checkpoint delay of a growing hash index, the worker start at redo, the state of a stopped start, a subscriber's flushes, the latch of a promotion, the startup process's hash entries,
barriers in a blocked write, and the dead entries of hash splits. The redo of the extension's records stays active, because a base backup is replayed without the extension. The rest is declared an upstream fix.
The "Inactive" lines rest on that reading; no test compares a patched server without the extension with an unpatched one.

**A new minor release.** 17.12 was the newest source that could be had, so the procedure has not met a real release. It was tried on a made-up one, which contained one patch unchanged,
a different fix for a second one, and a shifted file. Git dropped the first and stopped at the second. After `git rebase --skip`, the export removed those two files, changed no other patch, and imported again.

Other entries of this journal use the old numbers:

| Patch | Old numbers |
|---|---|
| `upstream/heap-rewrite-aborted-update` | 20 |
| `upstream/unlogged-reset-existing-fork` | 41 |
| `upstream/prepared-state-file-after-checkpoint` | 42 |
| `upstream/create-database-cleanup` | 84, 90 |
| `upstream/create-database-page-holes` | 282 |
| `upstream/brin-redo-dropped-index` | 123 |
| `upstream/wal-consistency-zeroed-page` | 154 |
| `upstream/lp-dead-unflushed-commit` | 283 |
| `upstream/index-split-failed-read` | 80 |
| `upstream/sequence-copy-log-count` | 284 |
| `upstream/alter-sequence-excludes-scans` | 311 |
| `upstream/sequence-redo-pointer` | 320 |
| `upstream/standby-prepared-locks` | 151, 222 |
| `smgr/registration` | 1, 11, 82, 83 |
| `smgr/refuse-file-copies` | 2, 6 |
| `smgr/index-builds` | 3, 4, 13, 15, 85 |
| `smgr/background-worker` | 5, 61 |
| `smgr/cancellable-waits` | 7, 12, 23 |
| `smgr/prefetch` | 8, 21 |
| `smgr/fewer-writes` | 9, 22 |
| `smgr/checkpoints` | 81 |
| `smgr/read-lease` | 110 |
| `wal/copy` | 10, 40, 60 |
| `wal/base-backups` | 14, 140 |
| `wal/wait-for-copy` | 50, 51, 150, 285, 331 |
| `wal/inherited-segments` | 52, 53 |
| `wal/transaction-ids` | 210 |
| `standby/shared-pages` | 30, 75, 76, 152, 290 |
| `standby/promotion` | 31, 32, 74, 200 |
| `standby/blocked-backends` | 77, 310, 322 |
| `standby/local-file-dependencies` | 100, 330, 340 |
| `standby/tablespace-directories` | 86, 87, 101, 102 |
| `conflicts/skipped-records` | 73, 241 |
| `conflicts/removed-rows` | 70, 223, 281 |
| `conflicts/concurrent-scans` | 96, 120, 121 |
| `conflicts/index-validity` | 33, 71, 72, 126, 128, 153 |
| `conflicts/catalog-changes` | 97, 122, 127 |
| `conflicts/index-only-scans` | 124, 160 |
| `conflicts/snapshot-importers` | 220 |
| `decoding/catalog-rows` | 125, 224 |
| `decoding/slot-creation` | 221, 240, 280, 321 |
