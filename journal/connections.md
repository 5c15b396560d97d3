# Idle connections without threads

## Problem

Each PostgreSQL backend kept a connection, and with it a thread, on every store node that it had read from. Forty servers reached the default limit of 8,192 at about 200 backends each.
Idle sessions then blocked the reads of other servers, and `cluster status` showed nothing. With `max_connections = 32`, `measure_store point-read 200` failed after 30 s with "it has its max_connections of 32".

## Decision

Idle foreground connections wait in epoll (R17). The free threads wait in epoll themselves, for one event each, so a request needs no hand-over between threads. Handshakes use the same threads,
because a backend can start a connection for a prefetch and then go idle. Connections and request slots are shared by role and address, in two tables that perform no I/O.

To close a connection, the node only shuts its socket down. The task then reads the end of its stream, whether it is parked, queued or running, so no state needs a second path to its end.

These options were rejected without being built:

- A higher limit alone. 8,000 connections cost 8,034 threads and 295 MiB.
- One poller thread that hands requests to workers. It adds a wake-up to each read, and would decrypt all TLS traffic on one core.
- A slot before the request is read. An operator's request or a heartbeat would then wait behind reads, so a thread reads first and queues the decoded request.

## What failed

The first version kept a thread on its connection for only 5 ms. A read after a pause of 10 ms then took 132 to 138 µs at the median, against 98 to 125 µs before.
A thread now waits for a second while at most an eighth of the slots are held, which gives a lightly loaded node the earlier path.

The reads still seemed 15 to 28 µs slower after that. The baseline had been compiled without incremental code generation, and the candidate with it, so the first comparison also overstated the cost of epoll.
With equal settings the ranges overlap:

| Median of a one-page read, three alternating runs at a load of 70 to 110 on 32 cores | Before | After |
|---|---|---|
| One client | 22.0, 21.6, 18.9 µs | 23.8, 20.0, 22.8 µs |
| One client that pauses for 10 ms | 123, 147, 123 µs | 141, 139, 123 µs |
| 8,000 clients in turn | 44, 99, 73 µs | 60, 48, 59 µs |

A difference of 1 to 2 µs is below what that machine could resolve.

## Limits

The machine's descriptor limit of 20,000 allowed 14,488 connections; 14,000 with TLS took 295 threads and 172 MiB. Without TLS, all clients have one role and one address, and so one share.
A client that does not read its responses holds a slot for up to 30 s.
