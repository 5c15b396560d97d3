# An overlapped build waits up to twice its timeout on a full store

**Found by** an independent test by a model. With `upload.store_full_timeout` at 8 s, `finish` returned `StoreFull` after 13.4 s.

**Cause.** An early pass waits for its own timeout although `finish` has been called, and discards the error. The final upload then starts another timeout.

**Open.** No fix was built. Returning the early pass's error would abort builds that fit once the final pass has deleted their obsolete extents. A fix must instead interrupt that pass.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `an_overlapped_build_waits_for_a_full_store_only_once`.
