# A read-only node applied a change of a new generation to the replaced one

**Found by** an independent test by a model. A build replaced a relation, and its builder died before the host logged the commit. The node replayed
a later change into the old generation, which mixed both, and its promotion lost that change.

**Cause.** `find_replayed_relation` compared generations in one direction only.

**Fix.** For a generation that is newer than the node's, it asks the store for that build's outcome, and adopts a committed one at its commit LSN.
A later `adopt_build` of the same build keeps the changes.

A test of that fix by another model found two mistakes in it. That `adopt_build` ignored the commit's sizes, although the first base can have a later truncation.
And a late record of a predecessor applied to the replayed creation that followed it. Both are fixed, and the tests of those cases include them.

**Test.** `change_of_a_build_whose_commit_was_not_logged_applies_to_that_build`.

**Cost.** One request for the first change of each new generation. The call can now wait and fail.

**A late record's sizes** [undo no truncation](late-commit-record-undid-truncation.md).
