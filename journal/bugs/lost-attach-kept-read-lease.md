# An attach did not wait for the read lease of a lost writer

**Found by** reading, and reproduced by an independent test by a model. An override lost the attach of writer 2. Writer 1 attached 0.8 s after the last heartbeat of writer 2, which could answer from its cache for 8 s more.

**Cause.** A new leader assumes that the last writer in its log is the only holder of a read lease, and that a database without a writer has none. Both rules need a complete log.

**Options.**

- Remove only the exemption of a database without a writer. The reproduction shows that the exemption of the last writer has the same fault.
- Make the first attach of a history wait for 10 s after the last heartbeat. A writer that had survived the override would wait at its next restart, however much later that is.
- Make it wait until 10 s after the leader's election. Every lease of the lost history precedes that election. This was chosen.

**Cost.** After an override, the first attach of each affected database waits for up to 10 s. So does that of each database that is created after an override of the metadata group.

**Test.** `an_attach_waits_for_the_read_lease_of_a_writer_whose_attach_is_lost`.
