# Each failed recovery skipped more transaction IDs

Found by an independent test by a model. While the end-of-recovery checkpoint failed, a crash loop consumed 22 million IDs and 50 MiB in 30 s. On a nearly full disk, each failed start consumed the space that the operator had freed.

**Cause.** Each recovery flushed a [skip](reused-transaction-id.md) before its checkpoint, and the next one added another.

**Fix.** A run logs its next ID at the end of its startup, and assigns none until the store has that record. A recovery that finds no such record after a skip needs no new skip.
A clean start waits too, because a crash directly after the end-of-recovery checkpoint looks like a clean shutdown.

**Tests.** `failed_recoveries_skip_ids_once`, and the scenario `skip-fails-recovery-on-nearly-full-disk`.

**Cost.** The first write after a clean start waits if the store lacks that record. A recovery needs 272 KiB for one skip, and 640 KiB more with commit timestamps.
