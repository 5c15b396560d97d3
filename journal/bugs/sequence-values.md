# Acknowledged sequence values were returned again

Found by an independent test by a model: a partitioned primary acknowledged 311 results of `nextval`, and its successor returned 288 of them too.

**Cause.** One WAL record reserves 33 values. Only the transaction that wrote it waited for the store.

**Fix.** `nextval` remembers the end of the record that covers its result, also for cached values. A transaction without a commit record waits for that
position like a commit (patch 51).

**Test.** `sequence_value_waits_for_the_record_of_another_transaction`.

**Cost.** Such a transaction can wait for a flush and a round trip. As in stock PostgreSQL, a value is safe to use only after the commit.
