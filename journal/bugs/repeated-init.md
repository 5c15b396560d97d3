# A repeated `cluster init` mixed clusters

**Found by** an independent test by a model. `init` exited with 0 after three mistakes: without `admin/` it drew a second cluster
id, with an operator's own authority it issued invalid certificates, and with an added host left out it gave one node id to two
machines.

**Cause.** Only `admin/client.toml` identified the cluster and its hosts, and the issuer's name came from the cluster id.

**Fix.** `init` also reads the `client.toml` of each store node. It takes the issuer from the certificate in `ca.pem` that has the
key of `ca.key`, and refuses a mismatch. PEM files may have a byte order mark.

**Test.** `init_refuses_to_mix_clusters_or_to_reuse_a_node_id`,
`cluster_uses_an_authority_with_another_name_and_byte_order_marks`.

**Cost.** None.
