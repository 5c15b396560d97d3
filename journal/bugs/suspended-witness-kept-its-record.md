# A suspended witness kept its record

**Found by** a model's comparison of the code with its dependencies.

**Cause.** An override of the quarantine waits until the record of a silent [witness](override-bypassed-witness.md) has expired, because that record is wrong afterwards.
The witness measured the lifetime with `Instant`, which is `CLOCK_MONOTONIC` on Linux and stops during a suspension. A witness that was silent because it was suspended
could hand out the outdated record after it had resumed.

**Fix.** The witness uses `CLOCK_BOOTTIME`, through the function that the read lease already had. The overriding node keeps `Instant`, since a stopped clock only makes it wait longer.

**Test.** `record_expires_during_a_suspension` evaluates the expiry in a time namespace whose `CLOCK_BOOTTIME` alone is ahead. It fails with `CLOCK_MONOTONIC`.
It covers the expiry function and not a whole cluster, because the offsets of a time namespace cannot change while it has a process.

**Limit.** A hypervisor that stops both clocks is outside the fault model, as for the read lease.
