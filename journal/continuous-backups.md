# Continuous backups, and restores to any point in time

The store kept only the latest state. An incremental `pg_basebackup` of an idle 258 MB tablespace had 258 MB, and a WAL archive made each build copy its index to the WAL.
[The design](../docs/internals/backup.md) backs up the store database instead of the server. This entry records its choices.

## Where the log comes from

The first sketch had an agent that reads "the records in LSN order". The store has no such thing to read: the Raft log is compacted at each checkpoint, and its entries lack the extents of builds.

| Option | Why it lost or won |
|---|---|
| Keep the Raft log for the agent | A second kind of retention with its own limits, and a stopped agent would hold back the compaction of a log that all groups share. |
| Copy only the difference between two LSNs | Smallest, but a target inside a segment then needs older pages with newer WAL. Redo skips what precedes the last checkpoint and treats a missing relation as dropped, so that needed a new mode of recovery. |
| Derive the changes from the catalog | Chosen. The catalog has every version after the horizon, so the reader lease is the only retention. The model test of the replica checks the listing against every LSN. |

A listing scans the page index of each changed relation. It skips a leaf whose LSN field is too narrow to reach the requested range, so appended data costs little, and random updates cost a scan of the logged pages.

## The WAL page of each commit

Each commit writes the last WAL page again. The sketch proposed to keep only the last version in each segment, and to accept the harder recovery above.
Instead, a version that equals the next one up to its last nonzero byte is stored as that length. The rule knows nothing of PostgreSQL, and loses nothing.

## Where a restore ends

Stock recovery stops *before* the first commit after the target. `DROP DATABASE` removes its relations before its commit, so that rule restores a database without its tables for a target during the drop.
The restore therefore ends *after* the last commit before the target, which gives the same transactions. A test pauses the drop between the two.
Beside a running agent or other commits, such a target [still has the invalid database](bugs/backup-targets-gave-wrong-states.md), as the source had.

The agent decodes commit times, and not the restore, which would otherwise download a day of WAL to find its end. Each segment's name has its latest time, so a target costs a listing and one or two manifests.

## The LSNs in a restored WAL

The WAL names store LSNs, in checkpoints and publications, and a start refuses a store whose log ends before them. Rewriting those records changes their lengths. A flag "inherited WAL" in the control page
would have touched the start of primaries and of standbys. The restore instead makes the empty database skip to its source's LSN, which leaves both as they are.

A new timeline, as the sketch had it, needs archive recovery, which the extension refuses. The restore marks the timeline as forked instead (W11), and turns `archive_mode` off.

## Telling two databases apart

After a lost store, the natural step is to restore as the same number, and to restart the agent. The cluster identifier, the history and the generations can then all equal the old ones, and the agent would have reused ranges of the lost database.
PostgreSQL's run identifiers cover only 32 restarts, and no other host. The log therefore gets a random identifier at its first backup.

## Pruning beside agents

A grace period by the objects' times was rejected, because a paused agent outlasts any period. Pruning decides by LSN instead: it keeps everything from the oldest kept snapshot on.
That left one race, of two agents: one reuses a range, the other commits a snapshot without it, and pruning deletes it. Snapshots therefore take consecutive numbers with a conditional write, and the slower one loses.
Segments need no such write, because two overlapping segments are both true.

## What the tests found

- The paused agent of that test wrote its old head after the pruning, and `verify` reported a lost snapshot. A head before the first window is now no evidence.
- `object_store` repeats requests, but not the read of a listing's body. One truncated response failed a restore. A listing now continues after its last object.
- Ranges had a directory for each generation, and [SeaweedFS lost a part of their listing](bugs/restore-missed-listed-range.md).

## Measurements

[The benchmark](../docs/reference/benchmarks.md#continuous-backups) has the figures of later runs. These notes are on the first, at 23.7 GB.

- Sharing prefixes made 36.2 MB of page writes 25.7 MB in the repository, manifests included. The last version of each page alone had 24.9 MB, so keeping every LSN restorable cost 3%. The lossy design was therefore never built.
- The first snapshot raised the p99 latency from 6.8 to 46.6 ms. It read 2.3 GB of pages per second as background work, and synced 500 MB/s to the disk that the Raft logs use. Which of the two matters was not separated. A repository on another disk is the next experiment.
- The first attempt had 20 GB of tables and no covering indexes. It reached its limit of 400 s after the snapshot, which took 13.5 s for 4.3 GB, and after a lag of 3.2 s under traffic. The benchmark did not yet time its load.

## Limits

- A restore starts over after an interruption, and keeps the location of each page that has changed since its snapshot in memory.
- A snapshot copies a whole range of 4 MiB for one changed page. It also copies a range once more if the store has rewritten its cold pages after the range's last copy, while the relation was being written.
- The agent archives a build before any later record, so the lag grows for as long as that copy takes.
- An override begins a new history with a full snapshot, even if it has lost nothing.
- A killed agent can leave a temporary file, whose name has a `#`, in a directory repository. Pruning does not see it.
