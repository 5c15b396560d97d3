# The shipper sent WAL that could not restore the server

**Found by** an independent test by a model.

**Symptom.** (1) One damaged bit in an obsolete local record made every later restore fail. (2) After a crash without the extension and with `wal_level = minimal`, a restore returned an empty table.
(3) A start with a changed setting that was interrupted at one point was refused from then on, or overwrote a record that a standby had received.

**Cause.** (1) The shipper read the whole last page from the local file again, although no start verifies the bytes before the checkpoint. (2) A run without the extension was recognized only by
its checkpoint. (3) The server wrote the record of the change while `pg_control` still said "shut down", and a start from that state continues the WAL at the checkpoint.

**Fix.** (1) The shipper reads each byte once, and takes the first page's prefix from the store. (2) `wal_level = minimal` in `pg_control` requires a new base copy. (3) Patch 0060 changes the state first.

**Tests.** `damaged_local_wal_does_not_replace_the_wal_in_the_store`, `crash_with_minimal_wal_and_without_the_extension_leads_to_a_new_base_copy`. (3) needs a delayed system call, and is tested by a script.

**Cost.** One page read per start. An interruption in (3) counts as a crash.
