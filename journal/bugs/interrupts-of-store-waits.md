# A wait for the store missed some interrupts, and misreported others

**Found by** independent tests by models, with a publish that a rate cap had slowed.

| Input | Stock PostgreSQL | With the extension |
|---|---|---|
| `pg_terminate_backend` | FATAL 57P01 | ERROR 57014, and then the FATAL |
| `transaction_timeout` | FATAL 25P04 | ERROR 57014, and then the FATAL |
| A killed client, with `client_connection_check_interval` | The locks are released at once | An `INSERT` waited 8.9 s for the publish |

**Cause.** The extension had one list of the flags that end a wait, and another of those for which it let the server raise the error.
The second list omitted every interrupt that ends the session, because a FATAL error runs no Rust destructor. The first omitted the check of the client's connection.

**Fix.** There is one list, and after any interrupted wait the server's `ProcessInterrupts` raises the error.
Skipping destructors there is no new risk: the storage manager's call has returned, and every server function that the extension calls can already end the session.
The connection is checked with `poll`, because `pq_check_connection` can raise an error inside the storage manager. The flag stays set, so the server repeats the check and reports it.

**Rejected.** `ExitOnAnyError` turns the extension's own error into a FATAL after the unwinding, but the extension would have to copy the server's message for each kind of process.
`emit_log_hook` runs after all unwinding, but only for errors that reach the log.

**Tests.** `every_interrupt_ends_a_publish` and `every_interrupt_ends_a_read_during_an_outage`.
