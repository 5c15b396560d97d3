# Transfers on a slow link timed out and started again

Found by an independent test by a model. At 1.5 MB/s a publish of 64 MiB had not ended after 160 s.

**Cause.** Sixteen extents shared the link, and each had 20 s on the node, 2 s per chunk, and 10 s for its acknowledgement, counted while its bytes were still in the
socket. A repair had 10 s for a whole extent, and the leader repeated its request after 3 s.

**Fix.** Every such timeout counts from the last byte that moved. The receiver sends `InProgress`, because a sender cannot see its bytes arrive. A relay keeps its
deadline of 2 s: the writer then sends that copy itself, possibly on a faster link.

**Tests.** `upload_on_a_slow_link_outlasts_the_credit_and_acknowledgement_timeouts` and `repair_on_a_slow_link_outlasts_the_fetch_timeout_and_fetches_once`.
That publish now takes 48 s and sends 67 MiB.

**Cost.** One more response in the protocol. A node that stops accepting bytes, while the store still hears it, is given up after 10 s instead of 2 s.
A slow writer holds its slots for longer.
