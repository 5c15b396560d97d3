# Fault points were in the release binary

**Problem.** Whoever could set `PAGESTAGE_FAULT_DIR` for a node or a server could kill it, pause it, or make it drop traffic. The binary also contained the
6,900 lines of the fault driver.

**Decision.** Everything that reacts to a fault goes through `pagestage_fault::get_directory`. Without the feature `injection` it returns a constant `None`,
so the compiler removes the fault points, the undo logs and the partition filter, and none of the 180 calls changed. The driver is an optional dependency
of the command line. `.ci/smoke-test` runs the programs without the feature, with four fault points armed, and requires that none was evaluated.
Run on the programs with the feature, it fails and reports all four.

Cargo unifies features across one command. A normal dependency that enabled `injection` would therefore enable it for `cargo build --workspace`.
Only dev-dependencies and an explicit `--features fault-injection` do. For the same reason `FaultController` exists in every build: the benchmark and the
PostgreSQL harness use it, and it only writes files.

| Option | Why it lost |
|---|---|
| A separate program for the driver | Its tests need a current `pagestage`, and Cargo builds only a package's own programs for its tests. They would run a stale one. |
| `required-features` on the tests of the driver | Plain `cargo test` would skip them silently. The command line has a library instead, and enables its own feature as a dev-dependency. |
| Separate installations of PostgreSQL with and without fault points | One of them would be stale after each change. Each script installs the variant that it needs into the same directory. |

**Cost.** CI compiles the release programs twice. The faults `partition` and `full_disk` of `pagestage bench` need the feature, and are refused without it.
