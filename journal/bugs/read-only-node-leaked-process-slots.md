# A read-only node never freed the slot of a dead process

**Found by** an independent test by a model.

**Symptom.** After 254 killed idle processes, every attach and the promotion failed with `TooManyProcesses`.

**Cause.** Only the writer's service looked for dead processes.

**Fix.** The read-only service does so too, until the promotion.

**Test.** `slot_of_a_dead_process_is_reused`.

**Cost.** One thread that checks the processes every 100 ms.
