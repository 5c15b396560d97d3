"""After a power loss has torn a WAL record that crosses a segment boundary, every start of a standby is refused.

The script emulates the torn write: it kills the standby, and zeroes one 4 KiB block that the standby has never synced.
--control tears a record that lies within one segment.
"""

from disks_harness import *

SEGMENT_BYTES, BLOCK_BYTES = 1 << 20, 4096


def run_power_loss(testbed):
    store = testbed.create_store().start_nodes()
    primary = testbed.create_server(store).initialize({"autovacuum": "off"}, ["--wal-segsize=1"])
    primary.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id", "SELECT pg_switch_wal()")
    standby = testbed.create_server(store, name="standby")
    result = store.run_cli(
        "postgres",
        "restore",
        "--standby",
        "--database",
        0,
        "--pgdata",
        standby.data,
        "--tablespace-mapping",
        f"{primary.tablespace}={standby.tablespace}",
    )
    require(result.returncode == 0 and standby.start_server(), "no standby: " + result.stderr)

    def emit_record(size):
        return int(
            primary.run_sql(f"SELECT pg_logical_emit_message(true, 'padding', repeat('x', {size})) - '0/0'")[0][0]
        )

    start = emit_record(500_000 if IS_CONTROL else 900_000)
    end = emit_record(250_000)
    require((start // SEGMENT_BYTES != end // SEGMENT_BYTES) != IS_CONTROL, f"unexpected record from {start} to {end}")
    require(
        wait_until(lambda: standby.try_sql(f"SELECT pg_last_wal_replay_lsn() - '0/0' >= {end}") == "t", 30),
        "replay timed out",
    )
    torn_position = (start // 8192 + 3) * 8192 + BLOCK_BYTES
    torn_path = f"{standby.data}/pg_wal/00000001{torn_position // SEGMENT_BYTES // 4096:08X}{torn_position // SEGMENT_BYTES % 4096:08X}"
    standby.kill_server()
    with open(torn_path, "r+b") as file:
        file.seek(torn_position % SEGMENT_BYTES)
        file.write(bytes(BLOCK_BYTES))

    is_started = standby.start_server() or standby.start_server()
    log_step([line for line in standby.read_log().splitlines() if "FATAL:  pagestage" in line][-1:])
    return not is_started, f"the standby starts={is_started}"


run_scenario(run_power_loss)
