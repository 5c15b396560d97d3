# An older relation map entered the WAL

**Found by** a model's reading of `relmapper.c`, from the limits of the [check of visibility maps](older-visibility-map.md).

A rewrite of a mapped catalog reads `pg_filenode.map`, changes its own entries, and logs the whole file. If an older copy had replaced that file, the record named removed files for the other catalogs.
Every restore and standby then had that map. A start did not notice the older file, nor an older state file of a replication slot.

## Decision

The server replaces both kinds of file as a whole, and each has a checksum. The extension records that checksum around each replacement, and compares it at each read (W17).

| Option | Verdict |
|---|---|
| Save the checksums at each checkpoint, without a hook | It misses a file that is replaced while the server runs, and a crash can leave any later version. |
| Check that each mapped file exists | The server keeps a removed file until the next checkpoint, and a partial restore can bring it back too. It does not apply to slots. |
| Refuse only the versions that were replaced | A slot has an unbounded number of them, and redo writes earlier maps again. |
| Remove the record before a replacement | A crash would leave the file unchecked, and the new record would need space on a full disk. |
| Record both checksums during a replacement, in place | Chosen. It costs two more syncs for each write of such a file, beside the three that a slot's write has. |

Three details matter:

- The server raises the error, at the level of its own errors for that file. It reads the map directly into the session's copy, so that session must end.
- The startup process reads maps before redo, which can still repair them. It therefore checks them afterwards, and before redo only after a clean shutdown.
- `STRATEGY file_copy` and `SET TABLESPACE` copy the map without reading it. Both now read it first.

## Limits

- A map without a record, as in a new copy of a database, gets one at its first read or at the next start of a primary.
- [A later fix](older-origin-progress.md) covers a dropped slot that returns.
- The cost was not measured.

**Tests.** `restores::replaced_files`.
