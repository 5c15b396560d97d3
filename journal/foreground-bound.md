# Keeping the nightly workload inside the foreground bound

[One scheduler](one-scheduler.md) has since replaced these controllers.

## Problem

On a quiet machine the first streamed version published the nightly workload more slowly than the
baseline, with a read p99 of 8 to 13 s ([baseline.md](baseline.md)).

The runs below are single runs of `workloads/nightly.toml` with indexes of 640 MiB to 1 GiB, on 32
cores and one virtual disk (one queue, ext4 with `discard`). They guided the changes and are not
results; those are in [earlier-benchmarks.md](earlier-benchmarks.md).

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

## That controller failed at full size

The run with a ratio of 0.96 did not generalize. Three of three full runs failed, with worst ratios of 38,
14 and 8, and `finish-together` failed with 33. The write intervals were outside the bound too, and no store
node can affect those.

The runs below are single runs of one cycle on 16 cores of a shared, loaded machine, at 14,000 to 30,000
requests/s, unless they say "quiet". There, the median commit latency moves by 20% for seconds at a time
without any build. They compare designs and are not results.

### CPU priority does not isolate a builder

Six builder processes rewrote pages while their scheduling attributes changed every 0.5 s within one run.

| Builders | Commit p50, ms (3.5 without builders) | Read p99, ms (6.5) |
|---|---|---|
| Default | 11.4 | 40 |
| `SCHED_BATCH`, 10 ms and 100 ms slices | 16.0, 14.4 | 46, 163 |
| 100 us slices | 13.2 | 38 |
| `SCHED_BATCH`, nice 19 | 11.4 | 34 |
| `SCHED_IDLE` | 7.7 | 24 |
| Default, with 100 or 500 us slices for the store's and the log's threads | 17.3, 15.4 | 51, 48 |

The guess was that a short slice lets the commit path preempt. It made things worse, and even `SCHED_IDLE`
doubled the latency. So builders have to do less work per second.

### The fourth controller

| Problem of the third | Change |
|---|---|
| Nothing paced builders, and the store cannot see a compute node's CPU or link. | The same controller runs on compute nodes, on the latencies that queries observe. |
| A node that probes alone sees the latency that the others cause, and restores its rate. | All nodes pause together, aligned by the system clock. That costs 9.5% of the time under load. |
| A follower without readers had no signal. | It steers by the duration of its log writes. |
| A window's p90 and p99 are noisy. | The root mean square up to the p99. The plain root mean square failed: this machine stalls a few reads for 20 to 40 ms every second, and one of them quadruples it. |

| Version, 20,000 requests/s | Worst ratio: write, publish | Publish, MB/s | Write phase, s |
|---|---|---|---|
| Third controller | 9.2, 1.9 | 117 | 6 to 9 |
| Fourth, plain root mean square | 1.7, 1.35 | 139 | 11 to 13 |
| Trimmed at the p99, with a pull towards the average rate | 1.4, 1.07 | 187 | 9 to 16 |

Two later changes answer runs on separate machines. A follower with a capped disk had log writes of 13 times
the baseline in a tenth of the windows, because the rate kept returning to the cap; hence the saturation
ceiling. On a 1 Gbit/s link an admitted extent left as one 20 ms burst; hence the spacing of chunks.
Neither was measured alone.

The price is paid by short builds beside a light load, which end before the rate has grown from 96 MiB/s. A
30 MB B-tree beside 200 transactions/s waited about 140 ms as a builder and 150 ms as a publisher. A higher
start was rejected by reasoning: eight nodes that start together, or one slow link, would exceed the bound.

### Stalls that no controller could remove

Each cluster of slow commits was matched with the disk's counters.

| Cause | Stall | Change | After |
|---|---|---|---|
| Near the kernel's dirty threshold, eight nodes each started 256 MiB/s of write-back without waiting for it, and rechecked only per 1 GiB. | 1.5 s; `finish-together` had a ratio of 399 | Each 256 KiB step is awaited, and the rate is proportional to the excess over 3/4 of the threshold. | 2.8 |
| With more than four databases per node, the Raft log exceeds the engine's recycling capacity. Each unlink of 32 MiB is one discard. | 20 to 50 ms every few seconds | Deleted log files and checkpoints are truncated in steps of about 0.7 ms. | Not measured alone |
| Discarding written blocks takes 0.25 ms per MiB, about two thirds of writing them. | | Reclamation takes credits, in 1 MiB steps. | Not measured alone |

One stall remains. These virtual machines return freed memory to their host about 2 s after it is freed, and
all device I/O stops meanwhile, for 100 to 190 ms per pass. Deleting a 2 GiB tmpfs file reproduces it without
pagestage ([extent-reads.md](extent-reads.md)). Deleting staged files frees their page cache, and so causes it.
Deletion rates of 256 and 32 MiB/s did not remove it. It was also blamed for the failed quiet runs of
`finish-together`, wrongly: the quiet VM does not return memory. [Its disk](#the-disk-slows-down-by-itself) was the cause.

The first run on a new virtual machine is also different: its builders took 27 s instead of 10 s, and it failed
with a ratio of 4.5 where the next two of the same commit had 1.3. The suspected cause is the host's page
faults on memory that the guest touches for the first time.

### The allowance

Quiet runs of one cycle at 60,000 requests/s:

| `latency_ratio` | Worst p99 ratio | Publish, MB/s |
|---|---|---|
| 1.2 (kept) | 1.29 to 1.39 in five of six runs; the sixth was a new VM's first | 181 to 227 |
| 1.25 | 1.46, 1.43, 1.77 | 276, 258, 193 |

lz4 in place of zstd gained nothing.

### Five errors that traces of the controllers showed

| Error | Evidence | Change |
|---|---|---|
| A store node has no bulk work while indexes are written, and took the latency that builders cause for its baseline. | Its baseline was 3.1 to 3.6 ms in the first 15 s of a publish, and 2.5 ms later. | A period without own work counts at most its pause's latency. |
| Builders ran for an eighth of the time, whatever their rate. | About 75 MB/s per node at a rate of 22. | That guarantee starts at the fourth access per added page. |
| Three unrelated stalls set the saturation ceiling. | One publisher stayed at the floor for 40 s below its threshold, and ended 16 s after the others. | The stalls must be within 1.5 s of each other, and well above the floor. |
| Deletion ran at four times the publisher's rate, which is not binding when the store is. | Discards of 2.7 GB/s. | It has its own controller, with the builders' allowance. |
| Work continued at the floor during a pause. | In a simulation, eight nodes settled at 360 MiB/s where 160 was right. | Pauses run at 1/16 of the floor. |

They were not measured alone. Quiet alternating runs of `finish-together` at 60,000 requests/s, with the first four:

| | Write ratio | Publish ratio | Post-commit ratio | Publish, MB/s |
|---|---|---|---|---|
| 87a4d55 | 1.42, 1.39, 1.44 | 3.9, 5.0, 9.4 | 1.83, 1.16, 1.61 | 147, 174, 99 |
| 209d928 | 1.10, 1.25, 1.43 | 1.34, 4.7, 2.9 | 1.06, 1.34, 1.27 | 166, 155, 151 |

An inflated baseline had also bought throughput: `nightly` fell from about 200 MB/s to 119 to 186, on another VM.

### The disk slows down by itself

Each of the five failed runs above had 5 to 40 s in which commits stalled for up to 250 ms, although the publish had
fallen to its floor. In three, that began before any commit. A test without pagestage had one process overwrite
and sync 64 KiB, while another appended 600 MiB/s with direct I/O:

| New data | Mean sync, ms | p99, ms | Appends, MiB/s |
|---|---|---|---|
| Up to 13 GiB | 0.22 to 0.35 | 0.5 to 0.8 | 600 |
| For 20 s or more after that | 0.7 to 1.45 | 4 to 15 | about 400 |

All four runs changed at the same volume, a tenth of the VM's memory, which suggests write-back on the host. The
foreground's own writes are four times slower then, so no rate of the publish can keep the bound. Both workloads write
more than that at their default sizes, which were not reduced to avoid it. (`nightly` did shrink from 1.5 to 1 GiB
per index, because at 104,000 requests/s it filled a 68 GB disk.)

The development VM has no such step, but its host takes up to 28% of the CPU time, and commit latency tripled there
while the publish was at its floor. Default runs at 92,000 to 97,000 requests/s had ratios of 4.6 and 4.6 (`nightly`), and
45 and 29 (`finish-together`). Even while the host took nothing, the p99 during builds was 1.5 to 2 times the control's.

On the quiet VM, tmpfs removed the disk but not the miss: the capacity rose, the load with it, and the ratios were
1.7 to 2.3. One more run passed, with a ratio of 0.31, because its control had a p99 of 40 ms. Such a control now fails
the bound.

### What limits the rate

T2 asks for half of the roofline inside the bound. All nodes share one disk with one queue, and under group
commit the three logs keep it almost continuously busy. A commit's disk time therefore grows roughly as
1 / (1 - u), where u is the fraction of the disk that extents take. Three processes that append 16 KiB and
sync, beside paced direct writes, had these mean latencies in ms:

| Bulk writes | None | 128 KiB, 460 MB/s | 512 KiB, 580 MB/s | 512 KiB, 1,090 MB/s |
|---|---|---|---|---|
| Log that overwrites a recycled file | 0.62 | 1.09 | 1.18 | 1.30 |
| The same with direct I/O | 0.68 | 1.15 | 0.84 | 1.83 |

The log write is about 0.6 ms of a 1.8 ms commit, and the rest is a chain of thread wake-ups that compression
competes with. A read's p99 is mostly the wait behind its own process's commit, so it grows faster than the
commit latency does. Half of the roofline doubles the disk time, which alone uses up the bound.

Larger paced writes (5 ms of the rate instead of 2) looked better in that table. In quiet alternating runs,
the commit with them published 181 to 192 MB/s against 219 and 227 MB/s, so they were reverted. That commit
also had the write-back and truncation changes.

## At half of the capacity

Half of the capacity uses 60 to 75% of the CPU, because requests are batched less and wake idle cores more often. The p99
is steep there: on 8 cores, half a core of unrelated work raised it by 17 to 32%.

### The machines exceed the bound without builds

| Run without builds | Read p99 of later intervals over the control's |
|---|---|
| Four 8-core VMs, intervals of 15 s | 1.18 to 2.60; 1.19 to 2.53; 0.47 to 0.64; 1.05 to 2.36 |
| The 32-core VM while its host took 17 to 43% of the CPU time | 0.71 to 1.32 |
| Eight of its cores | 0.50 to 1.38 (writes up to 1.72) |

So one control per run cannot rank designs. Two better methods were used from here on:

- **Toggling.** Experimental builds changed a setting every 1 or 2 s within one run, and latencies were grouped by setting.
- **Paired cycles.** `nightly-paired` has nine short cycles, each with its own control. The figures below are the median
  ratio over the cycles, for one compute node with a spatial build on an 8-core VM.

A wrong guess cost several runs: twice, commit latency tripled within seconds of the start of the builds, and stayed there.
Stopping the builders with SIGSTOP did not lower it, and in the next run it was already tripled in the control.
Reads of the new index do not explain it either. In 32 paired runs, the first control with them was a median 1.10 times the one
without, in a range of 0.15 to 3.25.

### A cheaper or more urgent commit path does not help

Threads waited in run queues for 14 cores' worth of time while a quarter of the 8 cores was idle. Toggled on four VMs, the
read p99 in ms was as follows. It is the geometric mean over the slots of the timeline; the two groups are separate runs.

| Setting | VM 1 | VM 2 | VM 3 | VM 4 |
|---|---|---|---|---|
| Unchanged | 14.0 | 8.8 | 19.3 | 3.4 |
| Log and Raft threads at nice -10 | 16.8 | 9.4 | 25.5 | 4.5 |
| The same in `SCHED_RR` | 25.0 | 12.2 | 30.9 | 6.9 |
| Unchanged, beside half a core of work | 17.8 | 10.3 | 24.4 | 4.5 |
| The same work in `SCHED_IDLE` | 15.0 | 8.4 | 18.6 | 3.5 |
| Unchanged | 11.7 | 8.6 | 11.7 | 3.1 |
| Raft messages sent by the thread that produces them | 13.5 | 9.1 | 13.9 | 3.5 |
| No broadcast of the commit index | 9.4 | 9.1 | 12.7 | 2.9 |
| Appends spaced by half of their latency | 9.7 | 7.6 | 10.9 | 3.2 |
| All three | 9.2 | 6.7 | 10.2 | 2.8 |

With four compute nodes, spacing was 28% worse, and all three together gained nothing. None was kept. Priority probably hurts
because it shrinks the batches. `SCHED_IDLE` does hide pure computation, but a builder holds its host's locks, and an
unprivileged thread cannot leave that class on a saturated machine.

### Waiting out congestion

In each 2 s, the slowest 100 ms window had two to three times the median latency. Those episodes decide the p99, and end before
a rate reacts. Bulk work now waits while unusually many requests are in progress. Toggled at a fixed rate, read p99 in ms:

| Builder | VM 1 | VM 2 | VM 3 | VM 4 |
|---|---|---|---|---|
| Stopped | 17.6 | 15.4 | 10.9 | 5.0 |
| Never waits | 36.8 | 39.4 | 25.6 | 11.4 |
| Waits above the 75th percentile of the request count | 28.0 | 30.5 | 20.9 | 9.1 |
| Above the median | 26.4 | 23.7 | 19.8 | 12.0 |
| Above the 25th percentile | 22.6 | 23.0 | 14.6 | 10.0 |

That builder's bucket was small, so part of the gain may be lost throughput. A fixed percentile would also slow a builder
beside a light load. In the version that was kept, the threshold rises with the unused rate, and a full bucket never waits.
Toggled at a rate near the builder's own limit, that version gained nothing consistent. The store's wait for pending log writes
was lower in four of five toggled runs, but within the noise, so its own gain is not established.

| Paired cycles: mean (range) of eight runs | Write ratio | Publish ratio | Post-commit ratio | Publish, MB/s | Write phase, s |
|---|---|---|---|---|---|
| Before (5613c55) | 1.51 (1.22-1.91) | 1.58 (1.20-1.94) | 1.36 (1.08-1.48) | 65 | 7.6 |
| Waits during congestion (668334d) | 1.42 (1.04-1.82) | 1.35 (1.10-2.06) | 1.05 (0.84-1.45) | 63 | 5.9 |
| Also `pacing.latency_ratio = 1.08`, slack 50 us | 1.25 (1.01-1.44) | 1.35 (1.24-1.43) | 1.02 (0.73-1.25) | 45 | 8.4 |
| Instead, builders at 1.06, and unused rates decay | 1.34 (1.16-1.66) | 1.22 (0.97-1.50) | 1.04 (0.88-1.45) | 48 | 7.6 |
| Also reused log files (b94a663) | 1.28 (1.07-1.54) | 1.43 (1.16-2.03) | 1.04 (0.75-1.41) | 59 | 6.6 |

The rows ran at different times, each at its calibrated load, so only the step from the first row is clear.

Unused rates decay because of a trace in which a store node's rate was 683 MB/s while 66 were used. It needed 8 s to become binding.

### Log files were not reused

At 90,000 requests/s, the disk discarded about as much as the Raft logs wrote. `raft-engine` reuses files only up to 1.5 times
its purge threshold. A purge waits for checkpoints, and at this load the log had grown past that by then. Alternating runs without builds:

| `log_purge_threshold` | Discards, MB/s | Commit p50, ms | Commit p99, ms | Read p99, ms |
|---|---|---|---|---|
| 128 MiB | 89, 119 | 2.75, 4.13 | 9.4, 15.2 | 4.0, 7.9 |
| 512 MiB (kept) | 14, 11 | 1.87, 2.63 | 5.8, 11.6 | 2.2, 5.2 |

This makes the bound harder to meet, because the control is faster. The only default runs that passed came before it: one
`finish-together` (1.48, 140 MB/s), and one `nightly` (1.17, 158 MB/s). That `nightly` had a 3 s warm-up, and its control probably still
contained reclamation of the calibration's writes. With the warm-up raised to 30 s, the next had 2.53.

### The full runs still miss

All six default runs of b94a663 failed ([earlier-benchmarks.md](earlier-benchmarks.md#under-foreground-load)). Alternating runs of
`finish-together`, with the same workload file:

| Commit | Write ratio | Publish ratio | Post-commit ratio | Publish, MB/s |
|---|---|---|---|---|
| 3759f8d | 3.57, 5.11, 1.74 | 2.06, 313, 3.08 | 1.41, 8.40, 2.06 | 107, 54, 120 |
| 83d000f, then three of b94a663 | 1.48, 2.43, 3.06, 1.90 | 1.22, 1.12, 2.40, 2.86 | 0.92, 1.20, 2.06, 2.64 | 140, 213, 102, 80 |

Drift explains only part of the miss: a run of that length without builds reached 1.60. But the 30 s without bulk work between the
two cycles of `nightly` were also 1.3 to 2 times slower than the control, in all three runs. Most long runs drift upwards, which
chance does not explain. The host may slow a machine under sustained load, or the store may age, for example by
fragmenting its heap. Restarting the cluster halfway through a run without builds would tell which.

### Other changes

- With the default retention, `nightly` filled a 69 GB disk at 129,000 requests/s. It now has a retention of 10 s. That
  puts reclamation back into the run, and also into the control.
- Each reuse of a relation number scanned all its retained generations. After two minutes that was the largest item in
  the apply thread's profile. A cache of unused numbers removes the scan; its effect on latency was not measured.
- The verification between two cycles stalled queries for up to 3 s. Bulk reads can now take credits. Three alternating
  runs of `relation verify` on 2 GiB, beside 4,000 requests/s:

  | Reader | Seconds: unpaced; paced | Read p99 of the queries, ms: unpaced; paced |
  |---|---|---|
  | All on one machine (0.7 without it) | 0.67, 0.66, 0.59; 3.2, 3.3, 1.9 | 6.2, 7.1, 5.1; 2.6, 1.7, 1.6 |
  | On its own machine (13.8) | 6.8, 5.7, 10.1; 10.2, 10.9, 9.2 | 26, 12, 52; 9.8, 12.8, 9.9 |
  | On the queries' machine (7 to 9) | 7.3, 6.7, 7.5; 10.7, 10.6, 11.4 | 214, 125, 496; 134, 239, 137 |

  Pacing was the default for a few commits. The promise audit showed that a paced export of a relation that is being replaced
  outlasts the retention and fails where an unpaced one succeeds, so it is now an option.

## Effects that outlast a pause

A controller sees only what stops in its pauses. Unless stated otherwise, the runs below are single ones on the shared 32-core VM.

### The drift is not ageing

In 200 s without builds, the read p99 fell from 3.9 to 2.0 ms. In other runs it followed the CPU time that the host took: about 2.8 ms
at 1%, and 5.5 ms at 4%. Latency often fell just when the staged files were deleted, which suggested a cost of dirty pages. But
holding 8 GiB of them in seven alternating phases cost about 5%. Reads of a cached new index cost about 0.2 cores, and had a ratio of 1.05.

### What each kind of disk work costs

Another process switched between these every 2 s, beside 80,000 requests/s. The p99 is the geometric mean over about 40 slots.

| Work | Read p99, ms | Commit p99, ms |
|---|---|---|
| None | 2.67 | 6.17 |
| 150 MiB/s into the page cache | 2.82 | 6.43 |
| 5,000 direct page reads per second | 3.00 | 6.88 |
| Overwriting 300 MiB/s, 256 KiB at a time | 3.50 | 7.68 |
| Appending the same | 3.84 | 8.22 |
| Appending it 1 MiB at a time | 4.52 | 9.35 |
| Discarding 300 MiB/s | 3.78 | 8.14 |

### Changes

| Change | Evidence | Effect by itself | Cost |
|---|---|---|---|
| Compacted image files are reused | Compaction discarded 80 to 350 MB/s, in waves. | About 15 MB/s of discards | Three files per replica while it is written |
| The leader caches new extents under load | Queries of the new indexes read 40 to 60 MB/s from the disk. | At most 1 MB/s of reads | Toggled at 110 MB/s, a publish raised append latency by 19% instead of 13% |
| A builder writes back its own cold pages | Queries spent 0.6 cores in staged writes, a quarter of it spinning on the inode lock. The p99.9 of *cached* reads rose from 6 ms to between 9 and 19. | With a first version, 8 to 14 ms | One more write of some pages; not measured |
| Compaction batches span relations | One-page relations were copied one per lock and sleep. | The maintenance threads switch 5,000 times per second, not 11,000 to 41,000 | |
| The builders' floor is halved | Eight builders ran at the floor, above their threshold. | Not measured | |
| The allowance is 15%, not 20% | Publish ratios averaged about 1.4 while the host was quiet. | Not measured | A lower rate |

`nightly-paired` with one node alternated between the old and new commit, twice on each of four 8-core VMs:

| Mean (range) | Write ratio | Publish ratio | Post-commit ratio | Publish, MB/s | Write phase, s |
|---|---|---|---|---|---|
| 04f4363 | 1.52 (1.16-2.33) | 1.46 (1.12-2.04) | 1.22 (0.95-1.66) | 53 (40-69) | 9.4 |
| 82b7699 | 1.11 (0.87-1.32) | 1.16 (0.95-1.46) | 0.87 (0.71-1.13) | 49 (33-83) | 9.3 |

A post-commit ratio of 0.87 means that the new controls, which begin 1 s after a verification, are slower than the steady state. All
three ratios fell by about the same factor, so a slower control could explain much of the gain.

The full runs still miss. With the 20% allowance (ec4eb59), `nightly` had 1.91, 1.19 and 4.51, and `finish-together` 0.99 and 1.37. The host became
quieter during the runs with 1.19 and 0.99. With 15%, one of six passed ([earlier-benchmarks.md](earlier-benchmarks.md#under-foreground-load)), so these
runs show no gain from the lower allowance. Only a machine without drift can decide between the two.

### Tried and removed

- **A long-term baseline** (97f5e12). A rise of the baseline over that of the last ten minutes counted against the allowance. Two runs
  published 50 and 62 MB/s and still failed, because most such rises come from the host.
- **Half the rate increment** on store nodes. In one run on a busy host, the publish stayed at the floor for 70 s.
- **Paced writes of 64 KiB.** Toggled at 110 MB/s, the commit p99 was 6.2 ms against 5.7.

## Work that can wait

A controller gives any work the whole allowance, although nothing is gained by deleting a file sooner. And the stalls of a machine that
returns freed memory come 2 s after their cause, too late for the controller. Under load, a build's files are therefore deleted at the floor.

`slowed-store` with 2 GiB alternated between the two commits' compute nodes, on one cluster whose store ran the new commit. A first
run on the new VMs had a control p99 of 87 ms, and is left out.

| Compute node | Post-commit ratio | Slowest request then, ms | Publish ratio |
|---|---|---|---|
| f94be69 | 8.5, 8.1, 19.2 | 213, 133, 265 | 4.01, 1.56, 2.48 |
| 60359f7 | 1.13, 1.08, 0.98 | 64, 58, 44 | 1.08, 1.26, 1.72 |

The publish path is the same in both, so the last column shows the noise. The cost is that disk space and page cache stay in use for
up to an hour, and that the kernel may write dirty pages that a fast deletion would have dropped. At 150 GB the rate is 42 MB/s, and a fixed
32 MiB/s had a ratio of 1.86 on such a VM, so the largest builds will still show there. The benchmark waits for the deletion after its
post-commit interval, which speeds it up outside any measured interval.

In the second cycle of `nightly`, reclamation discarded 260 to 450 MB/s while the last publishes ran at about 30 MB/s. It now pays a full
credit per byte, as the table of disk work suggests, and has a background rate too.

### Tried without gain

All were toggled every 2 s on the shared 32-core VM, at 88,000 to 102,000 requests/s. Each group is one run, with 40 to 64 slots per row.

| Setting | Read p99, ms | Commit p99, ms |
|---|---|---|
| No other work | 5.57 | 10.68 |
| Two cores of computation, in bursts of 2 ms | 7.70 | 13.99 |
| The same, yielding every 25 us; every 150 us; in `SCHED_IDLE` | 7.24; 6.80; 6.57 | 13.39; 12.60; 12.21 |
| Real builders, almost stopped | 5.01 | 9.80 |
| At up to 150 MB/s per node | 6.60 | 12.49 |
| The same, yielding like publishers | 6.39 | 12.38 |
| No other work | 2.89 | 6.29 |
| One stream of 128 KiB appends at 234 MiB/s; overwrites at 242 | 3.10; 3.20 | 6.84; 6.94 |
| The same in the idle I/O class, at 194; at 204 | 3.07; 3.21 | 6.63; 7.01 |
| No builds | 3.16 | 6.57 |
| All threads of the commit path, with its connection threads, at nice -15 | 2.93 | 5.80 |
| One append in flight: alone; at nice -15; in `SCHED_FIFO`; with 100 us slices | 4.48; 3.79; 4.34; 5.17 | 8.92; 7.48; 8.19; 9.97 |

Yielding hides 40% of a pure computation, but nothing measurable of a real builder. Overwrites were no cheaper than appends here, so
extent files are not reused. Priority for the commit path gains 10% and needs a privilege.

The calibration does not overstate the capacity: steps of 12 s gave loads of 91,000 and 90,000 requests/s, and steps of 2 s gave 96,000 and 92,000.

### The controller is not the limit

A publish was toggled between fixed rates beside 92,000 requests/s. Each slot includes the tail of the one before.

| Publish, MB/s | 16 | 81 | 150 | 270 |
|---|---|---|---|---|
| Read p99, ms | 4.99 | 4.85 | 5.27 | 7.15 |
| Commit p99, ms | 10.0 | 9.5 | 10.4 | 13.1 |

In the same run, the read p99 doubled when the host began to take 2 to 4% of the CPU time. That is more than any of these rates cost.

The curve suggested that a steadier controller would publish twice as fast. To test that without drift, the per-tick latencies that
all nodes recorded in 100 s without builds were replayed through a model of the controllers, with an assumed convex effect of the rate.

| Simulated variant | Rate, MB/s | Latency factor in the slowest ticks |
|---|---|---|
| Unchanged | 143 | 1.105 |
| Gain 0.15 instead of 0.5 | 94 | 1.053 |
| The same, on the median of five windows | 131 | 1.093 |
| Median of five windows | 159 | 1.131 |
| No decrease while either of the last two pauses was as slow | 174 | 1.152 |
| Allowance 25%; 35% | 196; 243 | 1.184; 1.268 |

All 18 variants lay on one curve of rate against latency, so none did more than a different allowance would. The trace came from a steady host.

## The store does age

[The earlier conclusion](#the-drift-is-not-ageing) rested on one run, in which the host's drift was the larger effect. A host slows user and
system time alike, so their ratio cancels it. In five of seven runs that ratio rose by 4 to 18%, with or without builds.

In a run of eight compute nodes without builds, the maintenance threads used 0.84 cores after 25 s and 1.57 after 120 s, while the other large
groups of threads stayed level. Each of 24 replicas scanned 49,000 relations about every second. Compaction starts only when a file is half garbage,
which at this write rate can be after the control interval, so its cost counted against the builds.

While a database is written, it is now scanned once per half file of new images, and a file waits until it is three quarters garbage. In `finish-together`,
the threads then used 0.47 to 0.83 cores in seven samples, at lower loads than before. In `nightly` at about 91,000 requests/s, the disk wrote 315 MB/s
between builds, against 400 at 93,500. These are single runs, the two changes were not measured alone, and no gain in the p99 ratio is established.

Both default workloads then passed once, while the host took no CPU time. Four other runs failed ([earlier-benchmarks.md](earlier-benchmarks.md#under-foreground-load)).
In one of them the host took only 1%, and the second cycle's p99 tripled, which is unexplained. Just before these changes, `nightly` had 1.94 and
`finish-together` 3.11.

The first version deferred compaction whenever writes continued. The promise audit showed that a slow writer then kept a store too full for extents.

## What the pauses measured

Runs without steal time still missed narrowly after [the commit path became cheaper](commit-path.md): 1.61 (`nightly`) and 1.51
(`finish-together`). Latency rose by 30 to 45% when builders started, although their allowance is 6%. Reading the code and its traces showed five errors.
None of the changes was measured alone.

| Error | Evidence | Change |
|---|---|---|
| A pause's measurement was dropped if the node's work began later in the period, as it does for a publisher that waits for credits. | A baseline stayed at 1.83 ms for 16 s, while another node's rose to 3.5. The publisher stayed at the floor. | It is recorded. |
| A builder's wait ended after 50 ms, so each process ran at 5 MB/s or more, in pauses too. | From the code | The limit is 400 ms. |
| Builders could postpone their 2 MiB balance into the pause. | From the code | They use it at the pause's start. |
| Effects of builders outlast a pause, so a higher rate raised the baseline, which raised the rate. | The baseline went from 1.55 to 1.96 ms, and the rate from 92 to 241 MB/s per node. | A baseline above its median cannot raise the rate above its initial or average value. |
| The increment of 1 MiB/s per window adds 8% to the allowance at 25 MB/s. | Calculated | It is halved for builders, as is their initial rate. |

| Changes | First write interval: `nightly`; `finish-together` | Slowest write phase, s |
|---|---|---|
| None | 1.37; 1.51 | 50; 39 |
| The first two | 1.21; 1.43 | 61; 32 |
| All | 1.22, 1.35, 1.26; 1.27, 1.58 | 58, 81, 78; 63, 46 |

These runs did not alternate, and the later ones had higher calibrated loads. **No gain in the ratio is established, and builds under load take longer.**

At fixed rates, appends were 4% slower outside the pauses than in them while 21 MB/s were published, and 15% slower at 140 MB/s. So a
publish has no large fixed cost. In that second run, the read p99 of one node was 1.78 times its control's. About 1% of a lightly loaded node's
reads wait behind a commit, so their p99 probably sits on the step between the two kinds.

### The second cycle

In three consecutive runs of `nightly` without steal time, the second write interval was the worst, with 2.13, 2.24 and 2.43. In three others, it had 1.35, 1.24 and 1.31. A profile
of the whole run with 2.43 found these changes since the control:

| Change | Size |
|---|---|
| A fixed loop in another process took longer from the end of the control onwards, also between builds. Unrelated functions grew alike. | 20%; about 2 cores |
| Page allocation, mostly in the apply threads and the builders, from 140 to 240 s | 0.5 cores |
| The store's user time beyond that slowdown, which includes decompressing pages of the new indexes | 0.3 cores |

So steal time is not the only way in which a host slows a VM. But in the run with 2.24 that loop did not slow down, so it is not the whole cause either.
Page allocation is the best remaining suspect, because the apply thread is on the commit path. This VM evicts page cache that was unused for a minute, and
returns free memory to its host, so a new page can cost a fault there.

## Not tried

- Filling the page cache ahead of the active image file from the maintenance thread, so that the apply thread allocates no page.
- Compression on `SCHED_IDLE` threads that hold no lock, with a deadline after which a normal thread takes over.
- Counting each image file's live slots incrementally, which would remove most scans.
- Reusing staged files, so that their page cache is never freed.
- A lease that keeps a paced scan's history, and spreading its reads over the replicas.
