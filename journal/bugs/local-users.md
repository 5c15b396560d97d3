# Any local user could read and replace the data of a cluster without TLS

**Found by** an independent test by a model. A user who could not read the directory of a default `cluster up` found its port, learned the cluster id
from a refusal, exported a relation and replaced it.

**Cause.** A listener without TLS gave every role to every loopback client.

**Fix.** The listener asks the kernel (`sock_diag`) who owns the client's socket, and admits only its own user and root. A client likewise
refuses [a server of a third user](untrusted-listener.md), who could take a stopped node's port and receive pages. TLS by default was rejected: it leaves existing clusters
open, and a PostgreSQL server could no longer write with the directory's `client.toml`.

**Test.** `without_tls_both_ends_refuse_another_user`, which needs root.

**Cost.** One netlink request at each end of a new connection. Programs of different users need TLS, as does a kernel without `CONFIG_INET_DIAG`.

The monitoring endpoints on loopback stay open to all users. They have no pages and accept no change.
