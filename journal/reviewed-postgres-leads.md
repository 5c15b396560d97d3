# Leads in the PostgreSQL integration that break no promise

Independent tests by models left these leads. A model reviewed them.

## "invalid page pd_lower 0" at a standby's start

It is a fault of `wal_consistency_checking`, not of redo. With `full_page_writes = off`, the store can have zeros for a page that `VACUUM` has truncated and
an insertion has added again. Redo skips the earlier records of that page, and fails unless the truncation follows. The check compared the zeros with the record's image.

`redo_passes_a_page_that_was_truncated_and_extended_again` reproduced the message with the option. Without it, a standby and a crash recovery had the right
rows. Patch 0154 makes the check skip such a page until recovery is consistent.

## Effects outside the server that precede the store's copy of their WAL

These were reviewed by reading. A subscriber's changes of slots were a [real fault](bugs/subscriber-changed-slots-early.md).

| Effect | Why it is no fault |
|---|---|
| A synchronization drops the slot of an interrupted copy | The drop tolerates a missing slot, so every earlier state can repeat it. |
| A subscriber's confirmations | They wait for the store. |
| The remote commit of `postgres_fdw` or `dblink`, and `COPY TO` a file or program | They precede the local commit in stock PostgreSQL too, and any abort or crash keeps them. |
| `NOTIFY` | It is delivered after the commit's wait for the store. |
