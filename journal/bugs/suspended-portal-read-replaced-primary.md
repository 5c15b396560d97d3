# A replaced primary answered through a suspended portal

**Found by** an independent test by a model.

**Symptom.** A client fetched rows in batches, and each row called a volatile SQL function. After a promotion, the next batch from the previous primary had an outdated value.

**Cause.** The read lease was checked in parse analysis. A further Execute message has none, and the function keeps its plan.

**Fix.** An executor that continues waits for the lease.

**Test.** `suspended_portal_waits_for_the_read_lease`.

**Cost.** One check per further batch. Without the lease, a monitoring query's second batch waits too, as `FETCH` does.
