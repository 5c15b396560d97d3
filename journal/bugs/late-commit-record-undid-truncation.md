# A late record of a commit undid a truncation on a starting read-only node

**Found by** an independent test by a model. A builder was paused between `finish` and the host's record of the commit. Another process truncated the
relation from 10 to 3 blocks, and a checkpoint completed. A node that started there had 10 blocks after the record, and its promotion extended the stored relation.

**Cause.** `adopt_build` raised the sizes of a relation in the first base to the record's. It assumed that the replay would repeat any truncation in that base.

**Fix.** The fork keeps its stored size. Until the truncation is replayed or the base advances, the blocks up to the record's size read as zeros, and a write
of one extends the fork. A host accesses them only if its log has changes from before the truncation, and then the truncation follows.
Ignoring the record's sizes was rejected, because [the replay of those changes fails](adopted-build-unreadable-at-start.md).

This applies after `find_replayed_relation`, which such a host must call. PostgreSQL does not call it, and logs the current sizes under the relation's lock.

**Tests.** `late_record_of_a_commit_restores_no_truncated_page`, which had expected the zero pages, and
`blocks_that_the_base_has_truncated_are_writable_until_the_truncation_is_replayed`.

**Cost.** 16 bytes of shared memory per relation.
