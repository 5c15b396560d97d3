# An older visibility map returned deleted rows, and an older relation map ruined the base copy

**Found by** an independent test by a model, from the limits of the [check of local pages](older-page-enters-wal.md).

One row of a local table with 2,000 was deleted, and the table's visibility map was replaced by its version from before that. An index-only scan then counted 2,000 rows.
A renewal copied that file, so a restore gave the same wrong count, although the store had had the correct map.

A renewal also copied an older `pg_filenode.map`. After `VACUUM FULL pg_proc`, it named files that no longer existed, and the restored database failed with `could not open file "base/5/2691"`.

## Decision

Each write of a visibility map's page records its complement as a mask, and each read and each renewal clears the bits of that mask (W15).
A renewal takes a relation map from the WAL, whose records have the whole file, or else from the previous copy.

| Option for the visibility map | Verdict |
|---|---|
| The recorded LSN | Clearing a bit does not change it. |
| Raise the page's LSN at each write | The server decides from that LSN whether the next record needs an image, and redo whether to skip a record. |
| A count of the set bits | It rises and falls, so it bounds nothing. |
| A hash, and a page of zeros on a mismatch | Power loss causes a mismatch on a healthy server. The bits that it then loses stay set on the standbys. A row lock logs the clearing of an all-frozen bit only if the primary has that bit, so a standby would keep a wrong one. |
| Derive the map from the previous copy and the WAL in a renewal | It needs the flags of each type of heap record, and does not help the running server. |
| A mask of the cleared bits | Chosen. If power loss keeps only the page or only the mask, the lost bits were set after the checkpoint, and redo sets them again from an image. |

Two cases needed their own step:

- Power loss can keep a mask without its page. Redo then finds the bit cleared and writes nothing, so the file would be correct only together with the mask, which a single-user session discards. A read during recovery therefore writes the repaired page.
- A truncation leaves masks that clear every bit, because a new page of the table does not clear its bit.

## Limits

- A running server and the replication slots needed [their own rule](older-relation-map-enters-wal.md).
- The cost was not measured. A read or write of a visibility map's page opens one more file, and a checkpoint syncs that file with its map.

**Tests.** `restores::outdated_visibility_maps`, `older_relation_map_does_not_enter_the_base_copy`, and the unit tests in `visibility_masks.rs` and `renewal/changes.rs`.
