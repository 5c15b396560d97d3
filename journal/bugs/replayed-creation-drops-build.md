# A promoted read-only node dropped a build after it replayed the creation that the build had replaced

**Found by** an independent test by a model. The writer logged a creation, committed a build that replaced it, and died before it logged the commit.
A node that started afterwards took the build in its base for the creation's predecessor, and its promotion dropped it.

**Cause.** `Replayer::create` knows only the number, and the host had no way to recognize that case.

**Fix.** The host replays the creation with `find_replayed_relation`, which takes the writer's `RelationId`, and skips it if the base has a later build. The library cannot decide alone: a build
that was dropped without a record and then created again looks the same by number. The PostgreSQL extension creates no relation that exists.

**Test.** `creation_that_a_build_in_the_base_has_replaced_is_recognized`.

**Cost.** A host that replaces relations must log the generation of a creation too.
