# A standby's copy of a template database differed from the store's

**Found by** an independent test by a model. A standby replayed `CREATE DATABASE ... TEMPLATE` and was promoted. Later, a BRIN scan of the copy missed rows, and an index-only scan returned deleted ones.

**Cause.** The copy logged every page without the bytes between `pd_lower` and `pd_upper`. A visibility map and a BRIN range map have their content there, so the standby's buffers had zeros
where the store had the primary's content. The promoted server saw nothing to update in these maps, and later read the store's outdated pages.

**Fix.** Patch 0282: the page image omits those bytes only if they are all zero.

**Test.** `standby_has_the_visibility_map_of_a_copied_database`.

**Cost.** `CREATE DATABASE` logs a whole page where the free space is not zeroed. Not measured.

**Repair.** The upgrade asks for a dump and restore of a damaged copy. An independent test by a model showed that `VACUUM (DISABLE_PAGE_SKIPPING)` is not enough.
It fails if an earlier `VACUUM` has advanced `relfrozenxid` past a skipped row, and it leaves the bit of a pinned page set.

**Other page images.** A model read the callers of `log_newpage*` and `smgr_bulk_write`, and the standard images of BRIN, hash, GIN and generic WAL, and found no second case. It also compared a primary's
pages with a standby's after builds, insertions, deletions, `VACUUM`, tablespace moves and a rewrite, with B-tree, hash, GIN, GiST, SP-GiST, BRIN, bloom, HNSW and IVFFlat indexes. The visibility maps and the
main forks of BRIN, bloom, HNSW and IVFFlat were equal after the page header. Other pages differed in their free space; so did free space maps, SP-GiST's unlogged cache of pages and its empty pages, and GIN pages after a cleanup of the pending list.
