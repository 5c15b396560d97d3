# A publish that was shown as paused sent pages and committed

**Found by** two independent tests by a model. After `build pause` had returned, a publish held the fence for 16 s while it waited
for credit, and on a slow link another sent its remaining pages and committed.

**Cause.** A pause counted as complete whenever no extent was in flight. The logged path is no extent transfer, and its wait for
credit checked only for a cancellation.

**Fix.** From its first admission to the log, a publish counts as paused only while it waits through the pause, after it has released
the fence and its logged pages are durable. A publish that has passed its last admission is never shown as paused, and commits.
The wait for credit ends at a pause.

**Tests.** The four tests with `pause` in their names in `tests/faults/races.rs` of `pagestage`. One of them used to expect `paused` inside the fence.

**Cost.** `build pause` also waits for the pages in the node's log, so it does not return while the store refuses them.
