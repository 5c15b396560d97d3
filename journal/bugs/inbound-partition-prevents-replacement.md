# A store node that can send but not receive is not replaced (open)

**Found by** an independent test by a model. All packets to one node's store port were dropped, and its own connections worked. After nine times `node_timeout`
it was still a voter beside a spare node, and `remove-node` refused it as running. Its groups had two working copies. No data is lost, and `cluster status` fails and names the node.

**Cause.** `Liveness` judges a node by the reports that it sends.

**Why it is open.** A report lists the peers that its sender does not hear, so a node could count as lost if that list has the metadata leader. This was considered and not implemented:
a leader whose own outgoing connections fail would count healthy nodes as lost, and the same health decides the list itself, leadership transfers and removals.
Stopping the node ends the condition.

**Test.** The scenario `inbound-partition-prevents-replacement` is expected to fail.
