# Functions that read an unfinished index failed

**Found by** independent tests by models. `ST_EstimatedExtent` reads the root of the first spatial index of a column, valid or not, and `pg_prewarm` reads any index.
During a concurrent build they failed with 55006. After its cancel they failed with 58030 until someone dropped the index. Stock PostgreSQL answers, once the file has a page.

**Cause.** The storage manager refuses reads of a build by other processes (P4), and an abort leaves an empty relation.

**Fix.** The server's processes may read builds, and a hidden relation without pages reads as zeros.

**The trap.** Such a read puts a page into the shared buffers, and a sorted build then writes that block directly. The buffer would keep a root of zeros for the finished index.
The reader therefore sets a bit for the index before its lookup, and the builder discards the index's buffers if it finds the bit after its last write.
The bit cannot be in the build's slot, because the read can precede the build, while the statement waits for writers.

**Rejected.** Zeros for every read of a build would need no change of the storage manager. But a builder that uses the shared buffers would find those zeros in place of a page that it had evicted.
For the same reason, a read fails in the short time between an operator's abort and the builder's reaction to it.

**Not covered.** On a standby the index has no pages until its publish, so `ST_EstimatedExtent` fails there, and `pg_prewarm` reads no block.
A standby's catalog does not tell a hidden index from any other empty relation. Zeros for all of them could turn the failed read of a truncated table into a wrong answer.
A fix needs that distinction, and a second discard of the index's buffers after the standby has adopted the publish.

**Tests.** `unfinished_indexes`.
