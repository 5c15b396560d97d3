# An index hint outlived a lost asynchronous commit

**Found by** an independent test by a model. A crash or failover lost a deletion with `synchronous_commit = off`, as documented. The row was then missing from its primary key, which accepted a duplicate.

**Cause.** A table page can reflect an unflushed commit, because its LSN delays its write. An index scan copied that knowledge into an `LP_DEAD` hint of an index page with an old LSN.
Unpatched PostgreSQL has the same code.

**Fix.** Patch 0283: `heap_hot_search_buffer`, the source of this hint for B-tree, GiST and hash indexes, reports no dead row while both the table page's WAL and an asynchronous commit are unflushed.
A check of the deleter's commit LSN was rejected, because a pruned row has no deleter and causes the same bug. A WAL flush was rejected, because it would add a wait to reads.

**Test.** `index_keeps_the_row_of_a_lost_asynchronous_deletion`, with a hint bit and with a pruned row.

**Cost.** In that state, the hint is left to a later scan. With asynchronous commits, scans of a page that changes continuously visit more dead rows. Not measured.
