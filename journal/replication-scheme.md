# How extents get their redundancy

## Problem

The aim is one 150 GB index in under 5 minutes on 10 Gbit/s. Vector pages compress by 1.26, and the compute
node sent all three copies: 357 GB, or 4.8 minutes at line rate, on the link that its queries use.

## Options

All four were built on the real upload and read path.

| Scheme | Data flow | Commits |
|---|---|---|
| Fan-out | The compute node sends three copies. | `upload.replication = "fan_out"` |
| Chain | It sends one, and each holder passes the extent to the next. | 7395e38, removed by be6e3f6 |
| Relay | It sends one, and that holder passes the extent to both others. | 7395e38; the default since be6e3f6 |
| Erasure code | It sends four data and two parity shards (`reed-solomon-simd`). A data shard is an ordinary extent of 128 pages, so a healthy read decodes nothing. | 5a3fa08, removed by b036a61 |

In textbook chain replication the head forwards the data and the tail acknowledges. That was not built. A
node would hold a credit while it waits for the next node's, so chains that cross could deadlock, and the
writer could not tell which node had failed. Here the writer keeps one connection, credit and
acknowledgement per copy, as with fan-out, and only tells a holder where to fetch the bytes. The source
keeps them in memory without a credit. If the fetch fails for any reason, the writer sends that copy itself
under the same credit. Placement, prepare, repair, drain, scrub and all disk formats are therefore unchanged.

## Measurements

Virtual machines on shared hosts, with TLS and about 2 ms per round trip: one 8-core compute node and seven
store nodes. Either every link was capped at 1 Gbit/s, a tenth of the target, or every store disk at 30
MiB/s. The index had 1 GiB. Schemes ran alternately, three to five times each, and every page was verified.
A cell is the median, with the range in parentheses.

| Per GB of index | Fan-out | Chain, relay | Erasure code |
|---|---|---|---|
| GB sent by the compute node: spatial, vector | 1.54, 2.44 | 0.51, 0.81 | 0.77, 1.22 |
| GB stored: spatial, vector | 1.51, 2.40 | 1.51, 2.40 | 0.76, 1.20 |
| CPU seconds of the compute node's service, spatial | 6.0 | 5.5 | 6.1 |

| Idle, MB/s | Fan-out | Chain | Relay | Erasure code |
|---|---|---|---|---|
| Capped links, spatial | 80 (76-81) | 215 (199-216) | 226 (199-229) | 155 (155-159) |
| Capped links, vector | 50 (48-51) | 137 (88-141) | 136 (88-148) | 97 (96-99) |
| Capped disks, spatial | 135 (131-137) | 140 (139-140) | 139 (134-141) | 265 (252-275) |
| Capped disks, vector | 71 (61-83) | 86 (81-89) | 85 (77-89) | 151 (135-172) |
| No cap, 2 GiB, spatial (two runs) | 219, 231 | 277, 332 | 410, 413 | |
| No cap, 2 GiB, vector (two runs) | 130, 142 | 210, 215 | 253, 275 | |
| The same with 32 workers instead of 16 (one run) | 130 | 274 | 282 | |
| All on one 8-core machine, three store nodes, spatial | 952 (882-974) | 917 (879-957) | 965 (806-980) | |
| The same, vector | 574 (458-666) | 535 (483-662) | 628 (491-677) | |

The load was 1,500 requests per second from 32 processes, with the rate controller of 570b575. The control's
p99 was about 11 ms for reads and 19 ms for writes. A cell has MB/s, then the median p99 in ms of reads and
of writes during the publish. No scheme stayed inside the foreground bound in all its runs.

| Under load | Fan-out | Chain | Relay | Erasure code |
|---|---|---|---|---|
| Capped links, spatial | 31 (29-33); 30, 44 | 93 (68-126); 18, 33 | 61 (49-85); 16, 31 | 37 (30-50); 18, 30 |
| Capped links, vector | 26 (22-30); 92, 115 | 48 (36-51); 30, 50 | 61 (49-68); 24, 48 | 34 (29-45); 32, 45 |
| Capped disks, spatial | 50 (42-73); 20, 39 | 101 (61-102); 22, 41 | 98 (78-98); 26, 57 | 162 (82-178); 16, 29 |
| Capped disks, vector | 24 (24-26); 81, 129 | 57 (43-60); 52, 76 | 58 (52-71); 26, 60 | 28 (27-82); 38, 58 |

The earlier controller did not see the compute node's link. With it, on capped links, fan-out drove the read
p99 to 8 and 14 s, the erasure code to 1.7 and 5.5 s, and chain and relay to 110 to 350 ms (one run per content).

### Losing a node

Twelve store nodes with disks capped at 100 MiB/s held 1 GiB of incompressible pages in each scheme. One
program alternated the kinds of read, 600 of each, three times. A logged page took 3.5 to 4.0 ms.

| | Three copies | Erasure code |
|---|---|---|
| Single-page read, p50 in ms | 4.4, 4.5, 4.7 | 4.3, 4.7, 4.8 |
| The same, with the page's first holder killed | 4.7, 4.9, 5.0 | 17, 19, 18 |
| Its p99 | 16, 23, 17 | 64, 81, 66 |
| MB lost with one disk | 261 | 152 |
| MB sent to rebuild them | 261 | 607 |
| Seconds to rebuild them | 2.4, 2.2, 2.3 | 3.8, 3.9, 4.3 |

A degraded read takes two rounds of four requests, one for the length table and one for the frame. Caching
the table would remove a round. Its p99 includes 40 ms that each process waits for the dead holder once a second.

### Where a relay might lose

It adds a hop, and moves traffic to the links between store nodes. Three alternating runs each, unless noted:

| Case | Fan-out | Relay |
|---|---|---|
| One of seven store links at a tenth of the rate, vector, MB/s | 49, 50, 50 | 115, 130, 138 |
| 24 builds into four capped disks, one at a fifth of the rate: seconds until one compute node's 12 are done | 12.2, 13.0, 13.3 | 12.3, 12.6, 12.7 |
| Two uncapped compute nodes into three capped store links: seconds until both are done | 16.5, 16.5, 18.8 | 12.2, 13.4, 15.3 |
| The same under load, 768 MiB each: seconds; the worse read p99 in ms | 29, 34; 463, 77 (a third run did not start) | 39, 25, 26; 107, 57, 26 |
| One machine, 4 MiB index, MB/s (five runs) | 93 (83-140) | 103 (89-135) |
| One machine, 32 MiB index, MB/s (five runs) | 514 (476-573) | 465 (410-543) |

With 24 builds, the compute nodes sent 1.8 copies on average: a source keeps at most 32 extents, each for at
most 5 s, and the recipients' credits presumably came later than that. It cost nothing, because the disks were the limit.
With a partition between two pairs of the seven store nodes, spatial pages on capped links still published at
133 to 170 MB/s. 580 fault schedules and the sweep of 105 crash points found no violation with the relay.

Wrong guess: that a store node should avoid a source for 10 s after any failed fetch. A node that had just
restarted then relayed nothing. Only a timeout does that now, because a refused connection costs no time.

## Choice

The relay. Where the compute node's link binds, it is 2.7 to 2.8 times as fast as fan-out and 1.4 to 1.5 times
as fast as the erasure code. It costs up to 128 MiB more memory per store node, and perhaps 10% on a 32 MiB
index. A 150 GB vector index puts 119 GB on the link, so five minutes need a third of 10 Gbit/s.

The chain moves the same bytes, and is equal within the noise wherever a cap binds. It has one more hop in
series, so without a cap it needed twice the workers, and their memory, for the relay's rate.

The erasure code wins where the store's disks bind, by 1.8 to 1.9 times, and halves the space. That is the
case when 40 nodes publish at once, so it is the next step if that time or the space matters most. It was
removed for these reasons:

- It needs six store nodes, and seven to rebuild after a loss. Smaller stores would need copies as well.
- Both schemes survive two lost disks. But 20 sets of three disks lose a stripe, and one set loses a
  replicated extent. Repair also sends 2.3 times the bytes and took 1.7 times as long, so the time in which
  a third loss is fatal is longer. Durability would be lower than that of three copies.
- Each page has one holder. A read cannot go elsewhere when that node is slow or restarts, and takes almost
  four times as long meanwhile.
- It was not complete. It lacked drain, writes with five of six nodes, the history checker's rules, and a new
  extent format version: a 0.1.0 store node would delete the parity shards, which no manifest lists.

Not tried: sending one copy and computing the parity on the first holder, which would combine both gains.
