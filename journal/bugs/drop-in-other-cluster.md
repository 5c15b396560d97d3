# Commands changed another cluster than the one named

Found by an independent test by a model.

**Symptom.** Two clusters named the same `node_directory`. `relation drop` and `build import --replace` with one cluster's
directory changed the other's relations, and exited with 0.

**Cause.** `attach_compute_node` compared only the database number.

**Fix.** It also compares the running node's cluster id with that of `client.toml`.

**Test.** `drop_and_import_refuse_the_compute_node_of_another_cluster`.

**Cost.** None.
