"""The output file of `relation export`."""

import os
import struct
import subprocess
import time

import pytest
from harness import (
    PAGE_SIZE,
    assert_correct,
    create_directory,
    require_setup,
    run_tool,
    set_owner,
    write_random_pages,
)
from harness.processes import NOBODY_ID

NAMED_USER_ID, OTHER_USER_ID, FILE_GROUP_ID, NO_ID = 61234, 61235, 61236, 0xFFFFFFFF


@pytest.fixture
def cluster(testbed):
    return testbed.start_local_cluster(compute_count=1)


def export_relation(cluster, path, **options):
    arguments = ["relation", "export", "--database", 0, "--relation", 1, "--output", path]
    return cluster.run_cli(*arguments, timeout_s=120, **options)


def test_export_fails_in_write_only_directory(testbed, cluster, is_control):
    """An export into a directory without read permission must succeed. The control has read permission."""
    input_path = write_random_pages(testbed.root / "pages", 10)
    cluster.import_relation(0, 1, input_path, timeout_s=120).require_success()
    output_path = testbed.root / "upload/pages"
    output_path.parent.mkdir()
    output_path.write_bytes(b"previous")
    set_owner(output_path).parent.chmod(0o777 if is_control else 0o733)
    result = export_relation(cluster, output_path)
    require_setup(result.returncode != 2, result.stderr)
    is_replaced = output_path.read_bytes() == input_path.read_bytes()
    assert_correct(result.returncode == 0, f"exit code {result.returncode}; is_replaced={is_replaced}; {result.stderr}")


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_export_lost_at_power_loss(testbed, cluster, is_control, file_system):
    """Two exports exit with 0: one creates its file, and one replaces an older file. The output's file system then
    loses power. Both files must have the relation's pages. The control syncs the output directory first.
    """
    volume, pages = testbed.create_disk("backups", file_system, 320), os.urandom(64 * PAGE_SIZE)
    (volume.path / "replaced.pages").write_bytes(b"old")
    volume.sync_files()
    arguments = ["build", "import", "--database", 0, "--relation", 1, "--page-count", 64, "-"]
    cluster.run_cli(*arguments, input_bytes=pages, timeout_s=120, check=True)
    for path in (volume.path / "new.pages", volume.path / "replaced.pages"):
        export_relation(cluster, path, check=True)
        if is_control:
            run_tool("sync", volume.path)
        time.sleep(1)
        volume.cut_power()
        volume.remount_image()
        state = "missing" if not path.exists() else "correct" if path.read_bytes() == pages else "outdated"
        assert_correct(state == "correct", f"after a power loss 1 s after exit code 0, {path.name} is {state}")


def list_group_access(path):
    """Returns the access of another member of the exporting user's primary group."""
    identity = {"user": OTHER_USER_ID, "group": NOBODY_ID, "extra_groups": []}
    return [flag for flag in ("-r", "-w") if subprocess.run(["test", flag, path], **identity).returncode == 0]


def test_export_widens_group_access(testbed, cluster, is_control):
    """An export with umask 077 replaces a file of mode 0660 whose group its user cannot set. The directory's default
    ACL has group::--- and one named user. The exporting user's own group must not gain access. The control has no ACL.
    """
    cluster.import_relation(0, 1, write_random_pages(testbed.root / "input", 4, 1), timeout_s=120).require_success()
    directory = create_directory(testbed.root / "exports")
    for searchable_directory in (testbed.root, directory):
        searchable_directory.chmod(0o711)
    path = write_random_pages(directory / "output", 1, 2)
    os.chown(path, -1, FILE_GROUP_ID)
    path.chmod(0o660)
    if not is_control:
        # Equals `setfacl -d -m u:61234:rw,g::-,o::-`.
        entries = [(1, 7, NO_ID), (2, 6, NAMED_USER_ID), (4, 0, NO_ID), (16, 6, NO_ID), (32, 0, NO_ID)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
        os.setxattr(directory, "system.posix_acl_default", acl)
    require_setup(not list_group_access(path), "the group has access to the old file")
    export_relation(cluster, path, check=True, umask=0o077)
    access, status = list_group_access(path), path.stat()
    assert_correct(not access, f"the group has access={access}; mode={status.st_mode & 0o777:o}, gid={status.st_gid}")
