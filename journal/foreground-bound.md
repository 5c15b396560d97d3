# Keeping the nightly workload inside the foreground bound

## Problem

On a quiet machine the first streamed version published the nightly workload more slowly than the
baseline, with a read p99 of 8 to 13 s ([baseline.md](baseline.md)).

The runs below are single runs of `workloads/nightly.toml` with indexes of 640 MiB to 1 GiB, on 32
cores and one virtual disk (one queue, ext4 with `discard`). They guided the changes and are not
results; those are in [docs/benchmarks.md](../docs/benchmarks.md).

## The load was saturation, not half of it

The benchmark took half of the closed-loop throughput, 123,000 of 247,000 requests/s. Open-loop, 40,000
requests/s already used 34% of the CPU and 80,000 used 67%. A bisection with open-loop steps found a
capacity of 121,000 to 140,000, so the calibration now does that, and the load is 60,000 to 70,000.
This lowers the load. Figures from before and after it must not be compared as a gain.

## Fixed cap against adaptive credits

Durable write p99 in ms, worst node, with the second controller of
[adaptive-credits.md](adaptive-credits.md).

| Requests/s | Pacing | Publish, MB/s | Control | Publish interval |
|---|---|---|---|---|
| 40,000 | adaptive | 256 | 4.7 | 10.4 |
| 40,000 | 150 MiB/s per store node | 240 | 4.6 | 5.0 |
| 80,000 | adaptive | 479 | 10.4 | 220 |
| 80,000 | 150 MiB/s per store node | 240 | 32 | 87 |

The cap beat that controller at the same average rate. But a cap that fits one load fails at the next,
and it gives an idle store a quarter of its 900 MB/s, so credits stay the default.

At 80,000 requests/s the adaptive rate rose to 1,293 MB/s while the p99 was over 100 ms. The probe
lasted 400 ms. Clients were still draining the backlog that the publish had caused, so the probe
concluded that bulk traffic was innocent and restored the rate.

## Changes

| Change | Reason | Evidence |
|---|---|---|
| Steer by the window's p90; fall by up to 20% and rise by up to 6% per window; start at 96 MiB/s; probe for up to 16 windows | A window's p99 is one or two samples, and a short overload decides the interval's p99. | On 40 machines, commit p99 during the publish went from 218 to 30 ms (control 16 to 18), together with the next change. |
| At most two paced writes in flight per node | After a stall, up to 32 chunks per node were queued ahead of the log's fsync. | Not measured alone. |
| Sync image files every 512 KiB, not 4 MiB; truncate deleted ones in 1 MiB steps; prune in batches that span relations | The three replicas do each of these at the same moment. | Not measured alone. The control's write p99 went from 13-26 ms to 6.7-7.5 ms across runs with and without all three; the earlier run also followed a calibration. |
| Staging write-back waits until the kernel would otherwise flush | Four nodes at 256 MiB/s would take the disk from the store. | Not measured alone. |

## Retention

The workload set a retention of 5 s so that the replaced index was reclaimed during the run. That also
made compaction of the foreground's own pages continuous, from some time after the control interval.

| Retention, 60,000 requests/s | Cycles | Publish, MB/s | Worst p99 ratio |
|---|---|---|---|
| 5 s | 2 | 199 | 4.3 (first cycle: 1.3 while publishing, 2.2 while writing) |
| 5 min, the default | 1 | 377 | 0.96 |

With 5 s, the second cycle had stalls of 30 to 50 ms, while the disk discarded 50 to 280 MB/s against
about 10 MB/s in the control. The workload now uses the default retention. That removes reclamation from
the run; it does not fix it. On a disk with slow discards, reclamation still exceeds the bound.

## Where it stands

The run with a ratio of 0.96 did not generalize. At full size, three of three runs failed. In the two on
an uncontended host, the second publish and both post-commit intervals were inside the bound, the write
intervals just outside, and the first publish had stalls of 140 to 210 ms whose cause is unknown.

## Not tried

- Reusing image files instead of freeing them, and charging reclamation to the credits.
- A latency signal on the compute node. Nothing paces the builder or its table scan, and the store cannot
  see queueing in the compute node's CPU or network.
- Rejecting a saturated control. One run on a busy machine passed with a control p99 of 2 s.
