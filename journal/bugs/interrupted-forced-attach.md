# A writer that restarted during its forced attach skipped the read lease

**Found by** an independent test by a model. A successor was killed while its forced attach waited, the leader changed, and the successor started again. It flushed a page after 1 s, while the old writer still read the old one.

**Cause.** A new leader takes the last writer for the lease's holder. A forced attach makes its caller the last writer before the wait.

**Fix.** The stored token marks a forced attach, and a new leader does not take its writer for the holder. A separate field would have changed the formats of the log and the checkpoints.

**Test.** `attach_after_an_interrupted_forced_attach_and_an_election_waits_for_the_read_lease`.

**Cost.** A writer whose last attach was forced, and that has sent no heartbeat to the current leader, waits until 10 s after the election.
