# A drop did not reach a full store

**Found by** independent tests by models. `DROP TABLE` waited forever if it dropped fewer pages than were refused, if about 12 MB of WAL
preceded it, or if a waiting commit held a lock on the table.

**Cause.** The leader admitted refused pages only if a drop of as many pages followed them in the node's log. In the last two cases the
drop could not even enter that log.

**Fix.** A second budget, an eighth of `min_free_space`, admits backlogs that free less than they take. A drop that waits for the WAL
ahead of it asks for that, and so does a waiting commit while any process waits for an `ACCESS EXCLUSIVE` lock on a relation.
One shared budget was rejected, because small drops could use it up before the one that helps. So was letting the drop overtake the WAL:
the store would lose a table whose drop it has no commit record of. The commit's locks and visibility are unchanged.

**Tests.** `a_full_store_logs_a_drop_and_an_abort_that_follow_refused_pages`, which used to assert that the small drop waits,
`full_store_accepts_a_drop_behind_more_wal_than_the_log_holds` and `full_store_accepts_a_commit_whose_lock_blocks_a_drop`.

**Cost.** Admitted pages can take three eighths of `min_free_space` instead of a quarter. No message or format changes.

**Remaining.** These drops wait once the second budget is spent, as the manual states: admission without a bound would fill the disk that
has to log the drop. [Other statements](full-store-blocks-other-drops.md), [a change of leader](admission-budgets-reset.md) and
[a full follower](full-follower-cannot-reach-drop.md) have their own entries.
