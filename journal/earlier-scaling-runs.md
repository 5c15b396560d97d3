# Scaling of earlier commits

Figures of earlier commits, by the first method for the foreground bound. Some commands and keys no longer exist.
[docs/reference/benchmarks.md](../docs/reference/benchmarks.md) has the current figures.

Except for [the largest indexes](#on-one-machine), these are measurements of up to 40 compute nodes and 24 store
nodes on separate machines, with mutual TLS. Every reported run verified every page and had no violation.

| Target | Result |
|---|---|
| The publish rate grows at 80% of linear from 3 to 24 store nodes | Met: 97% and 102% |
| Jain fairness of 0.9 between 40 publishes | Met: 1.00 idle, 0.98 or more under load and faults |
| A 64 MiB build beside a large one takes at most 3x its time alone | Met: 1.6x at most |
| A store node fails: reads stall under 200 ms and writes under 2 s, and no publish starts over | Met: 146 and 199 ms at most |
| One follower's disk is slow: another node's queries stay inside the foreground bound | Met in two of four runs, at up to 1.22x. The others reached 2.0x and 2.8x, on machines with CPU steal time. |
| Foreground p99 within 1.5x of the control during 40 publishes | Missed: 1.4 to 1.6x on the median node and 3.0 to 3.8x on the worst; more after the commit |
| Foreground latency does not grow with the index size | Not shown: up to 1.12x at 128 MiB; 1.17x and 1.62x at 2 GiB, and 4.1x in a run with 15% CPU steal time |
| A page of an extent is as cheap to read as a logged page | One round trip each, but a first read takes 1.3x with 12 store nodes |

## Method

| Part | Setup |
|---|---|
| Machines | Virtual, AMD EPYC, Linux 7.3, ext4. Compute: 2 cores, 8 GiB. Store: 4 cores, 16 GiB. Processor speed can differ by a factor of 2 between machines. |
| Network | Tunnels that use the machines' own cores; about 2 ms per round trip |
| Store disks | **Capped at 100 MiB/s each, so that the store binds at every size** |
| Configuration | Defaults, except `buffer.size = "4MiB"`, so that most reads reach the store |
| Content | `spatial`, which compresses by 1.98 |
| Runs | Except with one slow follower or a slow store, each starts from empty data directories. An unreported run comes first, because a new machine is slow on memory that it has never used. |

The roofline is the number of store nodes x 100 MiB/s x 1.98 / 3 copies.

[Deploy a cluster](../docs/guide/operations.md), run the first command on every compute machine with the same
times, and combine the reports with the second:

```sh
pagestage bench run workloads/scale-out.toml --set builds.0.size=768MiB \
    --cluster /etc/pagestage/compute-0 --node-dir /var/lib/pagestage/compute-0 \
    --start-at 2027-01-08T02:00:00Z --verify-at 2027-01-08T02:01:00Z --json > compute-0.json
jq -s -f workloads/combine-reports.jq compute-*.json
```

## Forty publishes into an idle store

All 40 builds call `finish` together. The rate is their bytes over the time until the last is readable.
Each row is one run of commit 64e8bf0. The last column is another run, of its parent 6f1be08.

| Store nodes | Index size | Publish time, fastest to slowest | Rate | Of roofline | Jain index | Rate of the other run |
|---|---|---|---|---|---|---|
| 3 | 96 MiB | 16.6 to 19.6 s | 205 MB/s | 99% | 0.999 | 199 MB/s |
| 6 | 192 MiB | 19.5 to 20.4 s | 395 MB/s | 95% | 1.000 | 386 MB/s |
| 12 | 384 MiB | 19.5 to 20.4 s | 792 MB/s | 95% | 1.000 | 791 MB/s |
| 24 | 768 MiB | 19.5 to 20.3 s | 1,584 MB/s | 95% | 1.000 | 1,631 MB/s |

On 3 store nodes, a 64 MiB publish took 1.49, 0.55 and 1.44 s alone, and 0.83, 0.77 and 0.86 s during
another node's 3 GiB publish (commit 6f1be08).

## Forty publishes under load

`workloads/scale-out-loaded.toml` adds 64 query processes, 2,000 relations and 400 requests per second
to each compute node. That rate is fixed, not derived from the capacity. These are three runs of commit 64e8bf0
with 12 store nodes and indexes of 192 MiB. A latency cell has the median node's p99, the median ratio to the
control, and in parentheses the worst node's ratio.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rate; of roofline | 379 MB/s; 46% | 401 MB/s; 48% | 357 MB/s; 43% |
| Jain index | 1.000 | 1.000 | 0.998 |
| Read p99, control | 7.0 ms | 7.0 ms | 6.2 ms |
| Read p99, publish | 8.8 ms, 1.34x (2.1x) | 9.8 ms, 1.36x (2.8x) | 9.0 ms, 1.36x (3.2x) |
| Read p99, after the commit | 18.4 ms, 2.51x (4.4x) | 18.4 ms, 2.43x (5.6x) | 16.1 ms, 2.58x (4.2x) |
| Write p99, control | 16.7 ms | 16.8 ms | 13.8 ms |
| Write p99, publish | 25.5 ms, 1.41x (3.0x) | 28.7 ms, 1.52x (3.8x) | 24.6 ms, 1.60x (3.7x) |
| Write p99, after the commit | 30.6 ms, 1.75x (3.9x) | 27.4 ms, 1.40x (6.0x) | 24.9 ms, 1.67x (4.0x) |
| Nodes inside the bound in all intervals | 2 of 40 | 1 of 40 | 1 of 40 |

A node commits about 290 times in the control interval, so a few requests decide its p99 and the worst ratios
are noisy. After the commit, queries also make their [first reads of the new index](#reads-of-a-new-index).

The final verification is not paced. In three of twelve loaded runs, some nodes' queries were still running when the others began
to verify their indexes at full speed. Those queries, outside the measured intervals, took up to 4.9 s.

## A store node fails at peak

In the same workload, one store node is killed or paused 4 s into the publish and returns 6 s later. Or its
disk drops to 10 MiB/s, 8 s into the publish, for the rest of it. Each cell has three runs of commit 64e8bf0, each
with a different node; the third is the preferred leader of the metadata group. The latencies are the slowest
request on any of the 40 nodes during the publish.

| Fault | Remote read, ms | Durable write, ms | Rate, MB/s | Lowest Jain index |
|---|---|---|---|---|
| None | 153, 63, 47 | 172, 69, 71 | 379, 401, 357 | 0.998 |
| SIGKILL and restart | 79, 79, 93 | 101, 128, 114 | 402, 420, 342 | 1.000 |
| SIGSTOP and SIGCONT | 78, 96, 146 | 142, 149, 199 | 392, 384, 350 | 1.000 |
| Slow disk | 290, 508, 155 | 284, 641, 239 | 308, 283, 285 | 0.985 |

No request failed, and every build committed on its first attempt. The node with the slow disk gave up its
leaderships after 2 to 7 s. A request is timed from its scheduled arrival, so a read's latency includes the wait
for its process's stalled commit.

## One slow follower

Four compute nodes publish 192 MiB each (`workloads/scale-out.toml` with `run.finish_at=16s`) to three store nodes.
A fifth runs `workloads/slowed-follower.toml`: 1,500 requests per second, 15% of them commits. The disk of
one follower of its database is capped at 20 MiB/s. These are four consecutive runs of commit 306e2b0 on one
cluster, with `buffer.size = "8MiB"`. The store nodes and the fifth compute node have 8 cores.

| Control p99 in ms: reads, writes | Ratios in the first 20 s of the publishes | Publish time, s | Steal time | Inside the bound |
|---|---|---|---|---|
| 8.8, 13.5 | 1.15, 1.19 | 28.5 | 1.2% | Yes |
| 27.1, 41.9 | 0.75, 0.85 | 29.6 | 0.1% | Yes |
| 17.5, 32.7 | 2.84, 2.30 | 31.1 to 31.2 | 1.2% | **No** |
| 14.1, 23.1 | 1.46, 1.98 | 29.8 | 3.9% | **No** |

Steal time is the fifth node's `max_steal_fraction`: the share of its CPU time that the host took, in the worst interval.
It excludes the store machines. The leader's machine averaged about 4% over the series, and the control's p99 varied
by a factor of 3, so these runs do not separate the follower's effect from the host's.

## One publish into a slow store

`workloads/slowed-store.toml` publishes from an 8-core compute node that also serves those 1,500 requests per
second. All three store disks are capped at 50 MiB/s. These are six runs of commit 306e2b0 on the same cluster, with alternating sizes.
A ratio is the p99 over the control's, for reads or writes, whichever is higher.

| Index size | Rate, MB/s | Control write p99, ms | Ratio during the publish | Ratio in the 10 s after it | Steal time, % | Inside the bound |
|---|---|---|---|---|---|---|
| 128 MiB | 23, 47, 74 | 37, 14, 11 | 0.91, 1.05, 1.12 | 0.83, 0.92, 1.09 | 1.9, 0.5, 0.5 | Yes, yes, yes |
| 2 GiB | 30, 68, 67 | 33, 14, 11 | 2.42, 1.17, 1.62 | 4.12, 1.05, 1.14 | 15.4, 0.3, 0.3 | **No**, yes, **no** |

In the first run of each size, the leader's machine also averaged 6 to 9% steal time; in the others, under 1%.
The last 2 GiB run exceeded the bound with a write p99 of 18.5 ms during the publish.

Some virtual machines stall their network while they return freed memory to their host. A plain `rm` of a
512 MiB file causes stalls of 42 to 64 ms. [Deletion at the full adaptive rate](../docs/internals/pacing.md) causes them too.

## One publish on a limited link

One 8-core compute node publishes 1 GiB to seven store nodes, with every link capped at 1 Gbit/s. A cell
has the median and range in MB/s of three or four alternating runs on an idle store.

| `upload.replication` | Copies that the compute node sends | Spatial | Vector |
|---|---|---|---|
| `relay` (default) | 1 | 226 (199-229) | 136 (88-148) |
| `fan_out` | 3 | 80 (76-81) | 50 (48-51) |

[The journal](replication-scheme.md) has the figures under load, and those of erasure coding.

## Reads of a new index

A read goes to a log replica. If that node holds no copy of the extent, the client asks a holder at the same
time. A process learns the holders of 1,024 extents (4 GiB of pages) from one read that takes two round
trips, and remembers 128 such groups. With 3 store nodes, every replica holds every extent.

Three runs of `workloads/extent-reads.toml` with 12 store nodes, with the staged files deleted afterwards:

| Page | p50 in ms | p99 in ms |
|---|---|---|
| Logged, in the store's page cache | 2.2, 2.4, 2.4 | 4.9, 5.1, 6.0 |
| In an extent, during the first 8 s after the commit | 2.8, 5.8, 3.0 | 11, 26, 12 |

The first read of an extent's page goes to the disk, unless [the leader has cached it](../docs/internals/pacing.md), and a process's first read from a holder includes a TLS
handshake. The p99 after a commit was the same for 512 MiB and 2 GiB.

On a virtual machine, deleting the staged files can [stall the network](#one-publish-into-a-slow-store).

## On one machine

One otherwise idle VM with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk; three store nodes, no TLS.
Each compute node has 64 query processes and 50,000 relations. Each column is one run of commit c23b8a4, which
verified every page after SIGKILL of every node and had no violation.

```sh
pagestage bench run workloads/index-150gb.toml --json | jq -f workloads/summarize-report.jq
```

**No disk here holds 150 GB.** That workload stages three of four 1 GiB segments on tmpfs, and its pages compress
by 18. `index-incompressible` stages on tmpfs. Both turn pacing off; `forty-nodes` has the default pacing.

| | `index-150gb` at 1 GiB | at 16 GiB | in full | `index-incompressible` | `forty-nodes` |
|---|---|---|---|---|---|
| Index size, GB | 1.07 | 17.2 | 150.3 | 21.5 | 40 x 0.134 |
| Requests per second | 10,000 | 10,000 | 10,000 | 10,000 | 20,000 |
| Write + publish, s | 1.3 + 0.27 | 16 + 3.4 | 200 + 44 | 45 + 71 | 2.6 + 45 |
| Seconds per GB | 1.47 | 1.13 | 1.62 | 5.4 | 8.9 |
| Publish rate, MB/s | 3,977 | 5,027 | 3,413 | 302 | 118 |
| Longest fence hold, ms | 0.11 | 0.20 | 0.09 | 0.12 | 0.23 |
| Peak resident set per service, MiB | 61 | 79 | 346 | 151 | 88 |
| Private memory and page tables of a node's queries, MiB | 134 | 140 | 190 | 143 | 130 |
| Peak resident set per store node, MiB | 104 | 112 | 222 | 151 | 1,941 |
| Remote read p99 in control, publish; ms | 1.0, 2.6 | 0.7, 2.3 | 0.6, 22 | 0.7, **23,000** | 1.2, 1.3 |
| Durable write p99 in control, publish; ms | 2.8, 5.8 | 2.4, 6.1 | 2.3, 52 | 2.8, **23,000** | 6.5, 14 |

- The 150 GB build took 404 MiB: the service with the shared page hashes, 2 MiB in the builder, and 56 MiB more in
  the query processes. The budget of 256 MiB + 16 bytes per page is 536 MiB.
- Its time per GB is 1.1 times that of 1 GiB, and 1.4 times that of 16 GiB, which fits in the page cache.
- No run is inside the foreground bound. Without pacing, incompressible pages saturate the shared disk and the
  queries fall behind.
- A new VM can be several times slower on memory that it has never used. This one filled and emptied its tmpfs first.

## Capacity for 40 x 150 GB (extrapolated)

**No run had this size or this hardware.** The table assumes NVMe disks and 10 Gbit/s links, so that each
store node takes in 1.25 GB/s. It applies the fractions of the roofline measured above, 95% idle and 46%
under load, at twelve times the measured rate per node.

| Store nodes | Spatial (ratio 2.0): idle, loaded | Vector (ratio 1.26): idle, loaded | Disk per node: spatial, vector |
|---|---|---|---|
| 3 | 42, 87 min | 67, 138 min | 6.0, 9.5 TB |
| 6 | 21, 43 min | 33, 69 min | 3.0, 4.8 TB |
| 12 | 11, 22 min | 17, 35 min | 1.5, 2.4 TB |
| 24 | 5.3, 11 min | 8.4, 17 min | 0.75, 1.2 TB |

The time is 6 TB x 3 copies / (ratio x nodes x 1.25 GB/s x fraction). The disks hold the old and the new
indexes; tables and headroom for a lost node are extra.

One 150 GB index alone sends one copy over its compute node's link. On an idle store at 88% of 10 Gbit/s, the lower fraction
measured at 1 Gbit/s, that takes 1.1 minutes for spatial pages and 1.8 for vector pages. Those rates need 11 to
14 cores on the compute node. Five minutes need about four cores, and a third of the link for vector pages.

## Power loss and restarts

These runs used 4 store machines and 2 compute machines without a disk cap, under `pagestage fault load`.
A power loss kills the machine's processes and discards its unsynced writes.
[guarantees.md](../docs/internals/testing.md#on-separate-machines) has the commands.

| Fault in a run of 4.5 minutes, commit 64e8bf0 | Count |
|---|---|
| Power loss of one store node | 3 |
| Power loss of one compute node; of both | 4; 1 |
| Power loss of all nodes at once | 3 |
| A store machine destroyed and replaced | 1 |

Four power losses interrupted a `finish`. `pagestage fault check` found no violation in 204,578 operations with
1,861 committed builds, nor in the replicas, the staging directories or the store disks.

A run of commit 2918ec0 had power losses of one store node, each compute node and all nodes, and one replaced store
machine. Its 134,301 operations with 999 commits had no violation either; its store disks were not inspected.

Separately, three rolling restarts of a 3-node store during two publishes failed none of 2,000
requests per second; the slowest took 110 ms.
