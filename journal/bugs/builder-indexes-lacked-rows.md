# Indexes from a builder lacked rows

**Found by** an independent test by a model. In each case, the statement succeeded and the index was valid. All tests are in `builders::installations`.

## Parallel workers lost settings of the session

**Symptom.** After `ALTER DATABASE ... SET timezone`, a parallel build on a builder gave an index that `amcheck` rejected. The entries of the workers had the default `bytea_output` or text search configuration.

**Cause.** The builder resets the defaults of the database and of its role by assigning a variable's `source`. The server also keeps such variables in `guc_nondef_list`, and the reset left them there.
Setting the session's value then appended the same node again, which cut all variables in between from the list. The leader still had their values, but it sends its workers only that list.

**Fix.** The reset unlinks the variable. The test is `parallel_workers_of_a_builder_have_the_settings_of_the_session`.

## An exception handler hid a missing module or file

**Symptom.** A builder lacked `postgis-3.so` or `english.stop`. The index function had `EXCEPTION WHEN OTHERS THEN RETURN NULL`, and a query through the index found none of 1,000 rows.

**Cause.** The comparison ignored what the builder lacked, on the wrong guess that the build would then fail by itself.

**Fix.** Each component of the primary must exist on the builder, and each module of `pg_proc.probin` is a component. Only mapped libraries are exempt, because a primary's session can have preloaded ones.
The test is `builder_without_a_module_or_a_data_file_is_refused_by_name`.

## The machines had different time zones

**Symptom.** An index on `(ts AT TIME ZONE 'localtime')::date` had the dates of the builder's zone.

**Cause.** The digest of the time zones omitted `localtime`, which the packages resolve to `/etc/localtime`.

**Fix.** That file is a component, so a builder in another zone is refused. The test is `builder_with_other_data_files_is_refused_by_name`.

## An undefined setting was empty

The builder's worker connects as the bootstrap superuser. A default of that role for an unknown name creates a placeholder variable, which a reset leaves as an empty string, where the session gets a null.
Refusing the builder would also hit a default such as `hnsw.ef_search`, which is a placeholder until its module is loaded. A patch now exports the removal of a placeholder. A review found that parallel workers create it again when they connect, so the patch also removes it there. The test is `undefined_setting_is_null_on_a_builder`.
