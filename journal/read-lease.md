# A replaced writer gave stale answers

Known and documented; reproduced by an independent test by a model. A primary that was cut off returned old rows 25 s after its successor had changed them,
and a replaced compute node reported relations as missing or existing against the store.

**Cause.** A hit in the buffer pool, the page cache or the catalog checked nothing, and a failed heartbeat was only logged.

**Fix.** A confirmed heartbeat grants a lease of 9 s from its send time, on `CLOCK_BOOTTIME`, in shared memory. The library checks it in every call that answers
from the node's state. PostgreSQL checks it per statement instead, because it calls the library in critical sections. Statements that monitor or control the server are exempt. The store completes no attach of another
writer until 10 s after the last heartbeat; a new leader counts from its election. A stopped node releases the lease. The wait is in the store, not in each caller
of an attach: the repeated attach also keeps the fenced writer from attaching again meanwhile, and no disk format changes.

**Tests.** `replaced_primary_returns_no_stale_row`, `statements_wait_for_the_read_lease_except_those_for_monitoring`,
`replaced_compute_node_gives_no_answer_from_its_own_state`, `attach_waits_for_the_read_lease_also_after_an_election` and
`successor_does_not_wait_for_the_read_lease_of_a_node_that_stops`. The fault runs now allow a takeover those 10 s more.

**Cost.** Reads wait from 9 s into an outage. A failover after a crash or a partition takes up to 10 s longer: in three runs on one loaded machine, a promotion took
10.0 s after a kill (before: 0.14 to 0.32 s), and 0.15 to 0.26 s beside a running primary (0.15 to 0.16 s). Each checked call reads the clock. The median of
5,000 single-row commits was 0.98 to 1.28 ms (1.04 to 1.13 ms).
The protocol has one more request and one more error.

[A later fix](bugs/answers-without-read-lease.md) extended the check in PostgreSQL to logins, errors and all catalog reads.

**Assumption.** A virtual machine whose clock stops while it is suspended is outside the [fault model](../docs/internals/testing.md). Nothing in such a guest shows the lost time,
so only a round trip to the store for each read could cover it.
