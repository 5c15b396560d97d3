# Extents in flight exceeded `bulk.quota`

Found by an audit by a model: two builds of 27 MiB each fitted into a quota of 40 MiB.

**Cause.** Only the credit was checked against the quota, and only stored extents counted. Each of up to 32 credits could then add an extent.

**Fix.** The append checks the quota again, and counts concurrent appends. The extent that crosses the quota is still accepted. Otherwise a node
would refuse extents while it is below the quota, and neither `cluster status` nor its metrics would report it as full.

**Test.** `extents_in_flight_count_against_the_quota`.

**Cost.** An extent that is refused at its append has been sent in vain. The quota can be exceeded by less than one extent.
