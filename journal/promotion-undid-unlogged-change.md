# A promotion undid an unlogged change of a new relation

Found by an independent test by a model.

**Symptom.** A library host logged a creation after a read-only node's base. The writer then dropped the relation, or created its number again, flushed, and died before the host logged that.
After `promote`, the dropped relation existed again, its pages replaced those of its successor, or the successor was dropped.

**Cause.** The replayer kept only a lower bound of the created generation. It took every later generation except a build for the replayed one, and an absent relation for a creation that the store lacked.

**Fix.** `replay_creation` keeps the writer's generation. If the store's catalog has another one or none, `advance_base` and `promote` send the new request `FindGeneration`, which also sees the dropped generations that the base's
lease retains. If the store has had the generation, its version applies. If the first one after it is of a later epoch and no build, an earlier promotion created it. After `create`, an unlogged drop is recognized unless the number was reused.
Comparing epochs alone was rejected, because it cannot detect the drop.

A review by a model found that a drop was still undone if the creation followed the position of `advance_base`, and the drop preceded its LSN: the lease then moved past the drop.
`advance_base` now also resolves such a pending creation of `replay_creation`, if the store dropped it at or before the new base.

**Known issue.** A relation whose drop is never logged can be reclaimed before the node has looked for it. That happens if the drop precedes the node's first base or, after `create`, a base whose position precedes the creation.
The store then has no trace of it, and `promote` repeats the logged creation, as the writer's own crash recovery would. If a writer of a later epoch has created the number again, `promote` [overwrites that relation's pages](late-node-overwrites-successor.md).

The recommended design is that the store keeps the number, generation and drop LSN of a reclaimed relation until the host reports a checkpoint after its creation. That needs a new request and new stored state.
`advance_base` does not resolve a pending `create`, because that call has no generation to look for, and PostgreSQL's replay uses it.

**Tests.** In `crates/pagestage/tests/api/read_only.rs`: `unlogged_drop_or_creation_applies_to_a_relation_that_was_created_after_the_base`. `second_promotion_keeps_the_generation_that_the_first_one_created` covers the opposite error.
The pair for a pending creation is `unlogged_drop_applies_to_a_relation_that_was_created_during_a_checkpoint` and `advance_keeps_a_new_relation_that_the_store_dropped_after_the_new_base`.
`known_issue_promotion_restores_reclaimed_relation` expects the remaining failure.

**Cost.** One request in protocol 3. Each advance and the promotion send it once for each unresolved created relation that the store's catalog lacks.
