# A page of an older file entered the WAL

**Found by** an independent test by a model, from the limits of the [verified renewal](base-copy-trusted-local-files.md).

One file of a local table was replaced by an older version, and a session changed one of its pages before a renewal had seen that. The server logged the older page as a full-page image.
A restore and each standby then lacked the commits that the page lacked, although the store had them. Stock PostgreSQL passes such a page to its standbys and its archive in the same way.
A shorter file did the same damage without any read, because the next extension logged a new page with the number of a lost one.

## Decision

The extension wraps `md`, records the LSN of each written page in a file per relation, and checks each read and each length (W13).

| Option | Verdict |
|---|---|
| Data checksums | The older page has a valid one. |
| A stamp for each file | The stamp must be inside the file to move with it, and no page has room. It also misses a single lost write. |
| Compare the LSN in each image with the page's previous record, in the renewal | The image is in the WAL by then, and redo applies it. It could only report the loss. |
| The LSNs in shared memory, derived from the base copy and the WAL at each start | The memory must be sized for relations that do not exist yet, and each start would read the whole base copy. |
| A hash of each page | It would cover the visibility map too. But hint bits change a page without a record, so after power loss no redo makes the hash and the page agree again. |
| An LSN for each block, in a file beside the relation's | Whoever replaces a database's directory replaces both. `pg_checksums` also fails on unknown files there. |
| An LSN for each block, in a file in `pagestage/` | Chosen. The kernel pages it. An LSN is a lower bound, so a lost or refused write of it causes no false alarm. |
| Repair the page from the base copy and the WAL | It needs redo of one page outside the startup process, and would hide a disk that loses writes. |

The files are opened for each access. A cached descriptor would need a budget, and an invalidation when another process removes the file.

## False alarms that the design avoids

| Case | Rule |
|---|---|
| Power loss keeps an LSN without its page | During recovery, an LSN counts only once redo has reached it. Local relations always have full-page images, so redo writes that page again. |
| The LSNs are from before a truncation or drop that the files have, as with a snapshot of one disk | Redo gets a page of zeros instead of an error, and skips the record. The buffer is evicted at the end of redo, so a session reads and checks the page again. |
| A page's LSN falls: redo restores an earlier image, or a B-tree initializes a free page and then fails | A write sets the LSN instead of only raising it. It lowers it first. |
| `pg_prewarm` or a copy of a relation reads a file during a write | The read takes the lower of the LSNs before and after it. |
| A crash resets an unlogged relation without the storage manager | `md` does not know a relation's persistence. A mismatch is ignored if the relation has an init fork. |
| A hash index writes a page before it flushes that page's record | That extension is not recorded. |
| A database's files are copied or removed as a directory | A hook removes that database's LSNs. |
| Changes without the extension | The start that stores an unverified base copy also rebuilds the LSNs. |

The first design failed redo at once. That would have refused a data directory from a snapshot beside a current tablespace disk, which W9 accepts.
It also overlooked that redo extends a short file with valid buffers of zeros, which no read checks. Redo now extends such a file on the disk first.
The next version relied on PostgreSQL's check of invalid pages at the end of redo. Only a standby has that check, so a primary kept the page of zeros, and the test's table looked empty.

## Cost

`pg_prewarm` in `read` mode read 100,000 blocks from the kernel's cache, one per call, alternately of a local table and of a temporary one, which is not checked.
Five runs of each, on a 32-core machine at a load average of about 90, took 7.3 to 7.5 µs and 2.1 to 2.3 µs of CPU time per block. A check thus costs about 5 µs per call, and a sequential scan reads 16 blocks per call.
A write opens the file twice, and a length costs one `stat`; neither was measured. A cache of descriptors would save most of that.

## Limits

Clearing a bit of a visibility map leaves its page's LSN unchanged, so that fork has [its own rule](older-visibility-map.md).
[Recovery](../../docs/internals/recovery.md#outdated-local-pages) lists the other limits. The LSNs that a start has taken from the files are not synced, so power loss within the kernel's write-back delay can lose them.

**Tests.** `restores::outdated_files`, and the two tests that renew the base copy under load, which fail on a false alarm.
