# An import that was interrupted at its start exited with 1

Found by an independent test by a model.

**Symptom.** After SIGINT during the wait that precedes "Started build", `build import` exited with 1 instead of 130.

**Cause.** Only the errors after that message were checked for a signal.

**Fix.** An error from the start of the build is checked too.

**Test.** `import_that_is_interrupted_before_its_build_is_stored_exits_with_130` in `crates/pagestage-cli/tests/commands/imports.rs`.

**Cost.** None.
