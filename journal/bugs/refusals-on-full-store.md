# Refusals of `relation drop` and `build import` hung on a full store

**Found by** an independent test by a model, in the fix of [undurable reports](undurable-reports.md). The drop of a missing relation and the
import of an existing one gave no answer while the store refused pages of other relations.

**Cause.** Both flushed the whole log before they reported the refusal.

**Fix.** They ask the store first, and flush only if it does not agree with the compute node yet.

**Test.** The scenario `tests/scenarios/full-store-blocks-refusals`.

**Cost.** One request per refusal. An accepted import still waits for the log before it stages, outside `upload.store_full_timeout`.
