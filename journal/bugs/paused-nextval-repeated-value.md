# A checkpoint during `nextval` let recovery repeat a committed value

**Found by** a model that read the code. With a backend paused in `nextval`, a restored server returned the committed value 2 again. So did a crash recovery, for a local sequence.
An independent test by another model found the same bug, after a crash, after a promotion and without the extension. Its script passes with the fix, for the crash and the promotion.

**Cause.** `nextval` logs nothing if the page's LSN follows the redo pointer, and marked the buffer as dirty only afterwards. A checkpoint between the two steps skipped a clean buffer,
so neither the checkpoint nor later WAL had the value. PostgreSQL 17's own code has this order.

**Fix.** Patch 0320 marks the buffer as dirty before it reads the redo pointer. The checkpoint then waits for the buffer's lock, or `nextval` sees its redo pointer.

**Test.** The scenario `paused-nextval-repeats-value`.

**Cost.** One more atomic operation in a `nextval` that logs nothing. Not measured.
