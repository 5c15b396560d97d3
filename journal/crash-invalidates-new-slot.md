# An ordinary crash invalidates a new logical slot

**Found by** an independent test by a model. After a crash with an intact disk, the primary reported `can no longer get changes from replication slot`. The release d935cb3 keeps that slot.

**Cause.** Recovery takes a catalog horizon at or after a slot's `catalog_xmin` as proof of an old disk. A new slot's `catalog_xmin` counts the transactions of all databases, and a
catalog's horizon only those of its own. An older session or a running `VACUUM` can therefore log such a horizon, although the slot needs none of the removed rows.

**Open.** No fix was tried. Proposed: check only the records that the start has fetched from the store, and make that boundary durable before the fetch.

**Test.** The scenario `crash-invalidates-new-slot`.
