# A start waited forever for a service that never ran

**Found by** an independent test by a model.

**Symptom.** The server stayed in its start with `max_worker_processes` below 2, or after a process died during a start that needed no redo.

**Cause.** PostgreSQL only logs a failed registration of a worker. After a reset, it starts no worker until redo begins.

**Fix.** Patch 0061 makes that registration fatal, and lets the postmaster continue after a reset as in its first start.

**Tests.** `start_without_a_worker_slot_for_the_service_fails`, `clean_start_continues_after_repeated_deaths_of_the_service`.

**Cost.** None measured.
