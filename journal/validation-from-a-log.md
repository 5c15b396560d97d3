# Validating a concurrent build from a log

## The problem

After a concurrent build, PostgreSQL scans the new index, sorts its TIDs and scans the table again, to find the few rows that were written meanwhile.
On 40 machines that was [31 s of a 91 s rebuild](where-the-night-goes.md), and most of the tail. With a table larger than the page cache, the second scan reads the table from the store again.
Each missing row is then inserted into a published index, so it writes WAL and can wait for a round trip.

[The design](../docs/internals/design.md#validation-of-a-concurrent-build) has the invariants V1 to V6 and the proof.

## Finding the missing rows

| Option | Verdict |
|---|---|
| A bitmap of changed blocks | It saves the table scan, but still needs the index scan to tell which rows of a block are missing. |
| Page LSNs, or the visibility map | The first needs the table's pages, and the second a recent `VACUUM`. |
| Log where a writer skips an index that is not ready | A C prototype did this in `ExecInsertIndexTuples`, `toast_save_datum` and `CatalogIndexInsert`, and cut the validation of a 20-million-row B-tree from 6.5 s to 0.1 s. An extension that maintains indexes with its own loop would lose rows silently. |
| Log in the heap only | No caller can bypass it, but it is not exact. A statement decides which indexes to maintain when it opens them, and its relation cache can learn of the ready flag before the next row. The heap cannot tell whether the row will get an entry. |
| **Log in the heap and in `index_insert`** | Chosen. The missing rows are the difference of two facts, and neither depends on the executor. It costs a second record per row between the ready flag and the validation. The subtraction needs a sort, which also puts the table's pages in order. |

The sort is PostgreSQL's, on 64-bit keys, so `maintenance_work_mem` bounds its memory. One log serves all indexes of a table that one statement builds.

## Knowing the build's snapshot

Access methods take their own snapshot. The prototype forced the build's transaction to `REPEATABLE READ`, so that they would all get the same one, and trusted that.
A hook in the heap's build scan now reports the snapshot that the scan really uses. The isolation level stays the user's, and a build that scans twice or not at all falls back.
IVFFlat samples with scans of single blocks, which the hook ignores.

## The log's storage

The last 1,024 records are in shared memory under one lock per table. The writer that fills them writes them to a file.
Buffers per backend would need no lock, but each would have to be flushed before its commit or prepare becomes visible, and a row can be inserted after the last commit callback.

The file is not synced, so the kernel can drop a block after a failed write-back and tell nobody. That would omit rows silently, so each block has a checksum that covers its log and position.

A first version kept a reference count of the log on the stack while it read. A `FATAL` error runs no destructors, so a terminated build would have kept one of the 64 logs until the next restart.

## Unique indexes

An early round sees duplicate keys sooner than stock validation, and some are gone by then. Failing at once would turn a successful statement into an error, and waiting for the other row's transaction would hold the staged build.
Early rounds therefore use the check of a deferred constraint, which neither waits nor fails, and the validation repeats it for the rows that conflicted.

The first plan kept those rows in the log. That is wrong: if the log is then lost, the fallback's scans find both rows in the index, check nothing, and a unique index with a duplicate becomes valid. They are kept in the builder's memory instead.

The repeated check [failed for a row that was deleted meanwhile](bugs/unique-build-failed-to-re-find-tuple.md), until the patch allowed for that.

## Checking against stock validation

Running stock validation afterwards finds omissions, but its count includes rows that the index does not store, such as nulls in a hash or HNSW index. `verify` therefore scans the index once more, and counts only rows that have appeared.
Repeated TIDs in an index scan do not prove duplicates, because a scan can see an entry twice during a page split, and GIN has several entries per row. `verify` instead scans before each round, and fails if the round would insert a row that is there.

The mode was first named `check`, which is a reserved word: `SET pagestage.validation = check` is a syntax error.

## Rows that change during the publish

Rounds before the publish leave the rows that commit during it. Each needs about one index page, which the cache lacks if the index is larger than the cache.

| Option | Verdict |
|---|---|
| Prefetch the index pages | Only the access method knows them, and none can say so without reading them. |
| Insert with parallel workers | It divides the wait by the number of workers, and no more. |
| Upload first, catch up, then seal | In overlapped mode, a change to more than one page in 64 uploads the extent again, so scattered insertions can double the upload. |
| Let the cache adopt all files for a while | Its index would need 0.9% of the staging quota in shared memory, and the shrinking afterwards would evict the hot set. |
| **Retain the staged files (S9)** | Chosen. It works for every access method, and reuses the page hashes of the build. |

The first plan told unchanged pages by the node's bound on their last-written LSN, as adoption does. All relations share its 65,536 buckets, so a busy server would soon have raised most of them.
A logged write now erases the page's hash instead.

The files stay until the validation, or until the session stages its next index. Otherwise `REINDEX TABLE` would need staging space for all its indexes at once.
That is why rounds also run directly after the publish: the earlier indexes of such a statement are validated without their files.

Table pages are prefetched in batches of `maintenance_io_concurrency`, which costs one round trip per batch.

## What each change gains

| Change | Measurement | Without | With |
|---|---|---|---|
| The log | Scans of the table per rebuild (`table_is_scanned_once`) | 2 | 1 |
| The log | Validation of a B-tree on 2 million rows, with a page cache of 28 MB, in one run each | 2.8 s | 0.02 s |
| Rounds before the publish | WAL for 60,000 rows that commit during the build (`early_rows_split_pages_without_wal`) | Not measured | Under 100 kB |
| Retained files | Reads that wait for the store, for 1,000 rows that commit during the publish, without a page cache (`rows_of_the_publish_cost_no_round_trip_each`) | 1,021 | 83 |

The two times are from a machine with a load average above 300 on 32 cores, so only their order of magnitude counts. The whole rebuilds of that run were dominated by waits for starved writers.
This command repeats it at full size, and `--setting pagestage.validation=scan` gives the other side:

```sh
postgres/run-bench --indexes btree,gist-sorted --configurations stock,staged \
    --places 20000000 --setting pagestage.page_cache_size=280MB
```

Not measured: whole rebuilds on a quiet machine, the cost of the log's lock to many writers, and the extra upload that rounds cause in overlapped mode.

## What the rebuild run found

No run has shown a wrong index. The longest so far compared 53 statements, and then stopped at a termination during the publish, which the extension reports as a cancel before it ends the session.
That wrong error code is older than the log.

Writers also deadlocked with the rebuild of a partitioned index, because PostgreSQL first locks all partitions in its own order. The run's writers now roll back in that case.

Together with the parallel GiST build, a loaded rebuild of 20 million points took 3.49 and 1.98 s, against the unpatched server's 47.8 and 46.2 s, of which its validation took 5.8 and 6.1 s.
[That entry](parallel-gist-builds.md#a-loaded-concurrent-rebuild) has the command and the phases.
