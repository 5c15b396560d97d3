# A crash after ON COMMIT DROP left a relation in the store

Found by an independent test by a model.

**Symptom.** The drop of a temporary table cascaded to a permanent index. After a crash, the store kept that index.

**Cause.** Drop intents were recorded in `XACT_EVENT_PRE_COMMIT`, which precedes the `ON COMMIT` actions.

**Fix.** Patch 83 calls the extension after them.

**Test.** `crash_completes_a_drop_that_an_on_commit_action_caused`.

**Cost.** None.
