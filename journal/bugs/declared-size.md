# Builds within their declared size ran out of space, or exceeded the quota

**Found by** an independent test by a model, in four ways.

| Symptom | Cause | Fix |
|---|---|---|
| One of two drives filled completely | Admission assumed even striping, but the generation selects the first drive | Grants and reservations are counted per file system, for the worst division of the size into forks. `begin_build` skips generations until one fits. |
| The page cache took the declared space | Its limit fell up to 100 ms later, and rose again between a grant and its allocation | `begin_build` lowers the limit, which also excludes unallocated grants |
| Small relations took the page table nodes | `begin_build` reserved none | It reserves them. A pool for four trees per relation was rejected: it raised the default region to 1.7 GB. |
| Four forks occupied 200 MiB of a quota of 160 MiB | A grant skipped the checks if other forks held its reservation as surplus | Every grant is checked, and takes that surplus back if necessary |

**Tests.** The last three of `tests/api/staging.rs`, `limit_leaves_half_of_the_free_space_and_what_builds_have_declared` and
`page_cache_leaves_the_space_of_a_grant_that_is_not_allocated_yet`.

**Cost.** With several file systems, a build reserves up to four segments more than its share on each. Taking a surplus back holds the
build's fence exclusive, like a truncation. The default region grows by 2 MB.

**Remaining.** Where `fallocate` reserves nothing, the cache counts granted blocks as free until they are written, and shrinks as that happens. That breaks no
promise: on those file systems the manual excludes a reservation against other users of the disk, and a build that finds it full aborts with `StagingFull`.
