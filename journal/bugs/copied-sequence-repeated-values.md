# A copied sequence repeated committed values

**Found by** an independent test by a model. After `CREATE DATABASE ... TEMPLATE`, `SET LOGGED` or `ALTER SEQUENCE ... AS`, a failover or crash before the next checkpoint returned up to 32 committed values again.

**Cause.** The copy kept `log_cnt`, the number of values that the WAL has reserved, and got a new LSN. Its record reserved none, but `nextval` logged nothing. Unpatched PostgreSQL has the same code.

**Fix.** Patch 0284: every rewrite of a sequence, and its copy by `CREATE DATABASE`, sets `log_cnt` to 0.

**Test.** `copied_sequence_repeats_no_value_after_a_promotion`.

**Cost.** `CREATE DATABASE` logs one more small page image per sequence. Not measured.
