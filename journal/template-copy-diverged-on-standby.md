# A standby's copy of a template database differed from the store's

**Found by** an independent test by a model. A standby replayed `CREATE DATABASE ... TEMPLATE` and was promoted. Later, a BRIN scan of the copy missed rows, and an index-only scan returned deleted ones.

**Cause.** The copy logged every page without the bytes between `pd_lower` and `pd_upper`. A visibility map and a BRIN range map have their content there, so the standby's buffers had zeros
where the store had the primary's content. The promoted server saw nothing to update in these maps, and later read the store's outdated pages.

**Fix.** Patch 0282: the page image omits those bytes only if they are all zero.

**Test.** `standby_has_the_visibility_map_of_a_copied_database`.

**Cost.** `CREATE DATABASE` logs a whole page where the free space is not zeroed. Not measured.
