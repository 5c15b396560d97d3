# A promotion undid an unlogged change of a new relation

Found by an independent test by a model.

**Symptom.** A library host logged a creation after a read-only node's base. The writer then dropped the relation, or created its number again, flushed, and died before the host logged that.
After `promote`, the dropped relation existed again, its pages replaced those of its successor, or the successor was dropped.

**Cause.** The replayer kept only a lower bound of the created generation. It took every later generation except a build for the replayed one, and an absent relation for a creation that the store lacked.

**Fix.** A host that [logs generations](late-node-overwrites-successor.md) logs only those that the store has had, so the store's catalog decides. Comparing epochs alone was rejected, because it cannot detect the drop.

After `Replayer::create`, which has no generation, `advance_base` and `promote` send the new request `FindGeneration` if the catalog lacks the number. It also sees the dropped generations that the base's lease retains.

A review by a model found that a drop was still undone if the creation followed the position of `advance_base`, and the drop preceded its LSN: the lease then moved past the drop, and the store reclaimed the relation.
`advance_base` now records the drop while its lease still retains it. It does not remove the relation yet: the dropped generation can be an unlogged predecessor, and the creation can follow the new base.
`promote` uses the record only if the store still lacks the number.

**Why `create` is not enough for every host.** If the store has reclaimed the relation before a node's first base, the node sees the same log and the same store as after a creation that the store never received.
Only state for every number ever used could tell them apart. The embedding rules therefore require logged generations of a host whose drops can reach the store and never its log, and the changelog has that step.
Without it, `promote` repeats the creation, as the writer's own crash recovery would. PostgreSQL's promotion first drops what the store lacks.

**Tests.** In `crates/pagestage/tests/api/read_only.rs`: `unlogged_drop_or_creation_applies_to_a_relation_that_was_created_after_the_base`. `second_promotion_keeps_the_generation_of_the_first_one` covers the opposite error.
For a creation during a checkpoint, `unlogged_drop_applies_to_a_relation_that_was_created_during_a_checkpoint` has the opposites `advance_keeps_a_new_relation_that_the_store_dropped_after_the_new_base`
and `creation_without_a_generation_survives_the_drop_of_a_predecessor`. `late_node_skips_a_reclaimed_generation` covers a drop before the first base, and
`known_issue_creation_without_a_generation_restores_a_reclaimed_relation` expects the failure without generations.

**Cost.** One request in protocol 3. Each advance and the promotion send it once for each relation from `create` that the store's catalog lacks.
