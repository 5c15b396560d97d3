# On a full store, the commit of a drop waited while another session wrote

Found by an independent test by a model. With 500 local commits per second beside it, the first `DROP TABLE` waited until its timeout.

**First cause.** The commit's wait looked up the LSN of its WAL in the last 32 batches, at each repetition. Once its batch was overwritten, it waited for one that followed the drop, and that the store did not admit.

**Fix.** The commit looks up the LSN before it logs its drops, and a repeated wait keeps it. A request to admit the later batches was rejected, because it needs the budget for WAL that frees no space.

**Second cause.** The store refused the first batch behind the drop at once and ended the connection, but acknowledged those ahead of it only after their Raft commit. In `strace` of a stalled server, the store's log
already ended at the drop's LSN, and each new connection received only `StoreFull`. The fewer batches preceded the drop, the less likely an acknowledgement came first.

**Fix.** The store discards the appends behind a refused one, and sends `StoreFull` after the acknowledgements of those ahead of it. Other errors do not wait, because that would delay a failover.

**Tests.** `check_full_store_acknowledges_earlier_appends_before_its_refusal` pauses the apply thread, and fails without the second fix. The scenarios `full-store-stalls-commit-of-drop` and
`transaction-id-wait-blocks-large-drop` passed 20 of 20 runs each. A variant of the first with three store nodes and 20 commits per second passed 10 of 10, and had stalled in 5 of 9 with timeouts of 2 to 8 s.

**Cost.** The refusal waits for the Raft commit of the earlier appends. No message or format changes.
