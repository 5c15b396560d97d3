# Keeping the cache warm through a rebuild

## Problem

With a table of five times the page cache, a rebuild lowered the hit rate of the hot set to between 7 and 57%. The adoption took up to the whole cache for the first
segments of the new index, and protected them. After a build on a builder, the primary had no page of the index.

## Which pages of the new index

| Option | Result |
|---|---|
| The key ranges of the predecessor's hot leaves | An earlier prototype: 95% for a compact region of a GiST index, 77% for thin strips. It needs code for each operator class. |
| Descend the new tree with sampled keys | Estimated at 250 us for each hot leaf, against 10 us to read a leaf. Better only below a hot share of 4%. |
| Replay sampled queries | Exact, but it needs a hook in every index scan, and covers only the queries during the build. Not tried. |
| Keep the staged files for a while after the switch | Exact, but it holds the staging space that the next build needs, and does nothing for a builder. Not tried. |
| **The rows of the predecessor's cached leaves** | Chosen. It needs only the position of the row identifier in each page format, and costs one more read of the new index. |

A row counts four times if its table page is protected. A query reads a whole leaf but fetches only the matching rows, so this locates a region that is thinner than a leaf.
The gain of that factor by itself was not measured.

The selected pages are copied from the retained files, not adopted. A partial adoption would punch a hole for each gap, and the builder's case needs the copy anyway.

Queries use the predecessor until the switch, so both indexes are cached for a while. Without the raised limit (L8), the new pages would evict others just before the old ones leave.

## Results

`page_cache::rebuilds` has a table of 5,334 pages and a full cache of 768. The old index has other page boundaries, and an eleventh of its rows are deleted.
Before the rebuild, at least 98% of the reads hit. The table's scan read each uncached page once.

| Hot set | Hit rate of the first queries after `REINDEX CONCURRENTLY` |
|---|---|
| B-tree, one range | 1.00; the same with a blocking `REINDEX` and with a builder |
| B-tree, skewed keys | 0.98 |
| B-tree, 200 scattered keys | 0.948 to 0.966 in 16 runs |
| GiST, one region, index-only scans | 0.99 |
| GiST, four thin strips | 0.84 to 0.85 |
| SP-GiST, one region, index-only scans | 0.80 to 0.86 |

These are counts of pages. The time of the first queries, and that of the further read, were not measured.

One run of each further access method, with a cache of 1,024 pages, gave 0.99 for hash and 1.00 for GIN, which both nearly fitted. It gave 0.33 for four repeated searches of an HNSW index
of 4,103 pages. Each build makes another graph, so the same search visits other rows. An IVFFlat build likewise chooses other lists.

One old leaf's rows lie in several new leaves, and the space suffices for one. SP-GiST also mixes distant subtrees in one page, differently in each build.
A larger share, taken from unprotected pages, would close the gap. It was left out, so that a rebuild takes no space from other relations.
The last two cases did evict up to 265 pages. The likely cause is that the scattered pages of both indexes crowd the table of chunks, which a handover does not enlarge.

## The miss history

A full cache admits a page at its second miss. Two pages with one entry replaced each other's fingerprint in every pass, and never entered.
An entry now has its time, counted in misses, and is not replaced while it is recent. The first version let an entry count for as many misses as the table has entries, which is
the limit rounded down to a power of two. A cyclic working set between that and the cache's size then never entered at all. The window is now the limit itself.

## Files

A table of 2 TB had 2,048 cache files, and a backend keeps 200 open. Larger staged segments would have coarsened the striping over staging drives. An adoption reaches only as far into a
fork as the cache is large, so the files beyond that are 64 segments long.
