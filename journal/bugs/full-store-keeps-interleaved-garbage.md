# A drop freed almost nothing on a full store

**Found by** an independent test by a model: a drop of two of every five small tables, 61 MiB, freed 4 MiB, and commits waited forever.

**Cause.** Compaction selected only files that were over half garbage, also on a full disk, and holes were punched only after a selected file had failed.

**Fix.** Below `min_free_space`, compaction selects files that are over an eighth garbage, until twice that space is free. If the disk is still full, holes free the rest.
Holes alone were rejected: compressed pages of several relations share disk blocks. So was compacting every file with any garbage, which has no bound on its copies.

**Test.** `full_disk_frees_a_drop_that_leaves_its_file_mostly_live`.

**Cost.** A full node copies up to seven bytes for each one that it frees.

**Remaining.** In a file that is under an eighth garbage, a dead image that shares all its blocks with live ones stays. That breaks no
promise: no read returns it, it takes less than an eighth of the file, and later drops add to it until the file is compacted.
