# Prometheus and other databases' writers could read a server's password hashes

**Found by** an audit, and reproduced by an independent test by a model: with the certificate that the documents gave to Prometheus, or
that of another compute node, `postgres restore --standby` produced a copy of the server, with `pg_authid`.

**Cause.** Every role could read everything, and monitoring had no role of its own.

**Fix.** The new role `monitor` opens no channel of the store. The WAL, the base copy and the configuration are provisional relations, so a writer may
now read another database only at `Latest` and `At`. The store also rewrites those relations into extents, whose ids are counters, and a holder does not know
an extent's relation. `ReadExtent` therefore names the extent's digest, which a replica gives only to a role that may read the relation.
Rejected: reserved relation numbers, which other hosts use for public relations; and a question from the holder to a replica, which adds a round trip.

**Tests.** `roles.rs` of `pagestage-cli`, which sends every request type with every role, and fails if a type has no case.

**Cost.** Up to 10 more bytes in `ReadExtent`, and 8 in each cached extent location. A standby needs the reader's or its own database's certificate.

Two things stay as promised. The reader's role covers all databases. Every committed relation in the store is public, which includes the catalogs of a
database whose default tablespace is the store; `docs/guide/postgres.md` says so where it offers that setup.
