# The differential test's HNSW minimum failed at random

**Symptom.** `postgres/run-tests --schedules 1 --seed 600100` failed in 5 of 9 runs: a scan returned at most 2 of 1,502 live rows, from about 1,733 entries. The check required 1% of the rows.

**Cause.** It is a fault of the test. A `VACUUM` removes the elements between old dead entries and new live ones, and pgvector's repair can leave the graph disconnected.
[A server without the extension](../differential-test.md#faults-of-the-test) did the same in 13 of 36 runs.

**Options.**

| Option | Outcome |
|---|---|
| Require the reference's recall | The first plan. pgvector draws each element's level at random, so the two servers have independent graphs. At the rates above, the subject would fail beside a good reference in about a third of the runs. The scan that failed was also a standby's, whose replay can be paused at a state that the reference has left. |
| Other coordinates or statements | That changes the workload, and only moves the fault to another seed. |
| Drop the minimum | An index that had lost all its new entries would pass. |
| Read the pages | Chosen. |

**Fix.** The check reads the index with `pageinspect`, and requires that an element leads to every live row, directly or through a HOT chain. That is exact, and holds for any graph.
The earlier check passed an index that had lost 99% of its rows. The minimum of 1% still applies, unless the pages show that `VACUUM` has removed an element. The scan must still return
no other row, no row twice, and at least one entry.

**Result.** The seed passed 9 of 9 runs. When the check ignores the index's last page, it fails.

**Limit.** In a graph with removed elements, lost links are no longer detected if all elements are present.
