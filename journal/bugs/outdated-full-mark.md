# An upload took an outage for a full store

**Found by** a review by a model, and shown in a unit test of the node selection only.

**Cause.** An upload remembers a full node until it tries that node again. It never retries a draining node, nor one in the zone of a holder.
While the other nodes were down, the publish would thus abort after `upload.store_full_timeout` instead of waiting.

**Fix.** A full node counts only if it could take the missing copy.

**Test.** `a_full_node_counts_only_while_it_could_add_a_copy`.

**Cost.** None.
