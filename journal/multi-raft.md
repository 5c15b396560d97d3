# Driving many Raft groups

## Problem

A store node hosts up to 40 database groups. A commit should cost one network round trip and one
fsync, and neither a slow follower nor another database's apply should add to it.

## Options

Only the chosen option of each row was built. The others were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Library | `raft` with `raft-engine`: pipelining, and one fsync for all groups | `openraft`: needs an async runtime, which nothing else here uses |
| Who advances a group | The thread that has the event, under a per-group mutex | One Raft thread: four more thread wake-ups per commit (proposal, follower's receive, its fsync completion, acknowledgement), and one core for all groups |
| Apply | One thread per replica | A pool: a full disk or a snapshot of one database would occupy a shared thread |
| Linearizable reads | Read index, shared by concurrent readers | Leader leases: they save a round trip, and are wrong after a pause that the clock does not show |
| Peer connections | Two per peer: appends, and the rest | One: heartbeats would queue behind 4 MiB appends. More for appends: reordering makes followers reject them |
| Snapshots | Install in the state machine, then tell Raft | Tell Raft first: needs a staged copy and an intent record for crashes. Committed state is valid in any term, so a state machine may simply be ahead of its log |

## Measurements

Shared, loaded machine: 32 cores at a load average of 50 to 90, three nodes on one disk. Three runs of
`cargo run --release -p pagestage-store --example measure_replication`. Each figure varies by about 2x.

| Measure | Runs |
|---|---|
| First start and attach | 111, 120, 100 ms |
| Linearizable read, p50 | 0.24, 0.32, 0.39 ms |
| One-page commit in a new log file, p50 | 1.96, 1.49, 1.53 ms |
| One-page commit in a reused log file, p50 | 1.01, 1.20, 1.17 ms |
| Log throughput, 1 MiB appends | 183, 198, 153 MiB/s |
| Next commit after the leader stops abruptly | 162, 101, 67 ms |
| Next commit after the leader shuts down | 33, 29, 34 ms |

In the same minutes, one `dd bs=1M oflag=dsync` wrote 299 MB/s. The store writes each logged byte
six times to that disk: a log and an image file on three nodes. On tmpfs, one run gave a commit p50 of
0.47 ms and 385 MiB/s. The profile's largest item is the kernel zeroing new page cache (14%), so no
copy in this code was worth removing. Three earlier runs at a higher load showed no consistent gain from
reused files (2.10, 1.50, 1.57 against 1.51, 1.38, 1.74 ms). Writing zeros to a new file in advance
might give a new node the same gain; it was not tried.

With real processes (test profile, one run each), the next commit took 0.62 s after the leader was paused,
0.62 s after it could no longer send, 1.86 s after it could no longer receive, 2.06 s after its fsync
hung, and 13 ms after a follower's fsync hung.

## Wrong guesses

- **A commit needs any two disks.** `raft` 0.7 hands out an entry for apply only after the local fsync,
  so a leader with a stalled disk stalls its groups while its heartbeats continue. Nodes now report their
  log write latency, and a leader that is far slower than its peers resigns.
- **`raft-engine` reports a failed fsync.** It panics, and again in its destructor, which aborts the
  process. The file system layer now records the failure and refuses all later acknowledgements, writes
  and unlinks.
- **It tolerates corruption only at the log's end.** It also tries to truncate a corrupt last batch of any
  earlier file, which would leave a hole. That is now reported as corruption, and the peers rebuild the log.
- **A leader can run a read barrier before it sends a snapshot.** After a restart of all nodes, both
  followers may need one, and then no quorum exists until one arrives. Ten of 30 runs of the empty-disk
  test hung; none of 30 did after the fix. A second hang of this kind came from a checkpoint that was
  ahead of the stored commit index, which is written only together with other changes.
