# Commands reported state that the store lacked

Found by independent tests by models. With a stalled log, a repeated `relation drop` exited with 3 although the relation survived a crash, `build import` said
"already exists" of a build that then aborted, and `build status --wait` had no record of the id that an import had printed.

**Cause.** The node's catalog changes when a record enters the node's log, and both commands answered from it.

**Fix.** They flush the log before they report an absence, a refusal or a build's id. The [read lease](../read-lease.md) shows that the node is still the writer.
Making `lookup_relation` wait for durability was rejected: PostgreSQL calls it in critical sections, and in the WAL shipper.
`pagestage_builds` had the same fault. It now waits up to 2 s for a build's begin record, and shows a null `build_id` until the store has it.

**Tests.** `commands_report_nothing_that_the_store_lacks` and `build_has_no_id_until_the_store_knows_it`.

**Cost.** One more round trip per import, which now begins to stage only once the store is reachable.
