# A clean stop on a full disk left no witness

**Found by** an independent test by a model, in an unreleased fix. A node whose log had no space stopped cleanly beside a dead node, and its groups stalled after the restart.

**Cause.** A replica sent its final state only after its pending writes, and after it had logged its witness. Both waited for space.

**Fix.** After 10 s the node writes its witnesses to `log/witnesses`, which it allocates at its start. Each replica then drops the answers that wait for its pending writes, and leaves its
last durable position. The next process moves the witnesses to the log, so an override still waits for them.

**Tests.** `check_shutdown_is_witnessed_on_a_full_disk`, and the scenario `full-disk-loses-witness`.

**Cost.** 64 KiB per node. A full copy-on-write file system can refuse even this overwrite. The node then warns, and its stop counts as a crash.
