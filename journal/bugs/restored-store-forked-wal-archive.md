# A restore from older store disks mixed two histories in an archive

**Symptom.** All disks of the store return to backups, which needs no override. The primary is refused, because the store lacks its last checkpoint, so the operator restores it.
The restored server wrote other WAL at positions that the archive had, and archived it.

In this experiment, the lost history has three commits and the new one six, each in its own segment. An unpatched server then recovers an earlier base backup from the archive.
For stock PostgreSQL 17.12, a copy of the data directory stands for a disk snapshot.

| Server | Archive | The archiver | The recovered server |
|---|---|---|---|
| Stock | The guide's command, which refuses another file of the same name | Stops at the first new segment | The three lost commits |
| pagestage, before | The same | The same | The same |
| Stock | Barman's `incoming` directory | Succeeds, and `barman check` reports no archiver error | **The three lost commits and the last three new ones** |
| pagestage, before | The same | Succeeds | Replays into the new history, and fails with `could not access status of transaction`, only because the restore has skipped transaction IDs |
| pagestage, after | Either | Fails at once, and names the remedy | The three lost commits |

The records link up because both histories have switched their segments at the same offsets, as an idle server with `archive_timeout` can too.
The archive is mixed as in stock PostgreSQL, but it takes less to get there. Stock PostgreSQL's restores and promotions start a timeline, and only a snapshot does not. Here the ordinary restore leads to the fork.

**Cause.** [The rule for overrides](override-forked-wal-archive.md) needs a new history, and the store cannot tell older disks from a restart.

## Decision

Every loss without an override needs a restart of a majority of the voters. The primary therefore keeps the voters' incarnations in the page of the timeline's owner, and updates them within a second of a change.
Another data directory continues that timeline only if more than half of those voters still run, or if an operator confirms it (W11). A standby applies the same test before the first WAL of each run.

| Option | Verdict |
|---|---|
| Start a timeline at each restore and promotion | It does not fit [the design](override-forked-wal-archive.md), and the lost history can have used the next timeline too. |
| Treat a restart's gap in the LSNs as an override | One restarted voter causes that gap, so an ordinary failover would stop the archive. |
| Refuse only if all incarnations have changed | It misses two older disks beside a lagging voter that has kept running. |
| Read the archive | It needs a `restore_command`, and does not cover a stream. |
| Refuse the owner's directory too | Each power loss of a whole site would stop every archive until an operator acts. |
| Refuse only another directory | Chosen. |

The owner's identity changes with a reboot, and with a start that fetches WAL. Both follow a power loss, so the rule compares only the identity's origin, and also that from before the start.

A review found that the leader listed a voter's last known incarnation although another node had reported its restart, which a partition between the two could prolong. Such a voter now counts as restarted
(`a_replaced_process_is_not_listed_as_running`).

**Cost.** One more request a second from each primary, and one page for each restart of a voter. A failover stops the archive until an operator confirms it, if the store has restarted and the previous primary has not reached it since.
Patroni starts every member as a standby, so each stop of the whole cluster has that cost there.

At first, a primary without an archive did not log its refusal, although the error of its standbys refers to its log. `primary_without_an_archive_logs_how_to_confirm_its_timeline` tests that.

**What remains.** The owner's directory can lack archived WAL. It may be a snapshot of the same age as the store's disks, which is the hazard of stock PostgreSQL. Or the disks may be from before a failover, and the operator starts the former primary.

**Tests.** In `archives::forks`: `restore_from_older_store_disks_passes_on_no_wal`, `failover_after_a_restart_of_the_store_*`, `restart_of_the_store_stops_no_archive_*`,
and `known_issue_former_primary_forks_the_archive_after_a_restore_of_all_disks`. `timeline_owner.rs` has tables of the decisions.
