# Three gaps in the record of mount points

**Found by** an independent test by a model, in the fix that records each mount's identity. All three are open, and no fix was tried.

| Scenario | Effect | Cause | Proposed fix |
|---|---|---|---|
| `linked-directory-hides-missing-disk` | A promoted standby had 1,000 of 2,000 rows | A link's target is recorded only if it is a mount point itself, and a refresh now unpacks through the link | Record the identity of each link's target |
| `new-tmpfs-refuses-start` | Each start after a reboot is refused | `pg_subtrans` is scanned, although the server rebuilds it | Omit it, like `pg_wal` |
| `unused-disk-stops-standby-at-new-tablespace` | The standby stops, and its restart is refused | A start without the unused disk deletes the entry that shows the mount as the server's own | Keep the entry, without refusing a start for it |
