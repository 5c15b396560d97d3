# A late read-only node's promotion overwrote a successor

Found by an independent test by a model. It lost flushed pages of a library host that reuses relation numbers. PostgreSQL was not affected.

**Symptom.** The host logged the creation of generation G1. A writer of a later epoch dropped it, created the number again as G2, flushed, and died before the host logged either.
The store reclaimed G1 after `database.retention`. A read-only node that started after that replayed G1 and was promoted. G1's pages replaced those of G2.

**Cause.** A host could log a generation that the store never received, and a promotion then repeated the creation with another generation. So a logged generation
could stand for a later one, and the replayer guessed which from epochs and from the dropped generations that the store retained.

**Fix.** A logged generation stands only for itself. The host calls `flush_log` between `create` and the first record that names the relation, as it must before it reports a relation's existence
anywhere else. A build's commit and PostgreSQL's creations already reach the store before their records. An absent generation has then been dropped, and any other one is another relation, whatever the store has reclaimed.
`find_replayed_relation` takes the result of `flush_log`, and also replays creations. `replay_creation`, which no release had, and the comparison of epochs are removed.

**Rejected, without being built.** Storing with each repeated creation the generation that it repeats. That does not tell a lost creation from a reclaimed one, which needs state that outlives the retention period. The host's own crash recovery repeats
creations too, so the host would still need a new call. It would also change the log record and the database files.

**Tests.** `late_node_skips_a_reclaimed_generation` in `crates/pagestage/tests/api/read_only.rs`. `second_promotion_keeps_the_generation_of_the_first_one` covers the opposite error.

**Cost.** A host that logs generations waits for one `flush_log` per creation or batch of creations, also during a store outage. No stored format and no message changes.
The node cannot check that call if the creation never arrives: it then skips the relation's changes.
