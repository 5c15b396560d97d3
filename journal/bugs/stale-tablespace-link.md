# A start was refused for a tablespace that did not exist

**Found by** an independent test by a model, in the fix for [a base copy without a tablespace](base-copy-without-tablespace.md).

**Symptom.** After an upgrade, a primary reported a missing tablespace directory, or a standby two tablespaces in one directory. Base copies failed too.

**Cause.** The checks took every link in `pg_tblspc` for a tablespace. The redo of an earlier release kept the link of a dropped one whose location had been
reused, and a crash leaves that of an uncommitted `CREATE TABLESPACE`.

**Fix.** The startup process reads the file of `pg_tablespace`, and the checks skip a link without a live row. Before redo, that file can be torn, so it
decides no removal. After redo, a primary removes such a link, unless it is the only link to relation files. The location of an
[uncommitted creation](standby-shared-tablespace-directory.md) does not count as shared. A running standby applies the same check to each new tablespace. A list of the links that were seen with their directories was rejected: it would accept an unmounted disk at the upgrade.

**Tests.** `link_of_a_dropped_tablespace_is_removed_after_a_crash_and_after_a_shutdown`, `link_of_an_uncommitted_tablespace_is_removed`,
`standby_ignores_the_link_of_a_dropped_tablespace_until_its_promotion`, `restore_accepts_the_reused_location_of_an_uncommitted_tablespace`,
`running_standby_accepts_the_reused_location_of_an_uncommitted_tablespace`.

**Cost.** A read of that file and a scan of the buffer headers per start and promotion.

Without a crash, only an error between the link's creation and the commit leaves a link, until the next start. That code neither waits nor accepts a cancel: of 300
statements with timeouts of 1 to 12 ms, 148 were cancelled, and none left a link. Such a link keeps its directory, so it fails no check and no base copy.
