# A store node that can send but not receive was not replaced

**Found by** an independent test by a model. All packets to one node's store port were dropped, and its own connections worked. After nine times `node_timeout`
it was still a voter beside a spare node, and `remove-node` refused it as running. Its groups had two working copies. No data is lost, and `cluster status` fails and names the node.

**Cause.** `Liveness` judges a node by the reports that it sends.

**First rejected.** A report lists the peers that its sender does not hear, so a node could count as lost if that list has the metadata leader. But
a leader whose own outgoing connections fail would count healthy nodes as lost, and the same health decided the list itself.

**Fix.** A node is lost if, for `node_timeout`, its list has most of the nodes that the observer hears. One node with failed outgoing connections is no majority. The list itself still depends only on the arrival of reports.
`remove-node` accepts such a node.

**Test.** The scenario `inbound_partition_prevents_replacement`.
