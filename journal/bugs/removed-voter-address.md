# A group waited for a removed voter that it could not contact

Found by independent tests by models. After `remove-node` of a dead voter and a crash of another, starting the removed node did not end the stall.

**Cause.** The removal deleted the address from the metadata while Raft configurations still named the node.

**Fix.** The metadata keeps the addresses of former members. A node also sends its reports, with its own address, to the peers that its replicas wait for.

**Test.** `a_removed_voter_that_no_configuration_lists_ends_a_stall_with_an_empty_disk`.

**Cost.** The store directory has version 3. Nodes that were removed before the upgrade have no recorded address.
