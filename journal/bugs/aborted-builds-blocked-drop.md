# Builds that aborted on a full store spent the budget of drops

**Found by** a review by a model. A host repeated 12 MiB of writes and a build that aborted at `upload.store_full_timeout`. After 11 repetitions, a drop of 160 MiB no longer reached the store.

**Cause.** A full store admits the refused pages ahead of any abort, and charges them to the budget of drops. These builds [began behind refused pages](early-change-hid-committed-build.md),
so the store had nothing of them, and their aborts freed no space.

**Fix.** The log writer ignores an abort whose `BeginBuild` is still unacknowledged. No page of a build is sent before that acknowledgement.

**Test.** `the_abort_of_a_build_that_the_store_lacks_admits_no_refused_page`.

**Cost.** The store records such an abort only once it has space, or with the next drop. Until then, `get_build_status` answers `BuildNotFound`, as a review by a model showed.
