# Restart quarantine

## Problem

Raft assumes that a replica remembers its term, its vote and its acknowledgements. A disk that was
restored from a backup or replaced breaks all three, and the node cannot tell. With the quarantine
disabled (`VoteFromOldDisk`), `a_replaced_disk_loses_records_only_without_the_quarantine` shows the
result: the emptied node and a lagging one elect a leader that lacks acknowledged records.

## Options

These were compared by reasoning. Only the last was built.

1. **A new Raft identifier for each empty disk.** It does nothing for an old disk, and replacing the
   member needs a quorum that the other two nodes must form alone.
2. **R7 read literally:** after hearing from both peers, only the replica with the most up-to-date log
   votes. After a power loss of all nodes the three logs can all differ. Only one replica may then
   vote, and nothing elects the leader that would catch up the others.
3. **A required position.** Every restarted replica learns the highest term and last entry among its
   peers, and votes as if that log were its own. This is as safe as option 2, because the candidate must
   hold everything that the voter might have acknowledged. An empty disk, a corrupt log and a new learner
   are all the oldest possible disk, so one mechanism covers them.

## Details that option 3 needed

- **Incarnations on every message.** A leader remembers how much of the log a follower has, and its
  heartbeat commits up to there. On a shorter log `raft` panics; on a diverged one it would commit wrong
  entries. A message for a previous incarnation is dropped, and a new incarnation resets the progress.
- **The leader reports its last entry, not its commit index.** The first version used the commit index. An
  acknowledgement from before the restart can still be in the leader's socket buffer, and commit a later
  entry after the replica was admitted. Review found this; no test did.
- **The newest configuration decides who must answer.** An old disk names peers that may have left the
  group. A removed replica keeps a tombstone with the newest configuration that it knew.
- **A quarantined voter passes on its commit position.** After a power loss, a promoted learner could have the
  longest log and not know of its promotion. The voters required its entries, and it never campaigned. A test
  that writes those logs stalled for its whole minute. The position travels in a pre-vote request for an empty
  log, so `raft` itself checks that the entry matches.
- **Four voters get no exception.** While a dead voter is being replaced, it is tempting to release a restarted
  replica that has heard from two of its three peers. But entries after the promotion can have been committed by
  the old majority, which may be just this replica and the silent one. Joint consensus needs that majority too.
- **New databases are exempt.** Otherwise none could be created while a node is down. The placement
  records the process incarnations that existed before the group; such a process has forgotten nothing.

## Cost and evidence

One dead node plus one crash stalls a group until the dead node returns or an operator overrides.
Otherwise a restart costs a probe round and a heartbeat round. On a shared, loaded machine (test profile,
one run), 40 databases were fully replicated again 2.2 s after a restart of all 3 nodes, and 3.9 s after
one of all 24.

`random_faults` applies 12 faults per seed under write load: restarts, empty disks, old disks, restarts
of all nodes with one old disk, and drains. Seeds 1-36, 101-124 and 201-330 lost no acknowledged page and
returned no stale linearizable read.

`tests/quarantine_model.rs` checks a model with three voters, delayed votes and acknowledgements, and one
restart from a backup of any age. No acknowledged entry is lost and some voter stays electable, with 2 terms
and 3 restarts (11.3 million states), 3 terms and 1 restart (5.0 million), and a learner, 1 term and 3
restarts (0.8 million). The checker finds each of seven seeded departures from the rules. The model has no
snapshots or new-database exemption; [forgotten-vote.md](bugs/forgotten-vote.md) describes the one with membership changes. [store-review.md](store-review.md) has two bugs
that the first version had, with a learner's position and with a sole voter.
