# A node without a store stayed ready, and a standby could not be scraped

**Found by** an independent test by a model. After 30 s without a store, a PostgreSQL server answered `/ready` with 200 and no alert would fire. Prometheus's
TLS settings refused a standby with the reader's certificate.

**Cause.** Readiness meant only that the service had started. The reader's certificate was not valid for a server, and names no host.

**Fix.** A writer is ready while it has its read lease, without which it answers nothing, and a standby while the store has answered within the same 9 s.
`pagestage_compute_attached` follows readiness, so its alert fires. The reader's certificate is valid for a server, and a second scrape job verifies its role's name.

**Tests.** `compute_node_is_ready_only_while_the_store_answers`, `primary_and_standby_are_ready_only_while_the_store_answers` and
`https_endpoint_requires_a_certificate_of_the_cluster`.

**Cost.** A standby that needs over 9 s to receive one backlog of WAL is unready meanwhile. Standbys are listed in `prometheus.yml` by hand.
