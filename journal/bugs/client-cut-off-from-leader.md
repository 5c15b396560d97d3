# One broken link between a client and the leader stopped a database

Found by an independent test by a model. The writer reached both followers, and no commit ended in 90 s.

**Cause.** Followers only redirected. A leader whose certificate is refused had the same effect, and its refusal was final for the writer's epoch.

**Fix.** A client that is redirected for 2 s to a node that accepts no connection sends `TakeOverLeadership` to the follower. That one asks the leader for an ordinary
Raft transfer, which it gets only if it has caught up. It then keeps the leadership from the preferred node for 30 s, doubling up to 16 minutes. A leader that is merely
slow accepts connections, and stays. The appender drops its older connection to a node that refuses a new one, and fails only if all nodes refuse.
Forwarding was rejected: a follower would have to act with its client's role, and proxy the log's pipeline.

**Tests.** `a_follower_takes_over_for_a_writer_that_cannot_reach_the_leader` and `appender_outlives_a_leader_that_refuses_new_connections`.

**Cost.** One more request. An import across the broken link took 8.2 s, and such a stall recurs whenever the leadership returns. Clients that are cut off from different
nodes take turns. Any authenticated client can cause a transfer, at most once in eight election timeouts per replica. Readers need that too, because only the
leader serves the latest state and leases. It breaks no promise: the transfer goes only to a voter that has caught up, it changes no membership, and a malicious client is outside the fault model.
