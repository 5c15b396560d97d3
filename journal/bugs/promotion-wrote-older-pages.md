# A promotion wrote older pages over newer ones

**Found by** an independent test by a model.

**Symptom.** After two promotions in a row, about half of an acknowledged `UPDATE` was gone, without an error. After one
promotion, another standby showed old page versions until the new primary's first checkpoint.

**Cause.** The promoted server moved its overlay to the store. If a page had changed again since its overlay write, the newest
version was only in a dirty buffer, and the store could have it already from the previous primary. The drain replaced that with the older
version. A standby that had started with the newer one had not replayed the changes between them, and relied on the store for them.

**Fix.** Before `Replayer::promote`, the startup process writes each dirty buffer whose page is in the overlay, which then has
only final versions. These writes reuse their slots, so they cannot fill it. Rejected: skipping dirty pages in the drain, because a write
of the page first moves the old version; and raising the redo position at the promotion, which a running restartpoint would log as stored.

**Test.** `second_promotion_keeps_changes_that_followed_an_overlay_page_of_the_first`.

**Cost.** A promotion scans the buffer headers, and writes at most `shared_buffers` to the local overlay. This was not measured. A host of the library must
do the same, with `has_overlay_page`.
