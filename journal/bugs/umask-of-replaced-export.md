# An export applied the umask to a replaced file's mode

**Found by** a review by a model, and shown by a test.

**Cause.** The old mode was only passed to `open`.

**Fix.** The new file gets the old one's group, and then its permission bits. If the user may not set that group, the new group and all others get only the bits that both had.

A second review by a model found that this gave the owning group the rights of an ACL's mask, which `st_mode` reports as the group's bits. The new file now gets the old one's access ACL.
If its group or that ACL cannot be set, only the owner's bits are kept.

An independent test by a model found that a file without an ACL got the directory's default ACL, whose users could then read it. The inherited ACL is now removed first.
A review of that change found that the ACL's mask then became the rights of the user's own group. The file is now created with mode 0600, and widened afterwards.

**Tests.** `replaced_file_keeps_its_mode`, `replaced_file_keeps_its_acl` and `replaced_file_inherits_no_default_acl`, and the scenario `export-widens-group-access`.

**Cost.** None.
