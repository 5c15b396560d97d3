# A restored store gave a lost build's ID to another build

**Found by** a model's reading of each user of an epoch or a build's ID. After a restore of all disks, [the store uses both again](surviving-writer-reuses-lsns.md).

| Survivor | What separates the two builds |
|---|---|
| A writer's appends and heartbeats | The attach token. |
| A writer's extents and manifest | Holders confirm an extent by its digest, and the commit has the digest of the write path. A foreign manifest can fail that commit, but cannot be published. |
| A PostgreSQL standby | The WAL names the commit's LSN, which is in a gap, and the standby follows a random run ID. |
| A builder | Nothing did. |
| A read-only node of another engine | Nothing did, if the new build had committed. |
| An operator or a program that asks for a build by its ID | Nothing does. [The limits](../../docs/reference/limits.md#a-restore-of-all-store-disks) say so. |

**The builder.** A job's ID was the build's ID and a number from 1. A builder that had been paused or cut off kept its job, if the new build was running at its first poll.
It then ignored the new job's first command as a duplicate, and could answer with the lost index. The primary takes the digest from the builder, so no later check differs.
The test shows the equal job IDs; the wrong publish was derived from the source. The first number is now random, and equal with a probability of 2^-31.

**The read-only node.** It read a relation at the later of the logged LSN and the build's commit, so the new commit hid the lost LSN. It now confirms that LSN, for one more request per adopted relation.

| Option for all users at once | Verdict |
|---|---|
| Skip epochs at each restart | 32 bits allow about 2,000 skips of the size that an override uses. |
| Raise the epoch to the time in seconds after a restart | It depends on the clocks, and shares the 32 bits with the overrides. |
| Start the counter of generations at a random number | It would also protect the operator's commands. Every build's ID would have ten more digits, for a case that needs the loss of all disks. |

## The archive

A restored server also [forked its WAL archive](restored-store-forked-wal-archive.md).

**Tests.** `builders::restored_store` and `relation_that_was_stored_at_a_lost_lsn_is_not_adopted`.
