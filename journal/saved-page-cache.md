# Keeping the cache across a restart

## Problem

The hashes that make cached pages trustworthy are in shared memory, so every start emptied the cache. The first vector searches then took 3 to 4 times stock's time.

## What proves a page current

| Option (reasoned about) | Why not |
|---|---|
| The store's epoch and last LSN equal those of the shutdown | It never holds in PostgreSQL: the startup process takes an epoch and writes the control page before the service attaches. Equal numbers also do not tell two stores apart. |
| The host vouches for the epochs in between | Each host would need its own proof, in the most delicate part of its start. |
| `ListLastChanges` for each cached range | It needs no retained history, but a round trip for each relation and each 512 MB: 4,096 for a table of 2 TB. |
| **The log's identity, and `ListChanges` since the shutdown** | Chosen (L9). Two requests, which backups already rely on (R14, R15). |

The chosen proof does not depend on who wrote the index file or when. An older copy of the directory, or a file that a power loss brings back, is merely a snapshot with
more changes after it. So nothing is synced. A changed relation is discarded as a whole, because block-level invalidation would only help after another writer.

The snapshot records two LSNs, because other processes may still write: PostgreSQL's base copy does. Requiring a quiet log would have lost the cache at random.
A truncation erases its hashes after it is logged, so the restore also drops the pages beyond each fork's size.

The start renames the files to its own instance. Otherwise an older index file could be paired with newer cache files, whose further pages no count would include.

## Not done

A standby's cache is not kept, by a restart or by a promotion. Its keys are local generations, and its pages come from its own replay. They are logically
equal to the store's, but not byte for byte, and no record says which came from the overlay.
