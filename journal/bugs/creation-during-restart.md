# A database that was created during a clean restart got no leader

Found by an independent test by a model. Beside a dead node, a compute node attached to a new database while a second store node restarted.

**Cause.** The placement recorded the restarting node's previous process, and committed only after the restart. The new process was therefore
quarantined, and had no witness for a replica that did not exist at its shutdown.

**Fix.** The node waits for the metadata group's quorum before it collects the process incarnations. A rare failure of the test then showed that the restarted node could itself place the
database before it had its peer's report. It now waits for a report of each voter that it hears.

**Test.** `a_database_that_is_requested_during_a_clean_restart_beside_a_dead_node_gets_a_leader` and `a_database_that_a_restarted_node_places_beside_a_dead_node_gets_a_leader`.

**Cost.** One heartbeat round per new database. A node that stops between that round and the creation of its replica still waits for the dead node.
