# A promotion reused the generation of a dropped relation

**Found by** an independent test by a model.

**Symptom.** The store lacked a drop and a creation with the same number. After the promotion of a library node, the dropped `RelationId` returned the
new relation's pages, and the new relation had its predecessor's visibility.

**Cause.** `promote` only emptied the stored relation. Replay could not express a provisional creation or an expose.

**Fix.** `promote` drops a stored generation that the node knows to precede the creation, and creates a new one. `Replayer::expose` is new.
A second independent test showed the same result for a predecessor that was itself created after the base. A host that reuses numbers or has provisional relations
therefore [logs generations](late-node-overwrites-successor.md), whose creations no promotion repeats. Rejected: recreating every reused number, which would make the other nodes discard replayed changes.

**Test.** `promotion_gives_a_created_relation_its_own_generation_and_visibility` and `reused_number_keeps_its_logged_generation_and_visibility`.

**Cost.** A host that reuses numbers must log the generation of each creation.
