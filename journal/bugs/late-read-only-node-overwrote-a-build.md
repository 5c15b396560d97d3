# A read-only node wrote a replaced relation's page into a committed build

**Found by** an independent test by a model.

**Symptom.** A writer committed a build and died before the host logged that. A library node that started afterwards replayed an earlier change of the
replaced relation, and its promotion stored that page in the build.

**Cause.** Replay names a relation by its number, and the node hid the store's generation. Its base already had the build, so `promote` saw no
replacement.

**Fix.** `Replayer::find_replayed_relation` takes the writer's `RelationId`, and returns `None` if the base has replaced it. The library cannot decide
that alone, because it does not know which generation a change is about. The PostgreSQL extension replaces only empty relations, and needs no change.

**Test.** `replay_finds_no_generation_that_the_base_has_replaced`.

**Cost.** A host that replaces relations must log their generations, and use the new call.
