"""Usage: export-widens-group-access.py [--control]

An export with umask 077 replaces a file of mode 0660 whose group its user cannot set. The directory's default ACL has group::--- and one
named user. The exporting user's own group must not gain access. --control omits the default ACL. Requires root.
"""

import grp
import os
import struct
import subprocess

from operations_harness import create_directory, import_file, require, run_pagestage, run_test, write_pages

NAMED_USER_ID, OTHER_USER_ID, FILE_GROUP_ID, NO_ID = 61234, 61235, 61236, 0xFFFFFFFF


def list_group_access(path):
    """Returns the access of another member of the exporting user's primary group."""
    identity = dict(user=OTHER_USER_ID, group=grp.getgrnam("nogroup").gr_gid, extra_groups=[])
    return [flag for flag in ("-r", "-w") if subprocess.run(["test", flag, path], **identity).returncode == 0]


def run_scenario(testbed, is_control):
    cluster = testbed.start_local_cluster("--compute-nodes", 1)
    write_pages(testbed.root / "input", 4, 1)
    import_file(cluster, 0, 1, testbed.root / "input", check=True)
    testbed.root.chmod(0o711)
    directory = create_directory(testbed.root / "exports")
    directory.chmod(0o711)
    path = directory / "output"
    write_pages(path, 1, 2)
    os.chown(path, -1, FILE_GROUP_ID)
    path.chmod(0o660)
    if not is_control:
        # Equals `setfacl -d -m u:61234:rw,g::-,o::-`.
        entries = [(1, 7, NO_ID), (2, 6, NAMED_USER_ID), (4, 0, NO_ID), (16, 6, NO_ID), (32, 0, NO_ID)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
        os.setxattr(directory, "system.posix_acl_default", acl)
    require(not list_group_access(path), "the group has access to the old file")
    arguments = ["--cluster", cluster, "--database", 0, "--relation", 1, "--output", path]
    run_pagestage("relation", "export", *arguments, check=True, umask=0o077)
    access = list_group_access(path)
    return bool(
        access
    ), f"access of nogroup after the export: {access}; mode {path.stat().st_mode & 0o777:o}, gid {path.stat().st_gid}"


run_test(run_scenario)
