# An extreme duration ended a running node

**Found by** an independent test by a model. A SIGHUP with `18446744073709551615s 1000000000ns` in the file aborted store and
compute nodes. `18446744073709551615s` panicked in timeouts and intervals.

**Cause.** `humantime` panics when a sum carries into an overflowing second, and so does the addition of a huge duration to an
`Instant`. The first value had been removed from the fuzz target.

**Fix.** All keys and options use one parser, which passes single terms to `humantime` and adds them with a check. A duration
above 100 years counts as 100 years. Refusing it would have stopped nodes whose files use such a value for "never". The value is
back in the fuzz target.

**Test.** `extreme_durations_are_refused_or_limited`, and the fuzz target of the configuration.

**Cost.** None.
