# Standbys on shared pages

## Problem

Other nodes could export raw pages, but not query them. Each of 40 servers would have loaded and indexed its own copy.

## Which version of a page to read

Only the last row was built.

| Option | Consequence |
|---|---|
| Read the latest page, and wait until replay has passed its LSN | No overlay, but a reader holds buffer locks while it waits for redo, which can need them. A page that the primary has not evicted is also stale. |
| Keep WAL records per page, and apply them on each read | Needs single-page redo for every access method, including those of extensions. |
| Let the store apply WAL | Moves PostgreSQL into the store. |
| **A fixed store LSN and an overlay of replayed pages** | Stock redo. The overlay holds one or two checkpoint cycles of changed pages. |

With full-page images, the first change of a page after a checkpoint carries the page, so redo does not read the store.

Overlay pages carry the replay position at their write, not the page's LSN. Clearing a visibility map bit and setting `PD_ALL_VISIBLE` change a page without
changing its LSN. Hint bits would then have let one scan of a table fill the overlay, so they do not dirty a page on a standby.

Reading the source for "the store has every change before the checkpoint" found one exception: a bulk write logs its pages and then writes them, and a whole
checkpoint can pass in between. A crash does not care, because the transaction has not committed. A standby would have read zeros. The write now delays the checkpoint.

## The end of the WAL

A stored WAL page is padded with zeros. "The last byte that is not zero" was enough for recovery, but a standby would not have replayed a commit record that ends in
zeros until more WAL arrived. Writes end after a record or a page, so walking the record lengths of the last page gives the exact end.

## Promotion

The store's WAL cannot fork, so a promotion ends like crash recovery and keeps the timeline. The other standbys need not learn of it.

| Option | Consequence |
|---|---|
| Reset, and recover as a restored primary | Ends all sessions, and replays a checkpoint cycle again. |
| Copy the overlay to the store first | The time grows with `max_wal_size`. |
| **Copy it afterwards** | Each access moves its own page first, and the first checkpoint waits. |

Two traps. Sessions of a promoted standby can write before the startup process exits, so the sweep of crashed transactions had to move ahead of that point; it would
have dropped their new tables. And that sweep found prepared transactions by their state files, which a promotion has not written.

## Indexes and old snapshots

A build omits rows that are dead on the primary, and logs no conflict. An older snapshot on a standby then misses rows through the new index. A recovery conflict at each
publication would hold up replay for every running query. The planner instead leaves out an index whose catalog rows the snapshot does not see.

## Warming

`pagestage.warm_new_indexes` is off by default: with 39 standbys it reads every index 39 times from the store, whether or not queries need it.

## Review

A review of the code found six faults. Tests reproduce them; the last is the scenario `power-loss-after-promotion`.

| Fault | Fix |
|---|---|
| A promotion fenced the primary although replay could not reach the end of the WAL, because of a recovery target or of a `max_connections` below the primary's. The standby then stopped, which left no server. | Both are checked before the fence. |
| After the primary had lowered `max_connections`, a new standby got the new configuration and the old control file, and could not start. | A start with a lower value renews the base copy. |
| A base copy can have the intent of a transaction whose page of the commit log it lacks. A standby looked the transaction up at the first checkpoint record, and stopped. | The standby does not look up an intent that its replay has not reached. |
| `DROP DATABASE` drops the store's relations before it logs its record. A checkpoint in between made the standby discard their buffers, and it spun forever on a cursor's pin. | An earlier record ends the database's sessions. |
| A promotion emptied each relation that was newer than the last checkpoint, and wrote it again from its buffers. Until its checkpoint, other nodes read zeros from a logged index. | Only a reused relation number is emptied. |
| A promoted server had not synced the WAL that it had received. After power loss it would have refetched the gap, and padded the store's last page with zeros over its own later WAL. | The promotion syncs `pg_wal`. |

## Measurements

VMs 2 to 3 ms apart; [the earlier benchmarks](earlier-benchmarks.md#standbys) have the last runs.

**Following.** A round is three requests: wait for an LSN, look up the WAL relation, read its pages. That is the roofline of this protocol, 7 ms, plus up to 10 ms until a
follower applies the record. The first lookup then reads five index levels and a table page, each in one or two round trips.

| Version | 3 GB index: commit to first lookup, median (maximum) | Cold lookups/s of 39 standbys | Primary's rebuild, with over without standbys |
|---|---|---|---|
| All requests to the leader; idle sessions | 116 ms (199) | 7,300 | 1.14 (pairs: 1.05, 0.93, 1.46) |
| Requests to a random follower; sessions that serve queries | 42 ms (125) | 12,700 | 1.07 (pairs: 0.81, 1.06, 1.13) |

The first column changes two things. The larger one is probably the sessions: an idle one had closed its store connections, and a new session's first lookup took 95 to 111 ms
against about 15 for later ones. The rebuild ratios do not differ beyond their noise. With the leader alone, that node used 80% of a core and the others 11 to 21%.

The read ratio was 133%, 106% and 88% in three rounds, at the same total. The baseline of each standby alone was still warming up, so only the last one counts.

**Promotion.** It first took 7.1, 7.6 and 18.6 s. The writer's service deleted the standby's page cache files before it admitted processes, and sparse files with scattered pages are slow to
delete. The reclaimer now does that. The next run took 31 s: the session that called `pg_promote` held a snapshot, and replay of the last WAL waited for it. Conflicts now cancel at once. Then 0.46 s.

**Found by the benchmark.** A planner that had listed an index failed with `could not open relation` when its concurrent drop was replayed meanwhile. Stock standbys have the same race, but here the
planner can wait for the store in between.

**Found by reading.** `nextval` logs if its page is older than the last redo position. After a promotion that position is the standby's restartpoint, but recovery skips the store's pages up to the former
primary's later checkpoint. A crash then repeated values. The test failed before the fix, but only once its sequence was really in the store: sequences ignore `default_tablespace`.
