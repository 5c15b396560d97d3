# Reader leases

## Problem

History was kept for five minutes. One rewritten page failed a longer export, and a PostgreSQL standby reads at the LSN
of its last replayed checkpoint, which is usually older than that.

## Decisions

These were compared by reasoning; only the chosen options were built.

**A lease holds the horizon back and does nothing else.** Pinning single LSNs would keep less for an export, but pruning,
compaction and the reclamation of extents would each need to know the pins, and a standby reads WAL at every later LSN anyway.
The clamp is in the state machine, because a lease can be logged between the leader's choice of a horizon and its entry.

**Acquisition is logged; renewal is not.** A lease only in the leader's memory would need a grace period after each
election, and a reader that is cut off for that long would lose history inside its own timeout. Logged renewals would put an
fsync for each reader in front of the writer. A new leader restarts the timeouts, which can only keep a lease too long.

**The size is an upper bound that the log determines.** The exact size needs a scan of the page index and differs between
replicas. The state machine counts the pages that records write, truncate and drop, and samples that count once per MiB.
A page that is written and then dropped counts twice. The default limit, 512 GiB, lets a standby hold a replaced 150 GB
index; since that can exceed a small store, a full store ends every lease that is older than the retention period.

**A follower does not report an idle log.** Its long poll ends with a redirect, because a follower that is cut off or whose disk
is full would otherwise hold its reader at an old LSN without an error. One request waits 100 ms, and the client hedges only after that:
a hedge after the usual 40 ms would have left an abandoned poll on each connection, ahead of the next read.

**An export goes on without a lease** if none can be logged in five seconds, because a store with a full disk still serves reads.

## Cost

39 readers followed the log with `measure_store follow`, and advanced their leases every second, on the machine of a writer with one
commit in flight. Its median commit took 12.8, 12.1 and 11.0 ms, against 12.2, 11.2 and 10.5 ms in the alternating runs without them; the p99 was
the same within 2 ms. That includes the 39 answers to long polls for each commit. The store was on four other virtual machines.
