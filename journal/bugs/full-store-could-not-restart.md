# A store whose disks were all full stayed quarantined after a restart

**Found by** an independent test by a model, in an unreleased fix. Another program had filled all three data disks and the space of their reserves. After a restart,
reads waited, and so did the drop that would have freed space.

**Cause.** A new process [waits until a peer has saved its start time](unsaved-start-time.md), and each save created a file.

**Fix.** The table is in two files that the first start allocates. Saves overwrite them alternately, so a torn write leaves the previous table. Admitting a process without
a saved start time was rejected, because the replaced machine could then return.

**Tests.** The scenario `full-store-cannot-restart`, and `repeated_torn_saves_leave_the_last_complete_table`.

**Cost.** 128 KiB per node, for at most about 5,000 node ids. The first start after an upgrade waits for that space. A full copy-on-write file system can refuse even an overwrite.
