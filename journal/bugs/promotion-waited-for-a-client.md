# A promotion waited for a client that did not read

**Found by** an independent test by a model.

**Symptom.** One client of the standby did not read its large result. The promotion fenced the primary, and then waited until that client read or
disconnected. Replay could wait in the same way, beyond `max_standby_streaming_delay`.

**Cause.** A backend that is blocked in a write ignores recovery conflicts, as in stock PostgreSQL. That became common once a promotion cancelled every older snapshot.

**Fix.** Patch 77: if a cancelled backend's write has made no progress for 1 s, it shuts its socket down, and ends as after a lost connection. Rejected: `SIGTERM`,
which a backend ignores while it is blocked in the report of the conflict, and disconnecting at once, which would deny a reading client its error.

**Test.** `promotion_disconnects_a_client_that_does_not_read` and `replay_disconnects_a_client_that_does_not_read_only_after_a_conflict`.

**Cost.** Such a client loses its connection, and gets no SQLSTATE 40001.
