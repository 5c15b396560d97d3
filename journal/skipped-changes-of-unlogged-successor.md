# A read-only node skips the changes of an unlogged successor

Found by an independent test by a model. **Not fixed.** It loses logged changes of a library host with several read-only nodes. PostgreSQL does not call `find_replayed_relation`.

**Symptom.** The writer creates a number again as generation G2, flushes, and dies before the host logs that. The first promotion keeps G2, and the new writer logs changes of it. On a second node, `find_replayed_relation`
returns `None` for G2, so the host skips them and still reads the predecessor. If the new writer dies before it stores those pages, the second node's promotion loses them.

**Cause.** `find_replayed_relation` adopts a newer generation only if it is a build. A build has a commit LSN, at which the node can read it. For a created relation, the node knows no LSN that matches its replay position.
By reading only: the same applies to an unlogged creation without a predecessor, and a successor of a later epoch can be taken for a repetition of a logged creation.

**Rejected.** Adopting G2 at the store's latest LSN, because queries could then read pages that are ahead of the replay. Stopping the node, because after its reset the replayed creation of the predecessor would hide G2 again.

**Recommended design.** `promote` returns every stored relation whose creation the host's log lacks, with an LSN and its fork sizes, and the host logs each as an adoption. `find_replayed_relation` fails for a live generation
that it does not know, instead of returning `None`. Both change the library's interface.

**How to avoid it.** Before the new writer changes such a relation, it calls `flush_log`, and logs the relation, that LSN and the fork sizes like a build's commit. The other nodes pass them to `adopt_build`
without calling `find_replayed_relation` first.

**Tests.** In `crates/pagestage/tests/api/read_only.rs`, `known_issue_changes_of_unlogged_successor_are_skipped` expects this failure. `changes_of_an_adopted_unlogged_successor_are_replayed` covers the way to avoid it.
