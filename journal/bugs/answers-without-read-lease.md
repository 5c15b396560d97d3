# A replaced primary still answered from its catalogs

Found by an independent test by a model. A primary that was cut off reported its successor's new table and prepared transaction as missing, accepted a dropped role,
and listed dropped tables in `pg_stat_user_tables`.

**Cause.** The check of the [read lease](../read-lease.md) listed what must wait, and ran only when a statement's execution began. Errors of parse analysis came
earlier, and logins were not checked.

**Fix.** Everything waits unless `read_lease/exemptions.rs` lists it. Without the lease, the analyzed query is checked node by node, and a cached query is analyzed
again. An error waits before its report, unless its statement has seen the lease or its class describes this server, such as a cancel. A login waits unless its role
is a superuser or has `pg_monitor`. One that would occupy a reserved connection slot is refused, because PostgreSQL checks those slots only after authentication.
Classifying the raw statement was rejected: names of types, operators and functions can also refer to a successor's objects.

**Tests.** `results_and_errors_that_depend_on_catalogs_wait_for_the_read_lease` and `logins_wait_for_the_read_lease_except_those_of_operators`.
The scenario `replaced-primary-reports-missing-table` has a real partition, and `cached_query_waits_through_an_outage_that_outlasts_the_read_lease` a real outage.
Tests of the first seconds of an outage use `Testbed::begin_outage`, which suspends the check, so they do not depend on the machine's speed.

**Cost.** From 9 s into an outage, these wait too: ordinary logins, errors (also a mistyped monitoring query), joins of monitoring views with catalogs, statistics
of tables and databases, `DO`, `EXPLAIN`, `FETCH`, `PREPARE` and `EXECUTE`.

**By design.** An operator's login is checked against this server's roles, and monitoring views show its names for roles and databases. They describe this server, and such
a session gets no other answer without the lease.
