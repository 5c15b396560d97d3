# Putting everything into the store by default

With the manual's former steps, a plain `CREATE INDEX` on a table in the store went to local disk, and so did every table of `pg_restore`. A dump runs `SET default_tablespace = ''`, which overrides any setting of a database or a role.

## The server's databases

| Option | Result |
|---|---|
| `default_tablespace` in `postgresql.conf` | Dumps override it. |
| Treat `pg_default` as the store | `initdb` runs without the store, and the recovery rules assume that `base` is local. |
| Rewrite each `CREATE DATABASE` in a hook | It misses tables in `postgres`, and needs a setting that says which servers want it. |
| **Put `template0`, `template1` and `postgres` into the store** | A database inherits its template's tablespace, and dumps name none for `pg_default`. No code runs afterwards. |

`ALTER DATABASE SET TABLESPACE` copies files and is refused, so `init` creates a copy of `template0` in the store and creates the three databases again from it, with their OIDs. Each statement is conditional, so a killed `init` can be repeated.
The first version let a half-made server start, and the repetition would then have dropped whatever a user had put into `postgres`. A line in `postgresql.conf` now fails every start but that of `init`.

The tablespace is in place, inside the data directory. Its directory holds no logged page, and standbys and backups on one machine no longer need a mapping.
The first standby of such a server ended with a PANIC, because recovery refuses a directory in `pg_tblspc` unless `allow_in_place_tablespaces` is on. `init` now writes that setting.

The design has one cost, which a test showed. During an outage, a superuser could log in to `postgres`, but a first query of `pg_stat_activity` waited for uncached catalog pages.
A database in `pg_default` answers, so the guide recommends one for monitoring. Keeping `postgres` local would send a dump of that database to local disk.

The first draft started the server once, with a `pg_hba.conf` that trusts the private socket. The server stores its configuration in the store, so a restore before the first real start would have had that file.
`init` therefore starts the server a second time with its own rules.

## An index follows its table

A `ProcessUtility` hook sees `CREATE INDEX`, but `ALTER TABLE ADD CONSTRAINT` and the indexes of partitions call `DefineIndex` directly. So a patch adds a hook there. It must leave out the indexes that `ALTER COLUMN TYPE` creates again:
those may reuse their files, which are in the old tablespace.

## A local tablespace named `pagestage`

A restored physical backup has one. Refusing to start was rejected: the base copy and the WAL protect that data, and a refusal would strike during a recovery. The server warns at each start and at each new relation there,
and `pagestage_local_relations` compares OIDs instead of names.
