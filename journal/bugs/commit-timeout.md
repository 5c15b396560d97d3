# `statement_timeout` did not end a commit's wait

Known from an audit, and reproduced by an independent test by a model: in an outage, an `INSERT` with a timeout of 1 s still waited after 40 s.

**Cause.** The server disables `statement_timeout` and `transaction_timeout` before it commits.

**Fix.** The wait reads their finish times, and treats the earlier one like a cancel request: after one more second it closes the connection, and the
[commit stays invisible](abandoned-commits.md). That second keeps a statement that ends just before its timeout from losing its connection.

**Test.** `timeout_ends_the_connection_of_a_waiting_commit`.

**Cost.** The client gets a closed connection instead of an error, because the outcome is open.
