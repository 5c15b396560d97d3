# An import from a redirected file mixed two versions

Found by an independent test by a model.

**Symptom.** `build import - < FILE` committed a mixture of two versions if the file was overwritten meanwhile.

**Cause.** The check of the input's size and modification time was skipped for standard input.

**Fix.** Standard input is read through a duplicate of its descriptor, by the code for other inputs. If it is a regular file, the check applies.

**Test.** `input_that_changes_during_an_import_aborts_it` in `crates/pagestage-cli/tests/commands/imports.rs`.

**Cost.** None.
