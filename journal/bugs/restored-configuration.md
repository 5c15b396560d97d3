# A restore lost or outdated configuration files

**Found by** an independent test by a model.

**Symptom.** A role that `pg_hba.conf` rejected could log in after a restore, settings had their defaults, or the start failed.

**Cause.** The files were selected by name, and the selections of the two archives left gaps: directories that start with `pg_`, links, empty directories, and included files without the
suffix `.conf` or outside the two directories. One thread stored both archives, so changes waited for the end of a base copy.

**Fix.** The configuration follows `include`, `include_if_exists`, `include_dir` and `@file` as the server does, and has the SSL and Kerberos files inside the data directory. A file outside the
directory of `config_file` moves to `pagestage-included`, and its reference is rewritten. The configuration has its own thread. Rejected: asking the server (`pg_file_settings`),
which needs a backend and omits `@file`; and storing all small files, which would store a log in the data directory every second.

**Tests.** `included_files_are_restored_from_any_directory_during_a_base_copy`, and the unit tests of `configuration.rs` and `configuration_syntax.rs`.

**Cost.** A restored server reads its copy of an included file, not the file at the original absolute path. The store now has such files.
