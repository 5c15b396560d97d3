# Tables that an unpatched server wrote in the store's tablespace became unreadable

**Found by** an independent test by a model.

**Symptom.** After a clean shutdown, an unpatched server started and reloaded a table of the store's tablespace. With the extension again, the table failed with "does not exist in the store".

**Cause.** Nothing in a cleanly stopped directory stops an unpatched server, and the next start accepted its checkpoint like that of a single-user session.

**Fix.** After a foreign checkpoint, the start is refused while a logged relation of that tablespace has pages in a local file. The rows stay readable for the unpatched server, which can move them.

**Test.** `table_that_an_unpatched_server_wrote_in_the_tablespace_is_refused_until_it_moves`.

**Cost.** One listing of the tablespace's directory in such a start.

**Limit.** A relation that the unpatched server left empty is not recognized, and has no storage until `TRUNCATE` or `REINDEX`. No promise is broken: it has no row to lose, each access
fails with an error, and only the patched server is promised to refuse a start without the extension. An empty file is also what reserves a dropped number, so it cannot decide a refusal.
