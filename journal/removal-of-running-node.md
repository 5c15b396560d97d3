# `remove-node` accepted a running node

**Found by** an independent test by a model. A store node that had just started, or whose link from the target was broken, removed a running
node that was not drained.

**Cause.** It took a missing report for a dead node.

**Fix.** Without a report, it connects to the target, and refuses the removal if the handshake succeeds.

**Test.** The scenario `tests/scenarios/removal-accepts-running-node`.

**Cost.** The removal of a silent machine takes 250 ms longer. A node that is cut off in both directions still counts as unreachable, as documented.
