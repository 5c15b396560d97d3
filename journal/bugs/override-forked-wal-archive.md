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

The store cannot tell a lossy override from a harmless one, and refusing after every override would cost each server a new base backup. So the store
records the timeline's owner: its writer identity, and the last history in which it ran. The owner has all WAL that it has passed on, and continues. Once it
has done so, the override no longer counts against its successors. A running primary checks the history every 2 s for that.

The new timeline's history file names a switch at position 0/1. With the true position, the recovery of an earlier backup would follow the old timeline
into the lost commits, find no link to the new one, and end without an error.

**Limits.** The owner also continues if the override has lost the whole run of its successor, or if its own directory is an older snapshot. The store then has no
trace of the other WAL. The first differing segment has the name of an archived one, so an archive that refuses to overwrite a file reports it.
A standby's own WAL senders and `archive_mode = always` are not checked.

**Tests.** `restore_after_an_override_passes_on_wal_only_on_a_new_timeline` and `primary_that_has_the_lost_wal_continues_the_archive_and_so_does_its_successor`.
