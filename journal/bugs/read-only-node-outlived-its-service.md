# A process of a read-only node outlived its service

**Found by** an independent test by a model.

**Symptom.** After the service was killed and the node reset, an old process answered stale pages, and its evictions overwrote the new node's overlay.

**Cause.** Only the writer's service had an exit flag, and each start truncated the same overlay file.

**Fix.** The read-only service has an exit flag too, which every read and write checks. A start gives the overlay's name to a new file, and a write
checks the flag after it has opened the file.

**Test.** `attachment_that_outlives_its_service_is_stopped`.

**Cost.** One idle thread. Dropping a `ReadOnlyService` before a promotion stops its node.
