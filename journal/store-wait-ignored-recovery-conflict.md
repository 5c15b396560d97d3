# A standby backend's wait for the store ignored recovery conflicts

**Found by** a model. With the packets of one reading backend dropped, replay of a `TRUNCATE` still waited after 30 s, although `max_standby_streaming_delay` was 1 s.

**Cause.** The interrupt callback checked only cancel and termination requests. PostgreSQL 17 keeps a pending recovery conflict in private variables.

**Fix.** Patch 0322 exports that state. The wait ends, and the backend raises the server's own error. A conflict that ends the session, as in a subtransaction, first raises the error
of a cancelled wait, because an exit would not unwind the extension's frames.

**Test.** The scenario `blocked-read-ignores-recovery-conflict`.

**Cost.** One more flag in each interrupt check.
