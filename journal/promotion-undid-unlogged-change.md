# A promotion undid an unlogged change of a new relation

Found by an independent test by a model.

**Symptom.** A library host logged a creation after a read-only node's base. The writer then dropped the relation, or created its number again, flushed, and died before the host logged that.
After `promote`, the dropped relation existed again, its pages replaced those of its successor, or the successor was dropped.

**Cause.** The replayer kept only a lower bound of the created generation. It took every later generation except a build for the replayed one, and an absent relation for a creation that the store lacked.

**Fix.** `replay_creation` keeps the writer's generation. If the store's catalog has another one or none, `advance_base` and `promote` send the new request `FindGeneration`, which also sees the dropped generations that the base's
lease retains. If the store has had the generation, its version applies. If the first one after it is of a later epoch and no build, an earlier promotion created it. After `create`, an unlogged drop is recognized unless the number was reused.
Comparing epochs alone was rejected, because it cannot detect the drop.

**Limit.** A relation that was created and dropped before the node's first base, and whose drop is never logged, can be reclaimed already. The store then has no trace of it, and `promote` repeats the logged creation,
as the writer's own crash recovery would. No stored page is lost or replaced.

**Tests.** In `crates/pagestage/tests/api/read_only.rs`: `unlogged_drop_or_creation_applies_to_a_relation_that_was_created_after_the_base`. `second_promotion_keeps_the_generation_that_the_first_one_created` covers the opposite error.

**Cost.** One request in protocol 3. It is sent once for each created relation that the store's catalog lacks.
