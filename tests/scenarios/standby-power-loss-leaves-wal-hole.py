"""After a power loss, a standby keeps zero-filled WAL before its last restartpoint, and never fetches it again.

Default: a logical slot of the standby can never be read again.
--archive: the standby is promoted, and archives the zero-filled segment.
--control kills the standby at the same moment, without the power loss. --stock uses a streaming standby without the extension.

"""

import threading

from disks_harness import *

IS_ARCHIVE, IS_STOCK = "--archive" in sys.argv, "--stock" in sys.argv


def wait_for_replay(primary, standby):
    position = primary.run_sql("SELECT pg_current_wal_flush_lsn()::text")[0][0]
    require(
        wait_until(lambda: standby.try_sql(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t", 30),
        "replay timed out",
    )


def run_power_loss(testbed):
    store = None if IS_STOCK else testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize(
        {"wal_level": "logical", "autovacuum": "off"} | ({"wal_keep_size": "64MB"} if IS_STOCK else {}),
        ["--wal-segsize=1"],
    )
    primary.run_sql(
        "CREATE TABLE items (id int PRIMARY KEY, payload text)",
        "CREATE PUBLICATION all_items FOR TABLE items",
        "CHECKPOINT",
    )
    volume = testbed.create_volume("standby-disk", "ext4", 300)
    standby = testbed.create_server(store, name="standby", data=volume.path + "/data")
    mapping = f"{primary.tablespace}={standby.tablespace}"
    if IS_STOCK:
        subprocess.run(
            [
                BIN + "/pg_basebackup",
                "-h",
                primary.directory,
                "-U",
                "postgres",
                "-D",
                standby.data,
                "-R",
                "-c",
                "fast",
                "-T",
                mapping,
            ],
            check=True,
            cwd="/",
            **AS_NOBODY,
        )
    else:
        result = store.run_cli(
            "postgres",
            "restore",
            "--standby",
            "--database",
            0,
            "--pgdata",
            standby.data,
            "--tablespace-mapping",
            mapping,
        )
        require(result.returncode == 0, result.stderr)
    archive = make_directory(standby.directory + "/archive")
    if IS_ARCHIVE:
        standby.append_settings(
            {"archive_mode": "on", "archive_command": f"cp %p {archive}/%f", "wal_keep_size": "64MB"}
        )
    require(standby.start_server(), "the standby did not start")
    if not IS_ARCHIVE:
        creation = threading.Thread(
            target=standby.run_sql, args=("SELECT pg_create_logical_replication_slot('changes', 'pgoutput')",)
        )
        creation.start()
        require(
            wait_until(lambda: primary.run_sql("SELECT pg_log_standby_snapshot()") and not creation.is_alive(), 30),
            "no slot",
        )
    volume.sync_files()

    primary.run_sql(
        "INSERT INTO items SELECT id, repeat('x', 100) FROM generate_series(1, 20000) id",
        "CHECKPOINT",
        "INSERT INTO items VALUES (0)",
    )
    wait_for_replay(primary, standby)
    # A restartpoint, as after checkpoint_timeout.
    standby.run_sql("CHECKPOINT")
    if not IS_CONTROL:
        volume.cut_power()
    standby.kill_server()
    volume.remount_image()
    require(standby.start_server(), "the standby did not start again: " + standby.read_log()[-600:])
    wait_for_replay(primary, standby)
    require(standby.try_sql("SELECT count(*) FROM items") == "20001", "the standby lacks rows")

    if IS_ARCHIVE:
        primary.kill_server()
        require(standby.try_sql("SELECT pg_promote()") == "t", "the promotion failed")
        standby.run_sql(
            "SET default_tablespace = pg_default", "ALTER SYSTEM SET wal_keep_size = 0", "SELECT pg_reload_conf()"
        )
        for _ in range(3):
            standby.run_sql("INSERT INTO items SELECT max(id) + 1 FROM items", "SELECT pg_switch_wal()", "CHECKPOINT")
            time.sleep(1)

        def read_bytes(path):
            return open(path, "rb").read()

        names = sorted(name for name in os.listdir(archive) if len(name) == 24)
        require(names, "nothing was archived")
        damaged = [name for name in names if not any(read_bytes(f"{archive}/{name}")[:8192])]
        return (
            damaged,
            f"archived {len(names)} segments; empty or zero-filled: {[(name, os.path.getsize(f'{archive}/{name}')) for name in damaged]}",
        )

    query = (
        "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('changes', NULL, NULL, 'proto_version', '1', 'publication_names', 'all_items')"
        " WHERE get_byte(data, 0) = ascii('I')"
    )
    first_answer = standby.try_sql(query)
    require(standby.stop_server() == 0 and standby.start_server(), "the restart failed")
    second_answer = standby.try_sql(query)
    status = standby.try_sql("SELECT wal_status, conflicting FROM pg_replication_slots")
    return (first_answer, second_answer) != (
        "20001",
        "20001",
    ), f"inserts in the slot: {first_answer}; after a restart: {second_answer}; slot: {status}"


run_scenario(run_power_loss)
