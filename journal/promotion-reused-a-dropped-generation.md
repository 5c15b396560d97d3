# A promotion reused the generation of a dropped relation

**Found by** an independent test by a model.

**Symptom.** The store lacked a drop and a creation with the same number. After the promotion of a library node, the dropped `RelationId` returned the
new relation's pages, and the new relation had its predecessor's visibility.

**Cause.** `promote` only emptied the stored relation. Replay could not express a provisional creation or an expose.

**Fix.** `promote` drops a stored generation that the node knows to precede the creation, and creates a new one. `Replayer::replay_creation` and
`Replayer::expose` are new. The first version took no generation, and a second independent test showed the same result for a predecessor that was itself created after
the base. `replay_creation` therefore takes the writer's `RelationId`. Rejected: recreating every reused number, which would make the other nodes discard replayed changes.

**Test.** `promotion_gives_a_created_relation_its_own_generation_and_visibility` and `promotion_replaces_a_predecessor_that_was_created_after_the_base`.

**Cost.** A host that reuses numbers must log the generation of each creation.
