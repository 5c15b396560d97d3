# Redo crashed on a dropped BRIN index without full-page images

**Found by** the differential test, once, on its reference server. A review by a model found the cause, and the new test reproduced it on both servers.

**Symptom.** With `full_page_writes = off`, a local BRIN index got a summary after a checkpoint, and was dropped. After a crash, the startup process ended with a segmentation fault.

**Cause.** The drop has emptied the file, so redo finds no page. `brin_xlog_insert_update` still asked for the block number of the invalid buffer. The code is
PostgreSQL's. An index in the store was safe, because redo skips the records of a relation that is gone.

**Fix.** Patch 0123 takes the block number from the record.

**Test.** `redo_without_full_pages_passes_the_insertion_into_a_dropped_brin_index`. The reference server again runs with the schedule's `full_page_writes`.

**Cost.** None.
