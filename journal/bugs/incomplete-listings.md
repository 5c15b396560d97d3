# Listings and the status omitted databases

**Found by** independent tests by models. `relation list` and `build list` exited with 0 without a database that the first store
node had missed. `cluster status` reported health after all replicas of a database had been removed.

**Cause.** The listings took their databases from the cluster map, which is a routing hint that any node answers from its own copy.
The status derived its groups from the replicas that answered.

**Fix.** The listings and `verify --all-replicas` use the new, linearizable `GetCurrentClusterMap`. Each node's status names every
placed database, and one without a reachable replica is a problem.

`remove-node` still accepts the last replica's node. The removal deletes nothing, and the node can be added again.

**Tests.** `crates/pagestage-cli/tests/commands/listings.rs`.

**Cost.** Without `--database`, a listing needs a quorum of the metadata group. One request and one field are new in the protocol.
