# A publish hung while the leader could not reach two holders

Found by an independent test by a model, with two of five store nodes cut off from the other three.

**Cause.** The leader could not confirm the copies and answered `Unavailable`. The writer reached every holder, found nothing missing, and prepared again.

**Fix.** The refusal is `HoldersUnreachable` and names the nodes. After 3 s the writer uploads the extents that depend on them again. It prefers other nodes, and from
the start those that the store hears. Excluding the named nodes was rejected: after a short fault in a store of three, too few would remain. The delay doubles, so
that futile uploads do not fill the store. The leader still counts only the copies that it has confirmed.

**Test.** `publish_commits_while_the_leader_cannot_reach_two_holders`.

**Cost.** One more error in the protocol. Holders that are unreachable for 3 s, formerly 10 s, cause a second upload.
