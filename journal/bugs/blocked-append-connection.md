# A leader never replaced a blocked append connection

**Found by** an independent test by a model. The network dropped the packets of one established connection, the leader's for appends to the follower that its quorum
needed. New connections worked, but an import of one page had not committed after 120 s.

**Cause.** A node reconnected only if reports were missing, which use another connection, or if the socket stayed full. Keepalive does not apply while data is unacknowledged.

**Fix.** The connections that carry peer messages set `TCP_USER_TIMEOUT` to 10 s. Raft resends the lost messages on the next connection.

**Test.** The scenario `blocked-append-connection-stalls-database`.

**Cost.** A connection is also replaced if its peer keeps the receive window closed for 10 s.
