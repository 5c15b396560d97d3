# CI took 38 minutes on 32 cores

**Problem.** `.ci/run` ran the linters, 24 Rust test programs, the PostgreSQL tests and the scenarios one after the other, and compiled three workspaces.
It printed no durations.

## Where the time went

A Cargo runner made itself the subreaper of each test, so that the CPU time includes servers and nodes that daemonize. The machine ran other work,
at a load of 75 to 400, which inflates both columns.

| Suite | Tests | Sum of durations | CPU time |
|---|--:|--:|--:|
| Rust, without the crash point sweep | 858 | about 4,300 s | about 1,600 s |
| The sweep, on 16 clusters | 1 | 218 s | 1,518 s |
| PostgreSQL, without the differential run | 392 | 7,732 s | 3,615 s |
| The differential run, 20 schedules on two jobs | 1 | 880 s | 676 s |
| Scenarios | 118 | about 3,400 s | not measured |

- A Rust test uses about 0.4 cores and a PostgreSQL test 0.5. They wait for election timeouts, the 10 s of a read lease, and fsync.
- `cargo test` finishes one test program before it starts the next, so each program's slowest test left the machine idle.
- The differential run was longer than the 392 other PostgreSQL tests on 20 jobs, which took 7 minutes. No number of test jobs could shorten it.
- The PostgreSQL tests dirty 119 GB of page cache. They stay on disk, because tmpfs would remove the latency of fsync that some races need.

## Decision

There are three phases: all builds and linters at once; three exclusive tests; then cargo-nextest and pytest at once, with 2 plus 1.25 jobs per core,
a quarter of them for the scenarios. On 32 cores the sums above predict 7 minutes for the last phase, at about 60% of the CPU. The differential run has five jobs.

| Option | Result |
|---|---|
| Linters and compilers beside the tests | Rejected. The builds take about 100 CPU minutes and fill the machine by themselves, so nothing is gained, and tests would see saturated cores. |
| The sweep beside other tests, with 12 job slots | Tried on the shared machine. The load went from 160 to 700, and the kill run had not ended after 480 s, against 137 s before. It is now exclusive. |
| One job server for nextest and pytest | Neither supports one. The fixed split leaves a quarter of the jobs idle once the scenarios have ended. |
| One target directory for all builds | Cargo locks it, so the builds would run in turn. Clippy and the build without fault points have their own. |
| A shorter read lease for tests | Not needed. It would change the timing of fault tests. |
| Retries | Rejected. Both timing-dependent failures that the loaded machine produced pointed at the product; see below. |

## What the load exposed

- A client requested [a takeover from a healthy leader](bugs/spurious-takeover-after-restart.md). That is fixed.
- At a load of 390, the schedule with seed 0 once could not add a removed store node again within 120 s. The node had been removed twice, and all six nodes
  were killed one second after the second removal. The databases kept committing. The cause is not known.

## Limits

The tests alone need about two CPU hours, and the builds more than one. On two cores, a complete run therefore takes well over 90 minutes at any concurrency.
