# A promotion repeated a truncation that preceded a checkpoint

**Found by** an independent test by a model. A library host called `promote(0)` on a node that had replayed a truncation, new pages and a checkpoint, all of which its first base had.
The node died before its drain, and the pages were zeros on the next node.

**Cause.** `advance_base` ignored its `position` unless its LSN moved the base. `promote` then repeated the truncation in the store, and only the overlay had the pages.

**Fix.** The replayer keeps the largest position of all `advance_base` calls for `promote`. docs/guide/embedding.md states that one of the two calls must receive the last checkpoint's position. PostgreSQL already passed it to `promote`.

**Test.** `promotion_repeats_no_truncation_before_a_checkpoint_in_the_base`.

**Cost.** None.
