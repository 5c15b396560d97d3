# A frozen page cache blocked logged writes

Found by an independent test by a model. After `fsfreeze` of the cache's file system, `write` did not return, and ignored the interrupt callback.

**Cause.** The caller wrote the cache file itself, and that wait cannot be interrupted.

**Fix.** The caller still runs the index's protocol, but queues the images for the service's thread. A late write needs no protocol, because a read checks the hash.
A read that finds a mismatch waits for a queued write and tries once more. After a wait of 1 s, all processes skip the writes until the thread continues.
Queueing the whole fill was rejected: a later write of one page would void its neighbors.

**Test.** `stalled_cache_disk_blocks_no_write_and_no_read`.

**Cost.** One more copy of each page, and one thread writes for all processes. A read directly after a write can wait for that thread.
Three runs on an overloaded machine gave medians of 50 µs per logged write without the cache, and 62 µs with it; they differed by more than that.

**Not covered.** A device that also stalls reads blocks the hits that the kernel has not cached.
