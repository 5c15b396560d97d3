# A base copy missed the pages of a bulk write

**Found by** an independent test by a model. A backend was paused in `VACUUM FULL` of a local table while a checkpoint and a base copy completed. The restored server had 19,659 to 19,890 of 20,000 rows.

**Cause.** A bulk write logs up to 32 pages, and then writes them past the buffer pool. The record preceded the base copy's redo position, and the write followed the copy of the file.
The checkpoint waited for that write only in the store's tablespace.

**Fix.** Patch 290 makes it wait in every tablespace. The only other logged write of a relation's page past the buffer pool, the growth of a hash index, already did.

**Test.** The scenario `base-copy-misses-bulk-write` pauses the backend with gdb.

**Cost.** A backend that is paused between the record and the write delays checkpoints, as one that is paused in a commit does.
