# A power loss undid a completed export

**Found by** an independent test by a model. After `relation export` had exited with 0, a power loss left no file, or the previous
one, on ext4 and XFS.

**Cause.** The file was synced before its link or rename, but the directory was not synced afterwards. The files of `cluster init`
and `cluster up` had the same omission.

**Fix.** Both sync the directory. A second independent test found that the first version failed an export into a directory without read
permission; the export syncs the whole file system there (`tests/scenarios/export-fails-in-write-only-directory`).

**Test.** The scenario `tests/scenarios/export-lost-at-power-loss`, which cuts the power of a real file system.

**Cost.** One fsync per file.
