# Clients kept an old member list

Found by independent tests by models. After store nodes were added or retired, standbys, promotions, crash recoveries and commands hung or failed on a healthy store.

| Cause | Fix | Test |
|---|---|---|
| A standby polled the map of a client that sent no request. | Each lease renewal fetches the map for all clones. | `a_lease_keeper_follows_the_members_for_all_clones_of_its_client` |
| A promotion, reset or restart began again from the configured list. | The node keeps the last members in a synced file. Rereading `client.toml` would need the operator to update it first. | `compute_node_restarts_after_all_store_nodes_of_its_configuration_are_retired` |
| The map of a removed node replaced the configured nodes. | They remain candidates after one second. | `the_map_of_a_removed_node_does_not_hide_the_configured_members` |
| A request to one unlisted node never fetched the map. | It fetches the map first. | `a_client_reaches_a_member_that_its_configuration_omits` |
| A holder's timeout made a read ask the same lagging replica again. | It asks the leader. | `stopped_former_holder_named_by_a_lagging_replica_does_not_fail_the_read` |
| `verify --all-replicas` read the placement once. | After a timeout it omits a replica that has moved. | None in Rust |

**Cost.** One map request per lease every 2 s. A verification waits one `timeout` for a replica that has moved.
