# On a full store, a large drop got no transaction ID

Found by an independent test by a model. Asynchronous commits and the creation of temporary tables exhausted the store's budget for WAL that frees no space. A `DROP TABLE` of 100 MB then waited for its ID.

**Cause.** The [wait for an ID](reused-transaction-id.md) needed that budget, so the drop never logged the record that the other budget admits.

**Fix.** The last 1,024 IDs of each interval are reserved. On a full store, `DROP TABLE`, `DROP INDEX`, `DROP MATERIALIZED VIEW` and `DROP SCHEMA` get one without a wait. A drop that the store admits
also stores the record for the next interval. Other statements, and drops inside a function or beyond the reserve, use the budget as before.

**Test.** The scenario `transaction-id-wait-blocks-large-drop`.

**Cost.** Other writes wait 1,024 IDs earlier.
