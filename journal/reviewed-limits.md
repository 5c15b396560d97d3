# Limits that were checked against the promises

A model went through the limits that earlier reviews and audits had recorded. Two were run and then fixed:
[an older WAL disk](bugs/older-wal-disk.md) and [a shutdown without space](bugs/shutdown-without-space.md). The others were only read.

## No promise is broken

| Limit | Reason |
|---|---|
| An import from a pipe commits although the producer failed | A pipe carries no exit status, so no reader can tell a failure after whole pages from the end. A partial page and an empty input are refused. |
| `override-quarantine` on an older disk loses writes | The override is the operator's statement that no newer disk will return. A node cannot verify that. The stall that it ends has [no safe fix](bugs/dead-node-and-crash.md). |
| An unpatched `pg_rewind` is not refused | It runs none of this project's code. The patched one refuses. |
| Two servers archive different files under one name | [Fixed](bugs/unstored-wal.md): a segment is archived only when the store has all of it, and a successor continues the store's WAL. [Repeated files](bugs/archiving-after-restore.md) no longer stop the archiver. |
| A standby refuses a base copy whose new tablespace is in a directory that is in use | Without a mapping it would share another server's files, and any other location would be a guess. The primary and the store lose nothing. |
| A silent name server blocks store nodes, commands and the service's start | The bound on a slow name server is promised for the library's calls, which [never resolve](bugs/name-resolution.md). The others wait for the resolver's timeouts. |
| A slow extent holder is left only after 3 s | The read is slower, and correct. |
| Two `Layout`s over one region can overlap | The Rust API of `pagestage-shmem` is unsound in that use, and remains so. No program here does it, and `pagestage` does not export `Layout`. |
| `cluster status` omits the log device's sizes | It reports the node as full when either device is. |
| Only a built relation stays readable at its commit LSN | No other relation has a commit LSN. R5 now has the protocol's words. |
| A replaced writer's cache, or paced deletion, keeps pages of an aborted build | P2 promises that no local file remains after a restart, and a start deletes them. |
| A write to staging can fail on ZFS and Btrfs despite a reservation | A copy-on-write file system cannot reserve space for a rewrite. The build aborts, and no other relation is affected. |
