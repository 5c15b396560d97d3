# A standby's WAL stream failed at its promotion

An independent test by a model saw it, and a test reproduced it.

**Symptom.** `pg_receivewal` failed with "server reported unexpected next timeline 0".

**Cause.** A WAL sender assumed that a promotion ends its timeline. Here the timeline continues.

**Fix.** With patch 0152, it continues as the WAL sender of a primary. Replay also wakes it, which on a stock standby the WAL receiver does.

**Test.** `wal_stream_of_a_standby_continues_after_its_promotion`.

**Cost.** None.
