# Certificates read other databases' data and secrets

**Found by** an independent test by a model. The writer of database 1 exported `pg_user_mapping` of database 0, with a password. The general reader restored a standby, and got `server.key`.
[An earlier fix](secrets-of-other-roles.md) had left both as documented behaviour.

**Cause.** There were three. A certificate limited writes to one database, but not reads. Catalogs in the store were public like tables. The base copy and the configuration had the key files.
The checks were also spread over four handlers, where a request without one was allowed.

## Roles

A certificate has one or more role names, whose permissions add up. `Role::has_permission` maps roles to permissions, and `authorize_request` maps each request to one, without a wildcard and without state.

| Option | Outcome |
|---|---|
| One role and a list of readable databases, where no list means all | It fails open: a forgotten name grants everything. |
| The same, where no list means none | Every existing `site/reader` stops working. |
| Permissions in the metadata group | Reads would depend on that group, which R8 excludes. |
| Roles with a database number, several per certificate | Chosen. `reader` still means all databases, but only their public relations. |

The map that commands use to list all databases has only the readable ones, so `relation list` works with a writer's certificate.

## Key files

They have their own provisional relation, beside each of the two configuration archives. A range of relation numbers marks it as private. A third visibility would have changed the log records
and the checkpoints, and would have made authorization depend on state. The earlier fix rejected reserved numbers because other hosts use them for public relations; this range restricts only the provisional read points.
The control page is unchanged, because the key relation's number follows from the configuration's.

The contents decide what a key is. Following only `ssl_key_file` and `krb_server_keyfile` would have left the previous key of a renewal in the base copy. Omitting keys from the store altogether
would have made a restored primary with `ssl = on` fail to start. The cost is that each check of the configuration, once a second, reads up to 64 KiB of each file in the data directory outside the server's own directories.

## Catalogs

The server creates storage without saying for which relation.

| Option | Outcome |
|---|---|
| File numbers below 16384 | `VACUUM FULL` and `REINDEX` give a catalog an ordinary number, and CREATE DATABASE copies it. |
| A hook at each place that creates storage | A patch at four places, and state that an error must reset. |
| A second intent that forbids the exposure | A checkpoint can list the intents before that one exists, and then see the commit. |
| Look the relation up when the intent is carried out | The checkpointer and the startup process cannot read catalogs. |
| Start with an intent that never exposes, and add an exposing one before the commit | Chosen. A failure leaves a relation hidden. |

The lookup is `RelidByRelfilenumber`, or for a new database a scan of its `pg_class`. Only a database whose default tablespace is the store pays for it, with a second intent per relation.
The store has no record that hides a public relation, so the catalogs of an earlier release need a `VACUUM FULL`. Their passwords need changing in any case.

**Tests.** `each_request_is_allowed_for_exactly_its_roles` sends every request with ten roles. `writer_reads_another_database_only_with_an_added_role`, `only_the_writer_restores_key_files` and
`catalogs_are_never_public` cover the three causes. The differential test now fails for any public catalog.
