# A read-only node skipped the changes of an unlogged successor

Found by an independent test by a model. It lost logged changes of a library host with several read-only nodes. PostgreSQL does not call `find_replayed_relation`.

**Symptom.** The writer created a number again as generation G2, flushed, and died before the host logged that. The first promotion kept G2, and the new writer logged changes of it. On a second node, `find_replayed_relation`
returned `None` for G2, so the host skipped them, and that node's promotion lost them. If the node had replayed the predecessor's creation in an earlier epoch, it took G2 for
that relation instead: it read the predecessor's pages, and its promotion stored them in G2. The tester suspected this variant, and a test confirmed it.

**Cause.** The call adopted a newer generation only if it was a build, which has a commit LSN. For a created relation, the node knew no LSN that matched its replay position.

**Fix.** The host logs such an LSN, under the [rule for logged generations](late-node-overwrites-successor.md). `find_replayed_relation` takes it, and adopts every new generation from the store.
A creation is replayed like any other change, so it no longer matters whether the log has it. An LSN before a stored creation fails with `CreationNotStored`.

**Rejected.**

- Adopting G2 at the store's latest LSN, or at the end of G2's epoch. Either can be ahead of the replay.
- Adopting it as an empty relation. The node would lack the pages that the dead writer flushed.
- A list of unlogged relations from `promote`. A node whose first base has G2 cannot know that the log lacks it, and a crash recovery calls no `promote`.

**Tests.** `change_of_an_unlogged_creation_applies_to_that_generation` and `lsn_before_the_creation_is_refused` in `crates/pagestage/tests/api/read_only.rs`.

**Cost.** The host logs an LSN with each generation, and calls `flush_log` after each start or promotion. The first record of a generation takes two requests on each node.
