# Review of the store

## Problem

The store had only been tested by the models that wrote it. Another model read the non-test source of
`pagestage-store` and `pagestage-client/src/bulk` against P1, P2, P5 and R1-R9, apart from the rate
controller and its histogram. It looked for schedules that lose data, give a wrong answer, leak or stall.

## Findings

Each test failed before its fix, except where the table says otherwise.

| # | Effect | Schedule | Fix | Test |
|---|---|---|---|---|
| 1 | Loses a committed build | Replace each disk once `cluster status` is healthy. It was healthy as soon as the logs had caught up, with no extent on the new disk. The under-replication gauge also read 0 until a repair round ended. | Status counts under-replicated extents, and accepts only a count made after the last restart and election. | `replacing_each_disk_as_soon_as_status_is_healthy_loses_no_extent` |
| 2 | Stale read, two leaders | A cluster grows from one node, which later starts from an older disk. It led alone and answered "latest" without the acknowledged records. | A sole voter waits for the other nodes in its `members`. A node that lists none refuses `add-node`. | `the_first_node_of_a_grown_cluster_does_not_lead_alone_from_an_old_disk` |
| 3 | Permanent stall with four or more nodes | After a restart of all voters, a learner holds an uncommitted entry that no voter has. The voters required it, so none left quarantine. No peer was missing, so the override did not apply. | Only voters' positions are required. | `an_entry_that_only_a_learner_holds_does_not_stall_the_voters` |
| 4 | Can commit a build without copies | Disks are replaced between prepare and commit, which a paused process can separate for any time. Repair covered only committed builds. | Prepared manifests are repaired too. | `extents_of_a_prepared_build_are_repaired_before_its_commit` and [a later test](reviewed-store-checks.md) on real processes |
| 5 | A replica never catches up | The leader kept 2 GiB of log during a snapshot. By calculation, 150 GB take 19 minutes, so writes of 2 MB/s would force one snapshot after another. | It keeps up to the snapshot's size. | `check_log_is_kept_during_a_long_snapshot` |
| 6 | Unbounded log | The compaction thread waited for a checkpoint of a database that was installing a snapshot, and compacted no other group. It also forced checkpoints regardless of their size. | It requests the checkpoint; requests are limited to 2 MiB/s per database. | The same |
| 7 | A full store cannot drop (R5) | Two followers are nearly full and the leader is not. It accepted pages, which would use up both reserves. | Pages are refused when every quorum includes a nearly full node. | `a_leader_with_space_does_not_fill_the_followers_that_its_quorum_needs` |
| 8 | A full disk stays full (R5) | Deleting images needed copies and a checkpoint first. | After ENOSPC, garbage slots become holes. | `dropped_images_are_freed_on_a_disk_that_accepts_no_write` |
| 9 | The same | A failed checkpoint kept its partial file. A replay wrote images again beside their first copies. | Both are freed. | `failed_checkpoint_leaves_no_file`, `replay_needs_no_more_space_than_the_replica_had` |
| 10 | Stall | A full store refused resent pages that it had already logged, and the records behind them. | Resent records do not count. | `a_full_store_acknowledges_resent_pages_that_it_has_logged` |
| 11 | Loses one replica's copy | One failed read made compaction replace up to 16 good images with zeros and delete the originals. | Each image is read again by itself. | `one_failed_read_during_compaction_destroys_no_image` |
| 12 | Disk leak | `*.corrupt-*` copies were never deleted. | A ready node deletes them after 24 hours. | `a_ready_node_deletes_corrupt_copies_after_a_day` |
| 13 | Disk leak | A failed checkpoint during a paced deletion left the remaining files until a restart. A scan that waited for a snapshot postponed the next by 20 times that wait. | The deletion continues; the delay is at most five minutes. | Found by reading; [a later test](reviewed-store-checks.md) |

The page index is now 2.6 to 6 times smaller: see [database-catalog.md](database-catalog.md). The
quarantine has a model: see [restart-quarantine.md](restart-quarantine.md).

No role check was missing. Those for appends, heartbeats, prepares and build controls had no test over
TLS, and now have one.

## Freeing images on a full disk

Only the last option was built.

| Option | Assessment |
|---|---|
| Reserve space for one checkpoint | The reserve must follow the catalog's growth, and does not cover compaction's copies. |
| Unlink files without live images | One live page keeps 128 MiB, and recovery would have to accept missing files. |
| Punch holes | Needs no space and no format change. The old checkpoint still names the images, but they fail their hash until the log releases them again. |

A slot that compaction has copied looks like garbage too, but a crash returns to it. Each file
therefore records its copied slots, and those are never punched.

Three nodes ran on their own 900 MiB tmpfs, which another program filled to zero bytes. In each of four
runs a read, a drop of 200 MiB and a new import succeeded, and 200 MiB or more were free 8 s after the
drop (`retention = "2s"`). The runs were: fenced; fenced and streamed with a restart of all nodes while
full; and fenced with `disk_reserve = 0`. Only the last needed holes. No run used ext4 or XFS.

## Corrected fault tests

| Commit | Verdict |
|---|---|
| 3b93ad9 | The late-commit test became stricter: the publish now always resumes after the new writer's commit, and one assertion was added. But it labelled every failure of a setup append "R1 violated", which the mutation test accepts as a detection. That label is removed; the mutation is still detected. |
| 3d50878 | No assertion changed. But it killed the builder before waiting for every fault point, so the service could reach a deletion point through that death, and without a live process that holds segment handles. The builder is now killed early only for the two recovery points. The test passes. |

## Not fixed

Later work on these is in [full-store.md](full-store.md), [fast-failover.md](fast-failover.md) and
[restart-quarantine.md](restart-quarantine.md).

- One full follower does not stop appends, so it can fill completely and then needs an operator.
  Refusing pages instead would let one small disk stop a database.
- A drop cannot overtake its own writer's refused pages. Restarting the compute node discards them.
- A read at "latest" waits for an election when the leader is paused. Two followers could answer only
  if they also committed the entries that they share, which is a change of the protocol.
- A delayed duplicate of an older attach request starts a new epoch. The writer resets; nothing is lost.
- By reasoning, not reproduced: if all nodes lose power just as a learner is promoted, and that learner
  has the longest log without knowing of its promotion, no replica can campaign.
