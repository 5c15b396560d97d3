# An override released a replica that had discarded its log

Found by an independent test by a model. A node crashed beside a dead one, and set its corrupt log aside. Its disk was the one with which it stopped,
so the operator overrode the quarantine, and a lagging third node overwrote a commit.

**Cause.** The override treated an empty replica like an intact one.

**Fix.** A replica without a log is released only after every voter has answered, and one of them has a log. No marker file is needed, because an empty log is the evidence.

**Test.** `an_override_releases_no_replica_without_a_log_while_a_voter_is_silent`.

**Cost.** In that state the dead node must be started, if necessary with an empty disk.
