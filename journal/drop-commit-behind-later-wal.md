# On a full store, the commit of a drop waited while another session wrote

Found by an independent test by a model. With 500 local commits per second beside it, the first `DROP TABLE` waited until its timeout.

**Cause.** The commit's wait looked up the LSN of its WAL in the last 32 batches, at each repetition. Once its batch was overwritten, it waited for one that followed the drop, and that the store did not admit.

**Partial fix.** The commit looks up the LSN before it logs its drops, and a repeated wait keeps it. A request to admit the later batches was rejected, because it needs the budget for WAL that frees no space.

**Open.** With three store nodes, the commit still waited in 7 of 16 runs: once until its timeout of 60 s, and six times until the run was ended after 25 s. The cause was not traced. From reading, the store refuses the batches behind the drop at once, but acknowledges
those ahead of it only after their Raft commit, and `handle_full_store` closes the connection at the refusal, which loses those acknowledgements.

**Test.** The scenario `full-store-stalls-commit-of-drop` depends on timing. It failed in each of three runs before this change, and passed in one run after it.
`transaction-id-wait-blocks-large-drop` showed the same wait in 1 of 11 runs with one store node.
