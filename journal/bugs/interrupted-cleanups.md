# Two interrupted cleanups left files

An independent test by a model found both. The first is in an unreleased change.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a pause of the service for over 2 s, a dropped temporary table stayed in staging until a restart | The timeout withdrew the drop, and a temporary table has no intent that repeats it | The drop has no timeout, and ignores a cancel | `temporary_table_is_dropped_after_a_pause_of_the_service` |
| A `CREATE DATABASE` that was terminated in an outage left its directory | Its wait ended with an error, and the pending termination then ended the cleanup | Patch 0090 holds interrupts during the removal, whose wait is bounded | `terminated_create_database_removes_its_directory_in_an_outage` |

**Cost.** The drop of a temporary table waits for a paused service, as in the previous release. It never waits for the store.
