"""A clean start with a changed setting ships a WAL record while pg_control still says "shut down".

Default: power fails during the fdatasync of that record. Every later start is refused.
--kill: the server is killed during the following fsync of pg_control. The next start overwrites the shipped record, and a standby exits.
strace only delays the sync calls of the startup process, as a slow disk does.
--control changes no setting, and has the same fault at the same sync call.
"""

from disks_harness import *

IS_KILL = "--kill" in sys.argv


def run_start(testbed):
    store = testbed.create_store().start_nodes()
    volume = testbed.create_volume("primary-disk", "ext4", 300)
    primary = testbed.create_server(store, data=volume.path + "/data").initialize(
        {"pagestage.staging_min_free_space": "16MB"}
    )
    primary.run_sql(
        "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id",
        "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 10) AS id",
        "CHECKPOINT",
    )
    if IS_KILL:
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
    require(primary.stop_server() == 0, "the shutdown failed")
    if not IS_CONTROL:
        primary.append_settings({"max_connections": 90})
    volume.sync_files()

    # Stopped store nodes hold the start until strace has attached.
    for process in store.processes.values():
        process.send_signal(signal.SIGSTOP)
    primary.spawn_server()

    def find_startup():
        return [pid for pid in primary.list_children() if "startup" in open(f"/proc/{pid}/cmdline").read()]

    startup_pid = require(wait_until(find_startup, 10, 0.01), "no startup process")[0]
    trace_path = testbed.root + "/trace"
    if IS_KILL:
        selection = [
            "-P",
            primary.data + "/global/pg_control",
            "-e",
            "trace=fsync",
            "-e",
            "inject=fsync:delay_enter=3000000",
        ]
    else:
        selection = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=3000000"]
    tracer = subprocess.Popen(["strace", "-q", "-y", "-o", trace_path, "-p", str(startup_pid), *selection])
    try:
        require(
            wait_until(lambda: f"TracerPid:\t{tracer.pid}" in open(f"/proc/{startup_pid}/status").read(), 10),
            "strace did not attach",
        )
        for process in store.processes.values():
            process.send_signal(signal.SIGCONT)
        require(wait_until(lambda: "sync(" in open(trace_path).read(), 60, 0.02), "no sync call")
        time.sleep(1)
        log_step("interrupted in", open(trace_path).read().strip())
        if not IS_KILL:
            volume.cut_power()
        primary.process.send_signal(signal.SIGSTOP)
        os.kill(startup_pid, signal.SIGKILL)
    finally:
        tracer.kill()
        tracer.wait()
    primary.kill_server()
    volume.remount_image()

    is_started = primary.start_server() or primary.start_server()
    if not IS_KILL:
        log_step([line for line in primary.read_log().splitlines() if "FATAL:  pagestage" in line][-1:])
        return not is_started, f"the primary starts={is_started}"
    require(is_started, "the primary did not start")
    primary.run_sql("INSERT INTO items VALUES (0)")
    has_row = wait_until(lambda: standby.try_sql("SELECT count(*) FROM items") == "1001", 10)
    log_step(
        [
            line
            for line in standby.read_log().splitlines()
            if "FATAL" in line and "starting up" not in line or "invalid" in line
        ][-3:]
    )
    return not has_row, f"the standby runs={standby.is_running()}, and has the new row={bool(has_row)}"


run_scenario(run_start)
