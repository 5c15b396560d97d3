# The documents contradicted each other

A model that wrote none of the code listed the promises, and found 21 contradictions.

| Subject | Outcome |
|---|---|
| A replaced node's stale pages, and a standby's missed rows | The system was fixed: the [read lease](../read-lease.md) and recovery conflicts. |
| A read at the commit LSN, against later writes and reclaimed history | Both are true. A later write is a new version, and a live built relation stays readable at its commit LSN. |
| No eviction fails, against a stopped node and an interrupt | `guarantees.md` names both. A stopped node has aborted the build, and the host requests the interrupt. |
| Pages stay local, against extents and overlapped mode | Both are true of the default mode: evictions write only local files, and the publish uploads. Overlapped mode is optional. |
| No outcome stays unknown, against `build_outcome_limit` | The promise names the limit. Without one, a database's state would grow forever. |
| The permitted degradations, against builds that abort for space | No fix is possible for a disk that is too small. `guarantees.md` says that the build aborts. |
| Any number of kills, against a dead node plus a crash or a lost witness | [No safe fix exists](dead-node-and-crash.md). The fault model's row points to the exception. |
| A zone's loss stops nothing and no zone has two copies, against a move within a zone | The fault model and R11 name the move. The stall is a known issue. |
| A full store serves drops, against drops that wait | The system was [fixed](full-store-blocks-drops.md). |
| Calls continue after an outage, against `writer_timeout` | `embedding.md` and `cli.md` name the timeout. |
| A cancelled commit warns, or ends the connection | They are consecutive waits, and `postgres.md` says which comes first. |
| A slow follower delays no commit, against catch-up | The row links to the throttle, which bounds the leader's log. |
| Three members found a cluster, or all | One rule now applies with and without zones. |
| An outdated directory is refused, against those that start | The refusal is a primary's, and links to the table of cases. |
| Provisional relations are invisible, against `ProvisionalAt` | Only a reader's or the database's own certificate can use it, and `protocol.md` names it. |
| Stable commands and fields | The wrong command name and the retention of `--lsn` were corrected. |
| No code for old programs, against the former names of five `bulk` keys | They stay: the last release documents them, and existing configuration files have them. |
| The latency bound at 40 machines, and 150 GB | They are targets, and the README reports both as missed. |
| Invariants that the first plan lists as not built | They are built. |
| The changelog added and removed `run.control_each_cycle` and a failure rule | The outdated entries were deleted. |
