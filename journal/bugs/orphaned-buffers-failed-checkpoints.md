# The buffers of an orphaned file failed every checkpoint

**Found by** the differential test, in schedule 300506. After a promotion, each checkpoint failed with `could not open file`, until a restart.

**Cause.** A crash left a file in a local tablespace. The operator removed it, dropped the tablespace and reused its location. A restarted standby replayed that
again, and removed the old link before it discarded the file's buffers. The server skips a fork whose file does not exist, so they stayed dirty.

**Fix.** Redo discards the buffers while the link still exists.

**Test.** `repeated_redo_of_a_tablespace_drop_discards_the_buffers_of_orphaned_files`.

**Cost.** One more scan of the shared buffers in such a redo.
