# A restore after an override could mix two histories in an archive

An override can lose WAL that has been archived. A restored server then wrote other WAL at the same positions of the same timeline. A command that
refuses existing files blocked the archiver. Barman sets such a duplicate aside and accepts the later segments, so a recovery would replay the lost
history and end where the records stop linking up. The manual only advised a new archive.

| Option | Verdict |
|---|---|
| Switch the timeline at the end of recovery, as stock PostgreSQL does | The best result, because earlier backups could follow it. Not built: restores, standbys and the WAL shipper all assume one timeline from the base copy on, and a crash between the first shipped record and the switch's checkpoint leaves WAL in the store that the directory cannot replay. |
| Skip far ahead in the WAL | An earlier backup would recover the lost history and end at the gap without an error. |
| Run the equivalent of `pg_resetwal` at the next clean start | It would end logical slots without being asked, also on servers that never archive. |
| Refuse the start | The database would be down after a disaster for the sake of its archive. |
| Run, but pass on no WAL of that timeline | Chosen. The archiver fails, so monitoring and `barman check` notice it. `pg_resetwal -l` gives a new timeline, and starts already handle that tool. |

The store cannot tell a lossy override from a harmless one. It records the timeline's owner: its writer identity, and the last history in which it was allowed to pass on WAL.

The new timeline's history file names a switch at position 0/1. With the true position, the recovery of an earlier backup would follow the old timeline
into the lost commits, find no link to the new one, and end without an error.

## The owner is no exception

The first fix let the owner continue, because it has all WAL that it has passed on. That still mixed two histories when the override had lost the whole run of a successor, or when the owner's directory was
an older snapshot. The store has no trace of the other WAL then. A standby's WAL senders and `archive_mode = always` were not checked at all.

| Option | Verdict |
|---|---|
| Exempt an owner that has run throughout | It can have been paused while its successor ran. |
| Read the archive, and compare its last segment | It needs a `restore_command`, and does not cover a stream. |
| Require a new timeline after every override | Most overrides lose nothing, and each would cost a restart, all replication slots and a base backup. |
| Refuse after every override, until the operator confirms the owner or starts a new timeline | Chosen. The operator has just run the override, and knows whether a failover preceded it. Only the recorded owner can be confirmed. |

A running writer continues into a new history without learning of it, so the service asks for the history every second. A resumed primary could archive a segment before that request.
An exporter therefore waits unless a check began after the store had its WAL, or within the last 3 s. That assumes that a failover, the loss of a majority of the disks and an override together take longer.
A request for each message of a WAL sender would be exact, and would add a round trip to each.

A standby stops its exports when it notices a new history, before it receives WAL of it. It continues once the store's owner has that history.

**Limits.** Store nodes that return to backups and elect a leader without an override start no history. [Another rule](restored-store-forked-wal-archive.md) covers that case.

**Tests.** `archives::forks`.
