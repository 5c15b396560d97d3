# A disk of the first bootstrap replaced the writes of the second

**Found by** an independent test by a model, from a warning in the manual. Three nodes started on empty directories and were bootstrapped again. After 40 commits, one node returned with its original disk.
It became the leader, and the other nodes then answered with 24 of the 40 relations.

**Cause.** Both clusters had the same cluster ID and the original history, so Raft took their entries for equal wherever term and index agreed.

**Options.**

- Draw the first history at the bootstrap. The founders create their logs separately, so they would have to agree before Raft runs. A returning disk would also be set aside and rebuilt without a question,
  although it can be the only copy of the real cluster when the second bootstrap was the mistake.
- Draw an identifier in the first metadata command, and send it with the start times on each peer connection. This was chosen. A cluster of an earlier release has the identifier 0, which differs from each new one.

A node that only ignored the others would still ask their replicas which extents to reclaim, so it exits once it hears from their metadata leader. If neither side has a leader, both wait and log the cause.

**Limits.** A node that has lost its metadata file has no identifier, and accepts both sides. The identifier does not reach clients: a writer notices the new log by its digest, but a reader with an LSN of the first cluster does not.

**Test.** `a_disk_of_an_earlier_founding_does_not_replace_the_writes_of_the_second_one`.
