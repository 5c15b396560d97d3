# Overload

## Problem

Linearizable reads collapsed with thousands of clients. Each reader waited on its group's condition variable, so every
confirmed heartbeat woke all of them, one after another, through the mutex that the next heartbeat response needed. Once a read took
40 ms, its client also asked both followers, again after 2 to 3 ms, and so on until the answer came.

## Changes and results

`measure_store read N` for 5 s against three store nodes on the same 8-core virtual machine; the range of three alternating runs.

| Clients | Before | Readers wait in batches | And a slow leader is hedged later |
|---|---|---|---|
| 64 | 68 to 77 thousand/s, p99 2.3 to 2.6 ms | 75 to 79, 1.6 ms | 71 to 79, 1.5 to 1.7 ms |
| 640 | 90 to 92, 27 to 39 ms | 107 to 129, 12 to 14 ms | 107 to 125, 12 to 14 ms |
| 2,560 | 1.9 to 2.1, 3.7 to 6.0 s | 58 to 80, 90 to 158 ms | 87 to 99, 62 to 71 ms |

A batch needs no limit and refuses nothing: a client has one request in flight, so latency grows with the number of clients.
The hedge delay follows the lesser of the last two latencies, so that one slow request does not delay the next failover.

Across four machines, 2,560 clients on one of them reached 7,200/s before and 12,000/s after, with a p99 of 2 s, and 640 reached
22,000 and 26,000 to 29,000/s (one run each). That client's network interface queued 1,000 packets and dropped a tenth of what it sent, so these figures
measure TCP's retransmission timer.

Reads of 8 pages at an LSN (`read-pages`) need no confirmation. They ran at 87,000 to 93,000/s with 64 clients, 53,000 to 58,000/s with 640, and 32,000
to 55,000/s with 2,560, at a p99 of 0.5 to 1.2 s. The later hedge for those reads too gave 43,000 and 54,000/s, which is no gain. It was not kept: on separate
machines their hedges move load to idle followers.

## Connections

At `max_connections` the acceptor closed every new socket, including an operator's and a restarted peer's. The role cannot select
the exceptions, because without TLS all roles are equal. A channel for operators would make an older node fail to decode the hello
instead of naming its version. So 512 more connections are accepted, and their requests decide: any but an urgent one
gets an error that names the limit, and ends the connection.
