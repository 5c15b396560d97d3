# A client asked for a takeover from a healthy leader

**Found by** `a_leader_recovers_from_torn_writes_at_each_step_of_an_append`, which waited 60 s in vain for its preferred leader. The first guess was the
new simulation of unsynced directories, which was being tested. The log showed a healthy node instead: 16 ms after it had become the leader, it gave
the leadership away because "a client cannot reach this node".

**Cause.** A client requests a takeover when redirects to a node that it has no connection to have lasted 2 s, with gaps below 5 s. It saw one redirect to the
leader that had just been killed, and the next 4.87 s later, when that node led again. It had tried no connection in between. Leadership returns after 4.8 s at the earliest,
so the window was 0.2 s wide. Each takeover holds the leadership for 30 s and the next for 60 s, which is the test's timeout.

**Fix.** A series of failed redirects ends when the client learns that another node leads. A shorter gap limit was rejected: one connection attempt across a
broken link can take that long, so the real takeover would never happen.

**Test.** `redirects_to_a_node_before_and_after_another_leader_cause_no_takeover` counted one request without the fix.
