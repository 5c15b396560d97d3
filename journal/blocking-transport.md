# One blocking transport for clients and servers

## Problem

A query process may not start a thread, so it cannot run an asynchronous runtime's reactor in the
background. It still needs deadlines, TLS, several requests in flight and a way around a paused store
node. A store node serves up to 40 x 64 such processes.

## Options

Only the last one was built; the others were reasoned about.

| Option | Against it |
|---|---|
| Route reads through the service process | Two more context switches per read, and one process on every read's path. |
| tokio on the store, blocking sockets in the client | Framing and TLS exist twice. A page read is a blocking `pread`, which needs a hop to a blocking pool and back. Bulk tasks cannot get a lower scheduler priority than foreground tasks on the same threads. |
| **One connection type on a non-blocking socket and `poll`, with a server thread per connection** | 2,560 mostly idle threads per store node at full scale. |

## Details that mattered

- A paused node's kernel still accepts connections, so a blocking connect or TLS handshake would stall
  a read for its whole timeout. Connecting is therefore non-blocking, and the hello is pipelined with
  the first request.
- After 40 ms of silence a request also goes to the next replica. The losing connection stays open:
  closing it would make every process reconnect to the paused node and fill its backlog. Its late
  response is discarded by position, and shows that the node is back.
- Fault points are files in a directory, not the `fail` crate. A test must pause one thread of one
  process out of dozens and release it from outside; `fail` keeps its configuration per process.
- The first TLS provider was `ring`. rustls deprecates it, so the provider is `aws-lc-rs`.
