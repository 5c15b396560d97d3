# Layers, phases and start plans in the extension

## The problem

Fixes in the extension kept causing bugs. Most of its files formed one import cycle, its lifecycle was 16 independent bits, and the order of the writes in a start,
which decides what a crash leaves, was spread over `startup.rs`, `standby/startup.rs`, `promotion.rs` and `restore.rs` between their I/O. Only tests with a real server covered that order,
each at one fault point and for some seconds. Builders and backups were about to add more ways to start.

## Layers

The first commit only moved files. On that commit the check reports 31 upward imports, and a cycle of 49 files. Almost all had one of three causes:

- A type in shared memory was defined beside its main user, so `node.rs` imported the WAL shipper, the stamps and the standby. These types moved to `shared`.
- A small function was defined in a large file: `read_control_file` in `base_copy.rs`, `retry_on_timeout` in `startup.rs`, `remove_storage` in `smgr.rs`.
- `Error::raise` called the standby's `wait_for_reset`, which tied every file to the standby. This is the only dependency that had to be inverted: the startup process of a standby registers the function.

Two guesses of the target layout were wrong. `replay.rs` cannot be in `standby`, because redo calls it on every server, so it is in `recovery`. `wal` and `storage` are not peers: `storage` logs records and waits for their shipment, so `wal` is below it.

| Option for the check | Result |
|---|---|
| One crate for each layer | Not tried. The compiler would enforce the layers, but not the size of a cycle, and each crate would need the `pgrx` guards and most items public. |
| `cargo-modules` | Not tried. It needs a full analysis of `pgrx`'s bindings, and so the server's headers, and both rules would still need a script on its output. |
| A test on tokens, with `syn` for `use` trees and `petgraph` for cycles | Chosen. It takes 0.1 s, and sees paths in macros. It does not see a method call on a type that the file never names. |

## Phases

Seven of the 16 flags could only be set in one order, and became `Phase`; entering one out of order panics. Three said why the service ends, and became `ServiceStatus`.
One enum for everything does not work. A shutdown checkpoint can complete in any phase from `Following` on, the overlay drains while the start continues, and the other flags record findings, such as a forked timeline.

A linear order has one trap: a primary has now "reached" `BaseLeased`, which it skips. The one place that used that flag to mean "is a standby" now asks for both.

## Start plans

The first idea was one list of steps for a whole start. That cannot be pure: the state after a fence is unknown until the fence, and the local WAL after a fetch can be longer than the store's.
So a plan covers one stage, and the executor gathers the states again.

| Option | Result |
|---|---|
| Plan again from the beginning after each step | Rejected. It repeats checks, and after a standby has written `followed-history` it would no longer see why it must refresh. |
| One `Step` enum and one state for all cases | Rejected. Each executor would have unreachable arms for most steps, and a restore has no control file to fill in. |
| One implementation of `LocalState` for each case | Chosen. Each executor matches its steps exhaustively. |

A builder is a standby with another condition for `BeginReplay`, so it is a field of `StandbyState`. A restore from a repository has no previous run in the store, so it is a new case.

Checks that read files, such as that of the stamps, are steps rather than gathered facts, which keeps their order and their messages. The states are now gathered before any refusal.
A directory with two faults can therefore report the other one first: a standby of another server that also lacks a disk reports the disk.

## How strong the model is

Twelve mutants of the plans were run against the property tests: a swapped or omitted write of the run file, the control page, the signal file or `followed-history`, an omitted sync, no checks before the attach,
an ignored interrupted refresh, and no second unpacking. Ten failed at once. Both survivors swapped the removal of the signal file with the write of the run file:

- The refusal of a signal file in a primary's directory was in the executor, so the model lacked it. It is now `standby::check_directory`.
- The other order matters only after a restartpoint and two crashes in a row. The model now has restartpoints, and also interrupts the start that completes a promotion.

Now all twelve fail. The 5,000 cases take under 2 s. They found no fault in the existing order.
