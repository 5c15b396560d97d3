# Any certificate could end another holder's reader lease

**Found by** an independent test by a model: a writer read a lease's id from `cluster status --json` and released it, and an operator's export failed.

**Cause.** The random id is a lease's only credential, and the status gave it to every role.

**Fix.** The status has the id only for operators and store nodes. Recording the holder's role was rejected: all standbys share one
role, and it would change the log and the checkpoints.

**Test.** `only_an_operator_can_end_a_reader_lease_that_it_finds_in_the_status`.

**Cost.** None.

A client can take all 1,024 leases of a database. That breaks no promise: the fault model excludes a malicious holder of a certificate, and the bound is documented.
