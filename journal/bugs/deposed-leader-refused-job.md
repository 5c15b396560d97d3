# A deposed leader refused the job of a newer build

**Found by** the [promise audit](../promise-audit.md). `REINDEX CONCURRENTLY` failed with SQLSTATE 58030, "the store has no record of build", 46 ms after an election.
The manual says that a job continues when a store node fails. Nothing was lost, and the statement left an invalid index.

**Cause.** The leader was cut off from its peers, and had not yet stepped down. Its successor committed the build's begin record, but the session still sent its offer to the old leader.
The pool of builders takes a read barrier only at the first request of a term, so that node answered from its outdated state. It could also deny an assignment that only its successor had received.

**Fix.** Before the leader refuses a job request for an unknown build or builder, it takes a read barrier and decides again. A deposed leader thus gives a retryable error.
The other answers need no barrier, because both sides repeat their state.

**Test.** `a_deposed_leader_does_not_refuse_the_job_of_a_newer_build`.
