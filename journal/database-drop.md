# Dropping a database

A store database could be created but never deleted, so each test copy of production kept its Raft group and its extents forever. The invariant is R16.

## Options

| Option | Why it lost or won |
|---|---|
| Drop every relation, and keep the group | It needs no new mechanism, and numbers are never reused. But each dropped number keeps a group with its heartbeats, and counts against the limit of 4,096. |
| Remove the placement in one metadata entry | The metadata group does not know the writer. A writer could attach between the check and the entry, and replicas that are cut off from the metadata would go on acknowledging its commits. |
| **Seal the log, and then remove the placement** | The seal is ordered with every attach and append. Whoever leads a sealed log completes the drop, so no crash leaves half of one. |

The seal is an ordinary attach without force by a reserved writer. It thus inherits the waits for the writer lease and the read lease, and the check of the expected epoch, which keeps a delayed request from dropping a later database of that number.
The checkpoint's format does not change.

## Using the number again

A node that was down has a replica and extents of the old database, and finds a group of the same name.

- **The Raft group.** The new creation starts in a greater history, so the rule for creations that an override has lost (R13) separates the two.
  One change was needed. A replica used to follow the confirmed leader of any other history and set its files aside for a day. It now waits for the metadata, which tells a drop from an override.
- **Build ids.** A new history skips a random count of epochs, and the first idea was to rely on that. But the third creation's skip is below the second's half of the time.
  The old extents would then belong to a build that can still begin, and stay forever. So the metadata keeps the last epoch, LSN and rewrite number, and the next creation continues after them.
  Those numbers also tell any node which extents are dropped, without asking a replica.

The new history has a cost: the first attach waits 10 s for read leases, as after an override. The drop has already waited for them, but telling the two cases apart would add a state to the log.

## A stopped writer still has a lease

A drop right after `pg_ctl stop` finds a live lease for 10 s. An attach waits up to 25 s before it calls such a writer active. The drop asks the leader for the time since the last heartbeat instead, and refuses as soon as one has arrived since its own start.
A new leader assumes a full lease without having had a heartbeat, and that must not count.
