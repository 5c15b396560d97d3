# The page cache discarded pages on a healthy disk

An independent test by a model found it, in the unreleased change that lets the service write the cache's files.

**Symptom.** After two writes of one page in quick succession, `page_cache_errors` rose and the next read went to the store. No read was wrong.

**Cause.** The service does not write the queue's entries in order, so the older image could overwrite the newer one.

**Fix.** An entry carries its ticket. The service writes a page only if the index has that ticket or the image's hash. A strict order was rejected, because a paused process would block the queue.

**Test.** `queued_image_does_not_overwrite_a_newer_one`.

**Cost.** The service hashes each queued image once more. It was not measured.
