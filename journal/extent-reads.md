# Reads of extents

## Problem

[Runs on separate machines](scale-out.md) left two misses. With 12 store nodes, a page of an extent cost
1.6 logged pages. And in the seconds after a commit, the p99 was 135 ms for reads and 185 ms for writes,
more with a larger index.

All figures are from virtual machines with TLS and about 2 ms per round trip. Their hosts are shared: the
same control interval had a p99 of 4 to 15 ms. Old and new code ran alternately, and every page was verified.

## The second round trip

The log replica knows whether a logged page overrides the extent, and a holder has the bytes. The client
asked both at once only if it had read that very extent before. A 150 GB index has 36,000 extents, so each
of 64 processes would have needed tens of thousands of slow reads.

| Option | Verdict |
|---|---|
| The replica fetches the page from the holder | Reasoned only. It is still two round trips, and doubles the bytes. |
| A location cache in the node's shared memory | Reasoned only. It needs a crash-safe structure, and does nothing for clients without a compute node. |
| Skip the replica if the page's last-written LSN is not after the commit | Reasoned only. Those LSNs share 65,536 buckets, so once an index is written at all, the node's other writes soon defeat the proof. The replica's answer is also what stops a replaced writer, and what reports reclaimed history. |
| After a miss, fetch the locations of 1,024 neighbouring extents | Chosen (10a3778). A process misses 35 times per 150 GB, and keeps 24 bytes per extent. No read waits for the listing, and a stale location costs only time. |

`workloads/extent-reads.toml`, 12 store nodes, 8 processes, 2 GiB. Each cell has three runs, and is the
latency in the 8 s after the commit over that of logged pages before the build.

| Code | Connections to holders | p50 ratio | p99 ratio |
|---|---|---|---|
| Before | Opened by these reads | 1.66, 1.94, 2.32 | 3.2, 3.4, 5.7 |
| After | Opened by these reads | 1.27, 1.29, 2.44 | 2.0, 2.3, 5.2 |
| Before | Open; half the reads go to an earlier 256 MiB index | 1.39, 1.42, 1.56 | 2.0, 2.3, 2.3 |
| After | The same | 1.02, 1.18, 1.19 | 0.9, 1.3, 2.1 |

The run at 2.44 is unexplained. A program that alternates the two kinds of read, so that noise hits both,
measured 1.35, and with one store node down 1.27, 1.18 and 1.19.

The ratio is not 1. The read waits for the slower of two round trips. And the logged pages were in the
store's page cache, while extents are written with direct I/O, so each first read goes to the disk. On one
machine with three store nodes, where there is only one request, a cold extent page took 240 to 275 µs and
a cached logged page 125 to 145 µs. About 10 µs of the difference is [decompression](extent-codec.md).

Two related defects were fixed in the same commit, and not measured by themselves. A prefetch asked only
the replica, so it fetched a redirect instead of the page. And a range in which logged pages overrode
parts of an extent took one request per remaining part; it now takes one per extent.

## Range reads were sent to every holder

Found by accident: verifying 1 GiB over a 1 Gbit/s link took 30 s, and the writer's heartbeats timed out
meanwhile. A request without a complete response after 40 ms was also sent to the next node. On a full link
every range read takes that long, and the duplicates make it longer. Since 4fe1c94, arriving bytes postpone
the duplicate, and the delay grows by 0.4 ms per block. The two changes were measured only together.

| `relation verify` of 1,074 MB, 7 store nodes | Seconds | MB received |
|---|---|---|
| Before | 29.9, 29.6, 29.5 | 4,915, 4,926, 4,865 |
| After | 10.5, 10.1, 10.9 | 1,133, 1,124, 1,125 |

The cost is that a paused node delays a 256-page read by 142 ms instead of 40 ms, and that a node which
answers slowly but steadily is left only after 3 s.

## Latency after the commit

The guesses were cold reads, decompression and the loading of extent indexes. All were wrong. With 4 store
nodes capped at 100 MiB/s, 64 processes and staging on tmpfs, the p99 in ms in the 5 s after the commit was:

| Variant | Reads | Writes |
|---|---|---|
| 2 GiB index | 98, 102, 114, 124, 191 | 110, 150, 152, 180, 236 |
| No query reads the index | 92, 100 | 154, 173 |
| `staging.deletion_rate` 256 MiB instead of 2 GiB | 99 | 133 |
| 512 MiB index | 14, 16 | 19, 21 |
| Staged files deleted only after the interval | 14, 19, 20 | 19, 23, 26 |
| The same, 512 MiB | 17, 18, 20 | 23, 28, 29 |
| The same, 2 GiB, with listings | 12, 13, 19 | 19, 19, 30 |
| The same, and no query reads the index | 4.4, 4.8, 6.0 | 11, 11, 13 |

The timeline showed single stalls, 2.2 s apart. The machines have a memory balloon with free page
reporting, whose `page_reporting_delay_ms` is 2000. Without pagestage, a UDP echo between two of them had
no round trip over 30 ms for 10 s. Two seconds after `rm` of a 2 GiB file on tmpfs it stalled for 60 to 190
ms, four times, 2.2 s apart, in both of two runs. So the stalls come from the virtual machine, when it
returns freed memory to its host, and a larger index frees more. Reporting was not switched off to confirm
the mechanism. Slower deletion does not shorten the stalls, so nothing was changed.

What remains does not grow with the index. It is there only if the index is read, and the first table
shows most of it gone once connections are open: each process connects to each holder once in its life,
which costs two more round trips. Connecting to all members in advance would hide that from the benchmark,
and would cost every short-lived process a TLS handshake per store node, so it was not done.
