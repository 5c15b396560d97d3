# What the fixes since d935cb3 cost

`workloads/measure-targets rate overlapped calls failure fence` ran alternately on d935cb3 and 6de83dd, three times each, on an otherwise idle 32-core VM.
[benchmarks.md](../docs/benchmarks.md#one-machine) has each value.

- The publish rates, the staged calls and the stalls at a node's failure are inside the release's range or overlap it.
- A persistence cache hit takes about 12 ns longer, and the fence's p99 hold about 0.05 ms. Neither was profiled; each checked call now reads the clock for the read lease.
- The whole script takes 181 s instead of 160 s (medians), with 12% more CPU time. That includes its cluster starts and verifications, and was not broken down.

An earlier VM published vector pages at 860 to 920 MB/s with the release's code. This one gives 546 to 573 MB/s for that code, so the lower figure is the machine's.

## PostgreSQL

`postgres/run-bench --configurations staged --repeats 1 --indexes btree --operations commits,load,scans --places 3000000` ran in the same way, with the store
on that machine. Every range overlaps the release's. Index-only scans, standbys, restores and unlogged relations were not measured.

| Measure | d935cb3 | 0039ce9 |
|---|---|---|
| Rebuild of a 177 MB B-tree under load, s | 3.53, 2.55, 2.72 | 2.51, 2.58, 2.88 |
| Commit with 1 client, p50, ms | 1.20, 0.96, 1.00 | 1.01, 1.01, 1.10 |
| Commit with 64 clients, p50, ms | 2.47, 2.08, 2.12 | 2.40, 2.24, 2.58 |
| The same, p99 | 4.14, 3.11, 3.43 | 4.22, 3.40, 4.62 |
| `COPY` of 379 MB, s | 3.70, 2.59, 2.32 | 2.85, 2.34, 2.53 |
| Sequential scan of it, s | 0.20, 0.19, 0.21 | 0.21, 0.21, 0.20 |
