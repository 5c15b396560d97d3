# The WAL and a base copy in the store

## Problem

The store held three copies of every page, but the WAL, the commit log and the shared catalogs were on one local disk.
After its loss no server could use the pages. Two mechanisms (a sequence number that paired the directory with the store,
and a copy of the WAL's flush position) only detected an outdated directory. The position was not even recorded when
the catalog was full.

## Options

None of the rejected ones was built or measured.

| Option | Why not |
|---|---|
| A WAL service beside the store | A second replicated log, and no order between it and the pages. Every page write would wait a round trip for its WAL. |
| A new record type for WAL bytes | Saves the rewrite of a partly filled page, but needs its own storage, snapshots, reclamation and read path in the store. |
| All files in the store, through the storage manager | The commit log, two-phase files and relation maps bypass `smgr`; that is several more server patches. |
| **Hidden relations** | Chosen. The order of the node's log gives W1 without waiting for the store: a page only waits until its WAL has *entered* that log. |

A commit rewrites its last WAL page. Compression removes the zero tail.

The shipper reads `pg_wal` after `write` and before `fsync`, so a commit waits for the longer of the two paths. The store can
therefore be ahead of the local WAL after power loss. A restore is the same case with no local WAL at all, so it has no code of its
own in the server: it is a crashed directory that fetches its WAL.

A base copy is due when the WAL since the last one exceeds the local files. Copying then at most doubles the bytes sent, and a restore
replays at most what it copies, plus one checkpoint cycle.

## Redo

The store is not a file system: it can be ahead of redo by many checkpoints, and builds write it without WAL. Three faults had that cause.
Redo of `XLOG_DBASE_DROP` dropped a database that had only moved. Redo of an earlier drop removed the index of a later database with the same
OID. Redo of a BRIN record met an empty, recreated relation and crashed. Fixing each record type would have left the class open. Redo now never
drops or recreates anything in the store, and a scan of the WAL before redo decides which records are about the relation that exists.

The first version still replayed full-page images from the base copy's checkpoint on. That moves pages in the store *back* for a moment. A
directory from an old snapshot could do so to before the base copy's checkpoint, crash, and be replaced by a restore that never replays those
changes. This was found by reasoning about standbys, not by a test. Redo now skips the store's relations up to the last checkpoint in the WAL, which
also removes most store reads from a restore.

## Wrong guesses

- That `full_page_writes = off` could stay as it is. A base copy reads local files while they are written, so they need full-page images.
- That a full store could simply block commits. A `DROP TABLE` must commit to free space, so its drops now follow its WAL in the log at once.
- That `syncfs` is the cheap way to make a restore durable. On a machine with other writers it took five minutes; the restore now syncs its own files.
