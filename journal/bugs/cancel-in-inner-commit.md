# A cancel during an inner commit was lost

Found by an independent test by a model: `REINDEX SCHEMA` and procedures ran to their end after `statement_timeout` had expired during one of their commits.

**Cause.** Every commit that had created a relation, or whose wait was interrupted, discarded a pending cancel request.

**Fix.** Only a statement's last commit discards it. After an inner commit, the next interrupt check raises it.

**Test.** `cancel_during_an_inner_commit_ends_the_statement`.

**Cost.** None.
