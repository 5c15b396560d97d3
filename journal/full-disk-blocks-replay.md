# A node whose replay finds no space does not open its port

**Found by** an independent test by a model. Another program fills the data disks and the space of their released reserves, and the nodes are killed and started.
They refuse connections until space is freed, so a [full store](full-store-could-not-restart.md) serves neither reads nor drops, and `cluster status` does not name the disk.

**Cause.** From reading the code: a start writes the page images after the last checkpoint again, and does so before the node listens.
It also replaces the file `metadata` for each committed entry that the full node could not apply, even the empty entry of an election.

**Open.** No fix was written. Listening earlier would name the disk, but reads and drops also need the replayed entries. No data is lost, and the node continues by itself once it has space.

**Test.** The scenario `full-disk-blocks-replay`. It shows the stall only if the replay has something to write.
