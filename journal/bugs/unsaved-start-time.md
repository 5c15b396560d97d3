# A replacement was admitted before any peer had saved its start time

**Found by** a review by a model. A test then showed a new process leaving quarantine while both peers failed to write `start-times`. After a crash of both,
they would have accepted the old machine again. The test does not go on to a lost commit.

**Cause.** The file is written in the background, and nothing waited for it.

**Fix.** A leader admits a process only after it has saved that start time. Answers to probes say whether their sender has, and at least one must.
One copy suffices: a peer that restarts leaves isolation through the answers of all voters, which include that copy, or through a quorum with a
running node that knows the time. The save now uses the disk's reserve. Waiting in the receiving thread was rejected, because one stalled disk would block all restarts of its peers.

**Test.** `a_new_process_stays_quarantined_until_a_peer_has_saved_its_start_time`.

**Cost.** One more field in a peer message, and usually one more probe per start. While no peer of a group can [overwrite its table](full-store-could-not-restart.md), a crashed replica stays quarantined and names them.
