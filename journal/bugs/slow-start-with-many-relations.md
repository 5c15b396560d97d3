# A start took minutes after a transaction with many relations

Found by an independent test by a model, with a prepared transaction of 20,000 tables, and with a crashed one of 12,000 and 16 GB of shared buffers.

**Cause.** For each relation, the start read the prepared transaction's whole state file, or scanned all shared buffers.

**Fix.** It looks each transaction up once, and discards the buffers of all dropped relations in one scan. So does a commit on a full store.

**Test.** `start_does_its_scans_once_for_all_relations_of_a_transaction`.

**Cost.** None.
