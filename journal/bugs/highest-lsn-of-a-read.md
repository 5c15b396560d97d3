# A read reported a higher LSN than some of its pages had

**Found by** a review by a model. A test with scripted nodes then showed the wrong LSN. It does not go on to a stale page in a host.

**Cause.** A writer's read accepts the newest state of any replica. After a corrupt response, the client reads page by page, and returned the highest LSN of the answers.
A read of several requests returned the last one's. A prefetch counts as current up to that LSN, so a page from a lagging replica could have hidden a later write.

**Fix.** Both return the lowest LSN.

**Test.** `read_returns_the_lowest_lsn_of_its_responses`.

**Cost.** Such a prefetch may be read again.
