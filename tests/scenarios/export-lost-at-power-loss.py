"""Usage: export-lost-at-power-loss.py [--control] [--xfs]

Two exports exit with 0: one creates its file, and one replaces an older file. The output's file system then loses power.
Both files must have the relation's pages. With --control the script syncs the output directory first.
"""

from pathlib import Path

from disks_harness import *


def run_exports(testbed):
    cluster, pages = testbed.root + "/local", os.urandom(64 * 8192)

    def run_cli(*arguments):
        return subprocess.run(
            [CLI, *map(str, arguments), "--dir", cluster],
            check=True,
            capture_output=True,
            cwd="/",
            input=pages,
            timeout=120,
            **AS_NOBODY,
        )

    volume, outcomes = testbed.create_volume("backups", "xfs" if "--xfs" in sys.argv else "ext4", 320), {}
    Path(volume.path, "replaced.pages").write_bytes(b"old")
    volume.sync_files()
    try:
        run_cli("cluster", "up", "--compute-nodes", 1)
        run_cli("build", "import", "--database", 0, "--relation", 1, "-")
        for name in ("new.pages", "replaced.pages"):
            path = Path(volume.path, name)
            run_cli("relation", "export", "--database", 0, "--relation", 1, "--output", path)
            if IS_CONTROL:
                subprocess.run(["sync", volume.path], check=True)
            time.sleep(1)
            volume.cut_power()
            volume.remount_image()
            outcomes[name] = (
                "missing" if not path.exists() else "correct" if path.read_bytes() == pages else "old contents"
            )
    finally:
        run_cli("cluster", "down")
    return set(outcomes.values()) != {"correct"}, f"1 s after exit code 0, a power loss leaves {outcomes}"


run_scenario(run_exports)
