# A power loss could tear a rewritten batch that was not the last

**Found by** a review by a model, and confirmed in the source of `raft-engine`. It was not reproduced with a power loss.

**Cause.** The engine syncs a rewrite only after several batches, and its recovery checks the entries of the last batch only. When it rewrites the rewrite queue,
a batch with an intact footer and torn entries supersedes the good copy. The replica would discard its log, and a node without peers would refuse to start.

**Fix.** Each write of a `.rewrite` file is synced, so only the last batch can be torn.

**Test.** `each_write_of_a_rewrite_file_is_synced`.

**Cost.** One fsync per rewritten batch, on the thread that purges the log.
