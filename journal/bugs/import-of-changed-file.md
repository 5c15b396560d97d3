# An import committed a mixture of two versions of its input

**Found by** an independent test by a model. A rename replaced the input during `build import`, as `rsync` does. The command
exited with 0, and the relation had pages of both files.

**Cause.** Each stripe of 16 MiB opened the path again.

**Fix.** The import records the device, inode, size and modification time of each regular file, and compares them after the reads
of each stripe. One descriptor per input would have survived a rename, but not a write in place, and hundreds of inputs would
exhaust the descriptors.

**Test.** `input_that_changes_during_an_import_aborts_it`.

**Cost.** One `fstat` per stripe. A write that keeps the size, within the resolution of the modification time, is not detected.
