# The baseline

## Problem

Later speed work needs a fixed reference: the first complete version, which publishes in fenced mode. It is
commit `2a71342336d4`, tagged `baseline`. It has vectored reads, batched and pipelined appends and group
commit. Its rate cap is off by default, so these runs are unpaced.

## Method

One VM that ran nothing else: 32 AMD EPYC cores, one virtual disk for all nodes, three store nodes, no TLS.
Three runs of the baseline alternated with three of `4f9a976`, an early commit with streamed mode as the
default. Cells list the runs in order. No run had a violation.

```sh
pagestage bench run workloads/idle-publish.toml --json
pagestage bench run workloads/nightly.toml --set foreground.rate=123475 --json
```

The first nightly run measured a closed-loop throughput of 246,952 requests/s over 2 s. All six ran at half
of that.

## Roofline

| Probe, range over 12 runs | GB/s |
|---|---|
| Page cache reads | 47 to 78 |
| Hashing and zstd level 1 on 32 cores | 5.8 to 6.6 |
| Loopback TCP | 20 to 23 |
| Direct disk writes | 2.0 to 3.1 |

The disk is the limit. With three copies and compression it allows 0.86 to 1.29 GB/s of vector pages, and
1.00 to 1.33 GB/s of the nightly mix. Fenced mode does not compress, and each replica writes a page twice,
to its Raft log and to an image file. Its own limit is thus a sixth of the disk rate: 330 to 520 MB/s.

## Idle cluster, 4 GiB of vector pages

| | Baseline | `4f9a976` |
|---|---|---|
| Publish rate, MB/s | 248, 265, 284 | 989, 906, 891 |
| Fraction of that run's roofline | 0.24, 0.31, 0.28 | 1.06, 0.70, 0.85 |
| Exclusive fence hold | 17.3, 16.1, 15.0 s | 0.17, 0.14, 0.09 ms |
| Written by the store, GB | 27.8, 27.2, 27.1 | 10.3, 10.3, 10.3 |

The fraction above 1 is probe noise: a probe lasts a second, and varies more than the publish does.

## Nightly workload

Latencies are for the worst node in the first cycle.

| | Baseline | `4f9a976` |
|---|---|---|
| Publish rate over both cycles, MB/s | 134, 126, 136 | 88, 125, 88 |
| Publish time of one 1.5 GiB index, range | 19 to 49 s | 42 to 84 s |
| Longest exclusive fence hold | 38, 49, 48 s | 0.12, 0.12, 0.15 ms |
| Remote read p99, control | 69, 144, 373 ms | 150, 166, 50 ms |
| Remote read p99, write interval | 388, 44, 63 ms | 304, 373, 280 ms |
| Remote read p99, publish interval | 84, 88, 84 s | 13, 9, 8 s |
| Durable write p99, control | 99, 166, 395 ms | 172, 168, 76 ms |
| Durable write p99, publish interval | 84, 88, 84 s | 13, 9, 8 s |
| Written by the store per cycle, range | 54 to 57 GB | 46 to 64 GB |

The baseline misses the foreground bound by two to three orders of magnitude, as expected. Reads and writes
have the same tail because a query process serves its requests in order.

## Wrong guesses

- **That streamed mode would win under load as it does when idle.** At this load it was slower than the
  baseline, and also far outside the bound.
- **That half of the closed-loop throughput leaves half of the machine free.** At that rate the control
  interval alone had stalls of 240 to 670 ms, and the 7,400 durable writes per second amount to about
  360 MB/s of store writes. The streamed runs built up a backlog of 10 to 20 s. The workload's 5 s retention
  also makes compaction continuous. The stalls were not profiled.
- **That a fixed pause separates two cycles.** The baseline's 80 s backlog lasted through the whole second
  cycle, whose latencies are therefore omitted above and whose publish ran against saturated clients. The
  benchmark now waits until no request has taken over a second for the length of the warm-up.
