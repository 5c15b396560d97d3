# An interrupted promotion made the next one lose a created relation

**Found by** an independent test by a model. A read-only node whose first base had a relation replayed its creation with `Replayer::create`, and was killed during `promote`. The next promoted node removed that relation.

**Cause.** The [fix for a reused number](promotion-reused-a-dropped-generation.md) took the base's generation for a predecessor, so `promote` dropped it and created another one. If the store received only the drop,
the next promotion took it for an unlogged drop of the writer.

**Fix.** A stored generation is a predecessor only after a replayed `drop_relation`. Otherwise `promote` keeps it and empties it. A host that reuses numbers logs generations, and its promotions create nothing.

**Test.** `promotion_drops_no_relation_whose_creation_is_in_the_base`.

**Cost.** None.
