# `Replayer::create` restored a reclaimed relation

**Symptom.** A library host logged a creation by number, and died before it logged the drop. The store reclaimed the relation. A read-only node that started later
replayed the creation, and its promotion restored the relation. This was a [known issue](promotion-undid-unlogged-change.md) with an expected failure.

**Cause.** That node sees the same log and the same store as after a creation that never reached the store, which a promotion must repeat. No rule can tell them apart.
Four earlier fixes each added a case: `has_stored_drop`, `has_predecessor`, `is_creation_in_base` and `CreationNotStored`.

**Fix.** The second situation is now impossible, so absence means a drop and a promotion creates nothing (W4). `find_replayed_relation` takes a `StoredRelation`, which
only a flushing `confirm_relations` returns. `create` and the four cases are deleted.

| Option | Result |
|---|---|
| Keep a tombstone in the store for every number ever used | It grows without bound. |
| Keep `create`, and document when it is safe | That was the previous state. The default call was the unsafe one. |
| Have PostgreSQL log generations too | It would change every WAL record that names a relation. Its WAL follows each creation in the same log, which is the same proof. It gets `find_or_insert_by_number`, behind a feature that states this condition. |

## The other two rules of a host

Both were sentences in the manual whose omission lost pages without an error.

- "Write the modified buffers before `promote`" is now a callback of `promote`, as for `finish`.
- "Call `flush_pages` before each access" is now done by the storage manager. The overlay is in a second region, which an attachment knows only after `ReadOnlyNode::attach`.
  Any other attachment waits for the drain. A first design had it wait for every relation, which would have stalled PostgreSQL's WAL shipper, and so all commits, during the drain.
  The promotion therefore marks the catalog entries that it takes over.

**Cost.** Each read and write loads one more shared word. A host that replayed by number must log a `StoredRelation`, and flush once for each batch of creations.

**Tests.** In `crates/pagestage/tests/api/read_only.rs`: `promotion_does_not_restore_a_reclaimed_relation_that_was_replayed_by_number` is the former expected failure.
`confirmation_waits_until_the_store_has_the_creation` and `storage_manager_of_a_promoted_node_never_bypasses_the_overlay` cover the new rules.
