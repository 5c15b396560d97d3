# A cancel inside a B-tree split could make recovery impossible

Found by an independent test by a model.

**Symptom.** A timeout ended the read of the right sibling, after the split had filled its new page without WAL. `VACUUM` then
reported corruption and logged changes to that page. With `full_page_writes = off`, every later recovery failed.

**Cause.** A cancel can end any read from the store, also under buffer locks. `_bt_split` allows no error at that point.

**Fix.** Patch 80 locks the sibling before it allocates the new page, and `_bt_newlevel` the metapage. Zeroing the page after an
error was rejected: a recycled page would lose its LSN, and redo would apply its earlier records to zeros. GiST and SP-GiST
initialize several pages between reads, so those keep their LSN; that part is from reading, and has no test. GIN, BRIN, hash
and bloom change existing pages only after their last read.

**Test.** `crash_recovers_a_cancelled_split`.

**Cost.** A split holds the sibling's lock while it allocates a page. Not measured.
