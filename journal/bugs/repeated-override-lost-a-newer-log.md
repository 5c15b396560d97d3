# A repeated override discarded the newer log of a running node

**Symptom.** `an_override_keeps_the_database_that_only_a_metadata_learner_knows` failed in 2 of about 200 runs, with 24 copies on two cores. The database was not found, and its replica was set aside.

**Cause.** The learner forked the metadata log at index 6, and invited a voter whose log ended at index 4. That voter reopened its replica, and so lost the answers of its peers. The test repeats the override until
all nodes are ready. The two empty voters answered first and were a trusted majority, so the voter took its own log for the newest, and forked again at index 4. It did so 60 ms after it had reopened, and the learner ran all the time.
The same was possible directly after a start, and after the loss of a leader.

**Options.**

- Wait until every member has answered. A dead member would block the override, and an old configuration may not list the learner.
- Refuse a fork before the position of the previous one. The first source may be lost for good, and this does not cover a start.
- Plan a fork only after two election timeouts without a leader, which is how long an answer stays valid. A peer that has no answer then has been silent for that long. This was chosen. It delays an override by at most 1.2 s,
  and replaces the rule that cleared the peers' overrides under a leader, because those answers have expired.

**Limit.** An override still gives up the log of a node that is silent for that long.

**Test.** `a_fork_waits_for_the_answer_of_a_peer_with_a_newer_log`.
