# A cancelled CREATE DATABASE deadlocked with the checkpointer

Found by an independent test by a model.

**Symptom.** After a cancel inside a buffer write, the backend waited for a checkpoint, and the checkpointer for that write.

**Cause.** `createdb_failure_callback` runs before the abort releases the buffer's lock, I/O and pin.

**Fix.** Patch 84 releases them first.

**Test.** `create_database_that_is_cancelled_in_a_buffer_write_ends`.

**Cost.** None.
