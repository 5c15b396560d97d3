# Publish modes of earlier commits

Figures of earlier commits, by the first method for the foreground bound. Some commands and keys no longer exist.
[docs/reference/benchmarks.md](../docs/reference/benchmarks.md) has the current figures.

`workloads/one-node.toml` builds one 1 GiB spatial index on one compute node, while 64 query processes use
50,000 relations. [workloads.md](../docs/reference/workloads.md#method) defines the measurements and the foreground bound.

```sh
run_variant() { pagestage bench run workloads/one-node.toml --dir /var/tmp --json "$@"; }
run_variant --set mode=streamed > streamed.json
rate=$(jq '.load.requests_per_second | round' streamed.json)
run_variant --set foreground.rate=$rate --set mode=fenced > fenced.json
run_variant --set foreground.rate=$rate --set mode=streamed \
    --set compute.pacing.adaptive_rate=false --set store.bulk.adaptive_rate=false > unpaced.json
run_variant --set foreground.rate=$rate --set mode=logged > logged.json
pagestage bench compare fenced.json streamed.json --report docs/publish-modes.svg
```

## Hardware

Three VMs, each with 8 AMD EPYC cores, 32 GiB of memory and an ext4 virtual disk. Each ran its own local
cluster of one compute node and three store nodes, without TLS. The binary is a release build of commit
306e2b0. The calibrated load was 46,253 requests/s on VM A, 26,311 on B and 34,072 on C. An unreported run
came first, because a new VM is slow on memory that it has never used.
Processor speed can differ by a factor of 2 between such VMs. CPU steal time (`max_steal_fraction`) was under 0.4%
in every reported run.

## Results

![Foreground latency and publish rate over time, fenced beside streamed](publish-modes.svg)

The plot is from VM B, whose streamed run had the median worst p99 ratio.
The publish interval is shaded. The two time axes have different scales.

| Variant | VM | Publish rate, MB/s | Total build time, s | Worst p99 ratio (interval) | p99 ratio in `publish` | Control read p99, ms | Fence hold | Inside the bound |
|---|---|---|---|---|---|---|---|---|
| streamed | A | 141 | 28.9 | 1.33 (`write`) | 1.05 | 2.9 | 0.06 ms | yes |
| streamed | B | 81 | 61.4 | 1.24 (`write`) | 1.18 | 5.4 | 3.6 ms | yes |
| streamed | C | 92 | 31.1 | 1.02 (`write`) | 0.93 | 2.9 | 0.20 ms | yes |
| unpaced | A | 407 | 19.9 | 6.92 (`write`) | 6.48 | 6.2 | 0.28 ms | no |
| unpaced | B | 392 | 21.5 | 9.06 (`write`) | 4.36 | 4.0 | 0.11 ms | no |
| unpaced | C | 467 | 16.3 | 13.18 (`write`) | 9.21 | 2.1 | 0.15 ms | no |
| fenced | A | 14 | 105.1 | 1.78 (`publish`) | 1.78 | 4.6 | 74 s | no |
| fenced | B | 13 | 130.4 | 4.71 (`publish`) | 4.71 | 3.2 | 83 s | no |
| fenced | C | 19 | 70.6 | 1.80 (`publish`) | 1.80 | 3.4 | 55 s | no |
| logged | A | 72 | 14.8 | 31.00 (`write`) | 11.74 | 4.0 | none | no |
| logged | B | 50 | 21.5 | 38.31 (`write`) | 19.62 | 3.1 | none | no |
| logged | C | 51 | 20.9 | 22.03 (`write`) | 17.90 | 5.3 | none | no |

Every run verified every page and had no violation. The `logged` rate covers the whole build.

- **Only the streamed runs were inside the bound** on these machines, where all four nodes and the queries share eight cores.
  Their ratios may be optimistic: the read p99 after the commit was 0.44 to 0.73 times the control's.
- Streamed mode published 5 to 10 times as fast as fenced mode, and held the fence for under 4 ms instead of a minute.
- Unpaced builds published 3 to 5 times as fast as paced ones, with worst ratios of 7 to 13.
- At this workload's 1.5 writes per page, paced streamed builds took 1.5 to 2.9 times as long as logged
  builds, which had the highest ratios.
- The control's read p99 varied by up to a factor of 2.6 on one VM at one request rate, so the ratios are noisy.
