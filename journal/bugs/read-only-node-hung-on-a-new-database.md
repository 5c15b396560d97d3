# A read-only node hung on a new database

**Found by** an independent test by a model.

**Symptom.** `Replayer::start` never returned if the writer had logged nothing yet.

**Cause.** The lease had LSN 0, which also meant "no lease yet".

**Fix.** The lease has its own flag.

**Test.** `node_starts_before_the_first_change_of_its_database`.

**Cost.** None.
