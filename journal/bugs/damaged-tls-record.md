# A damaged TLS record header stopped a compute node

**Found by** an independent test by a model. A proxy flipped one bit in the header of a record on the log connection, and the
compute node exited.

**Cause.** Every alert but `BadRecordMac` counted as an error of the configuration, which ends the epoch.

**Fix.** The alerts that a damaged header causes are transient too.

**Test.** `damaged_tls_record_header_is_no_permanent_error`.

**Cost.** None.
