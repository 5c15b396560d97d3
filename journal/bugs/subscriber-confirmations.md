# A subscriber confirmed transactions that the store lacked

Found by an independent test by a model. Every restore or promotion of a running logical subscriber lost rows permanently, without any fault.

**Cause.** An apply worker confirms what is in the local WAL, and the publisher never sends that again. A fenced server went on confirming until its reset.

**Fix.** Before it confirms more, the worker waits until the store has the flushed WAL (`XLogWaitForCopy`, patch 50). A starting worker does the same for its
origin's position. Limiting `get_flush_position` was rejected: a new worker's list is empty, and PREPARE records a stale position.

**Test.** `restored_subscriber_receives_the_transactions_of_an_outage`.

**Cost.** Each confirmation can take a round trip to the store, and a subscriber stops applying in an outage.
