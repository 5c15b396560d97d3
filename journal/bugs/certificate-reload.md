# Reloading certificates

**Problem.** SIGHUP had its default action, so it ended a node, and systemd counts that as a clean exit and did not
restart it. A renewal needed a restart of every node, and of PostgreSQL.

| Option | Result |
|---|---|
| Reload only at SIGHUP | Rejected without building it. The signal reaches one process. A compute node has 64 attached processes with their own clients, and the host owns their signals. It would need a counter in shared memory, and a hook in each host. |
| Watch the files with inotify | Rejected: it needs a thread or a descriptor in each query process. |
| Compare `stat` results for each connection | Rejected: it misses two writes within one timestamp tick, and saves little beside a TLS handshake. |
| Read and compare the files for each connection | Chosen. One type serves listeners, clients and the monitoring endpoint. Its cost was not measured; connections are long-lived. |

An automatic reload sees a renewal that is half copied, and a client does not retry a refused certificate. New contents
are therefore adopted only if the key matches, the chain verifies against the new authority file, and the role is
unchanged. The test replaces the files one at a time and connects after each step.

A node process shares one instance between its listeners and clients, so that the log line after SIGHUP and the expiry
metric describe what all of them use. That is opt-in: a lock in a static could be held at a host's `fork`.
