# A standby backend's wait for the store ignored recovery conflicts

**Found by** a model. With the packets of one reading backend dropped, replay of a `TRUNCATE` still waited after 30 s, although `max_standby_streaming_delay` was 1 s.

**Cause.** The interrupt callback checked only cancel and termination requests. PostgreSQL 17 keeps a pending recovery conflict in private variables.

**Fix.** Patch 0322 exports that state. The wait ends, and the backend raises the server's own error. A conflict that ends the session, as in a subtransaction, first raises an error
with the conflict's SQLSTATE, because an exit would not unwind the extension's frames. A review by a model found that this error had the SQLSTATE of a cancel, 57014, on which clients do not retry.

**Test.** The scenario `blocked-read-ignores-recovery-conflict`.

**Second bug.** The same review found that replay still waited if a record changes the page that the blocked backend is reading (`blocked-read-stalls-replay-of-same-page`). The startup process then waits for that buffer's I/O,
which signals no conflict. It takes a fault that blocks both the backend's connections and new ones, but not the WAL's. After each second of that wait, the startup process now raises the conflict of a buffer pin once the delay has passed. The second keeps ordinary reads from being cancelled on a standby that lags.

**Cost.** One more flag in each interrupt check.
