# A starting read-only node could not read an adopted build

**Found by** an independent test by a model.

**Symptom.** A read failed with `BlockOutOfRange` or `RelationNotFound` if the writer had since truncated or replaced the build. Each reset repeated
that until the next checkpoint.

**Cause.** `adopt_build` read at the base LSN, with the sizes of the commit.

**Fix.** If the base follows the commit, it takes the stored sizes from there. Blocks that are gone read as zeros, until the host replays their
removal.

**Test.** `build_that_the_base_has_truncated_or_replaced_is_readable`.

**Cost.** One listing of the relations for each such adoption.
