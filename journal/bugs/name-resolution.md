# Name resolution in query processes

**Problem.** Each new connection called `getaddrinfo`, which retries after a signal. With a name server that does not
answer, a query ran past `statement_timeout`. The log writer and the heartbeat could block in the same call.

These options were compared by reading; only the last was built.

| Option | Result |
|---|---|
| `getaddrinfo_a`, or a thread per lookup in the caller | A query process may start no thread. |
| A non-blocking DNS client | It bypasses `nsswitch.conf`, so names could resolve differently than for other programs. Queries would be cancellable, but would still fail while the name server is down. |
| Resolve once at the start | A replaced machine with the same name would never be found. |
| The service resolves, and publishes a table in shared memory | Chosen. A query never waits, an outage of the name server leaves the last addresses in use, and the node sends one lookup per name and 5 s instead of one per connection. |

The cost is that a changed address is used up to 5 s later. The service's start, store nodes and commands still call
the system's resolver directly.
