# A foreign node at a stopped node's address failed a read

**Symptom.** `stopped_former_holder_named_by_a_lagging_replica_does_not_fail_the_read` failed once in CI with `Refused(WrongNode)`.

**Cause in the test.** Its nodes listened on 127.0.0.1, and it stopped one. The refusal named node 0 of cluster 10035240. The test's own cluster is 1, and the bulk tests, which ran at that moment on the same address,
used an inode number as their cluster ID. One of them had received the released port.

**Cause in the client.** It took a refusal for final for that node. A stopped holder makes a read ask the leader for the current holders, but a refusing holder made it fail. A call also never asked a refusing node again,
so it timed out if the leader returned to its address. Addresses are reused in production too, as by containers.

**Fix.** A refusing node counts as unreachable, and is asked again every 250 ms. A call fails at once only if all its candidates refuse, which indicates the client's own configuration. If those are an extent's holders, the read first asks the leader for them again.
Treating only `WrongNode` as temporary was rejected: with TLS, a foreign node fails the certificate check first, and a wrong cluster ID would then cause a timeout instead of an error.

Each test helper that releases a port now takes its address from `choose_loopback_address`.

**Tests.** `foreign_node_at_the_address_of_a_former_holder_does_not_fail_the_read` fails without the fix, with CI's error. So does `leader_is_asked_again_after_a_foreign_node_has_left_its_address`, with a timeout.
