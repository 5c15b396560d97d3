# `remove-node` accepted a running node

**Found by** an independent test by a model. A store node that had just started, or whose link from the target was broken, removed a running
node that was not drained.

**Cause.** It took a missing report for a dead node.

**Fix.** Without a report, it connects to the target, and refuses the removal if the handshake succeeds. The first fix gave the handshake 250 ms, which
removed a node on a slow link. It now makes two attempts with the address and the timeout of the replication links.

**Test.** The scenario `tests/scenarios/removal-accepts-running-node`, and `a_running_node_on_a_slow_link_is_not_removed_for_lack_of_reports`.

**Cost.** The removal of a silent machine takes 2 s longer. A node that is cut off in both directions still counts as unreachable, as documented.
