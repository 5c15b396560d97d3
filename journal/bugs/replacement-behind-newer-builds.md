# A read-only node missed a replacement behind 1,000 newer builds

**Found by** a model's review of the code, and reproduced by the test.

**Symptom.** A build replaced a relation that was created after the node's base, and the host did not log the commit. After 1,000 further builds,
the node took that build for the replaced relation, and kept the relation's replayed pages on top of it.

**Cause.** The node looked for the generation in the store's list of builds, which has only the newest 1,000 that have ended.

**Fix.** It asks for the outcome of the generation itself. The store keeps that as long as it retains the relation.

**Test.** `build_whose_commit_was_not_replayed_gets_no_page_of_its_predecessor`.

**Cost.** An advance of the base, or a promotion, sends one request for each relation that was created since the last advance, instead of one for all.
