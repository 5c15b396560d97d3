# The procedure that replaces the authority stopped the cluster

**Found by** an independent test by a model, which followed the upgrade procedure step by step. Commits stalled once two store nodes had their new
certificates, and the primary shut down after the third.

**Cause.** The manual's first step left only the new authority in `site/ca/ca.pem`. A renewal copies that file over each `tls/ca.pem`, so it removed the old
authority while other hosts still had its certificates.

**Fix.** The procedure keeps both authorities in `site/ca/ca.pem` until its last step. A renewal that keeps the other authorities of a `tls/ca.pem` was rejected:
it would silently go on trusting one whose key has leaked.

**Test.** `cluster_stays_healthy_during_the_replacement_of_its_authority`. It fails with the previous order of steps.

**Cost.** None.
