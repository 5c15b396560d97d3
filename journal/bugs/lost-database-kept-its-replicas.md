# The replicas of a lost database blocked its new creation

**Found by** an independent test by a model. In a cluster of six, nodes 0 to 2 returned to backups and were overridden, which lost the creation of a database on nodes 3 to 5.
When those returned, their replicas elected a leader of a database that the metadata did not have. An attach through another node then timed out after 60 s, and so did the drain of one of the three.

**Cause.** A node compared its replicas only with the placements that existed, so it kept a replica without one. The new placement chose the same three nodes, because they seemed to have no replicas.
Each then moved its replica to the new history with an empty log. No replica was a founder, and an override refuses a group without any log. The earlier test had one old replica, so two founders remained.

**Options.**

- Keep the change of history, and let an emptied replica become a founder. That leaves the old group serving until somebody creates the database again, and the drain blocked.
- Record the old group in the metadata again. It would save the data only if no compute node had attached meanwhile, and a database that was reported as absent would return.
- Remove every replica whose creation the current metadata lacks, and set its files aside. This was chosen, and it replaces the change of history. The tombstone has the lost history, so it does not keep the node from founding the new group.

**A second cause.** One test still timed out. The last report of the old group's leader said that every replica had a log, so the metadata leader cleared the founders of the new group before they had started.
A leader's report now names its history, and the planner ignores those of lost creations.

**Limit.** The old group can answer between a node's start and the moment at which its metadata replica has caught up. Only an attach that needs the metadata group's leader would close that interval, and existing databases must work without one.

**Tests.** `a_lost_database_is_created_again_on_the_nodes_of_its_old_replicas`, `the_returning_replicas_of_a_lost_database_acknowledge_no_write_that_is_lost_later` and `a_replica_of_a_lost_database_does_not_block_a_drain`. Each timed out without the fix.
