# Repair copied extents that a rewrite had superseded

**Found by** an independent test by a model: with 40 databases, `cluster status` still counted under-replicated extents 90 s after a partition.

**Symptom.** The nodes logged 10,964 copies that found no source, and 10,901 of them were for rewrites of cold pages. One node's rounds of repair took up to 45 s.

**Cause.** A round read all manifests at its start. Rewrites superseded extents meanwhile, and the holders deleted them. The round counted these as
under-replicated and tried to copy each, which made it longer and its manifests older. It also continued with databases that had a new leader.

**Fix.** An audit reads the manifest after the members' inventories, and skips a build whose database the node no longer leads.

**Test.** `extents_that_are_superseded_during_a_round_are_not_under_replicated`. The independent test's load also ran once on each version, with one seed, on a busy machine.
The earlier one logged 34,651 copies without a source, and was unhealthy for over 90 s after its eighth fault. The fixed one logged 178, and recovered from all 12.

**Cost.** None.
