# `pg_resetwal` on the primary stopped its standbys

**Found by** an independent test by a model.

**Symptom.** A running standby exited with "the received WAL is invalid". A paused one fenced the primary at its promotion, and then exited.

**Cause.** The receiver compared its position with the start of the store's WAL only if the WAL relation was gone. The new WAL was in the same
relation, so it passed the gap.

**Fix.** It compares in every round. The standby resets and continues from the base copy, and until then its promotion is refused.

**Test.** `pg_resetwal_on_the_primary_resets_its_standbys`.

**Cost.** A receiver that is behind the newest base copy now resets also while the store still has its 64 MiB of WAL.
