# What the fixes since d935cb3 cost

`workloads/measure-targets rate overlapped calls failure fence` ran alternately on d935cb3 and 6de83dd, three times each, on an otherwise idle 32-core VM.
[benchmarks.md](../docs/benchmarks.md#one-machine) has each value.

- The publish rates, the staged calls and the stalls at a node's failure are inside the release's range or overlap it.
- A persistence cache hit takes about 12 ns longer, and the fence's p99 hold about 0.05 ms. Neither was profiled; each checked call now reads the clock for the read lease.
- The whole script takes 181 s instead of 160 s (medians), with 12% more CPU time. That includes its cluster starts and verifications, and was not broken down.

An earlier VM published vector pages at 860 to 920 MB/s with the release's code. This one gives 546 to 573 MB/s for that code, so the lower figure is the machine's.
