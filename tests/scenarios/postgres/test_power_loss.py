"""A file system of the primary loses power."""

import os
import signal
import time

import pytest
from harness import (
    DISK_PROFILE,
    assert_correct,
    create_directory,
    log_step,
    poll_until,
    read_process_file,
    require_setup,
    wait_until,
)
from harness.strace import attach_strace

CREATE_ITEMS = "CREATE TABLE items AS SELECT generate_series(1, 1000) AS id"


def start_primary_on_disk(testbed, store):
    volume = testbed.create_disk("primary-disk", "ext4", 300)
    primary = testbed.create_server("primary", store, DISK_PROFILE, data=volume.path / "data")
    primary.initialize_primary({"pagestage.staging_min_free_space": "16MB"})
    primary.run_sql(CREATE_ITEMS, "CREATE UNLOGGED TABLE sessions AS SELECT generate_series(1, 10) AS id", "CHECKPOINT")
    return primary, volume


def interrupt_clean_start(primary, volume, is_control, strace_options, has_power_loss):
    """Restarts `primary` with a changed setting, unless `is_control`, so that it ships a WAL record while pg_control
    still says "shut down". Kills it in the first sync call that `strace_options` delay, as a slow disk does.
    """
    require_setup(primary.stop_server() == 0, "the shutdown failed")
    if not is_control:
        primary.append_settings({"max_connections": 90})
    volume.sync_files()
    # Stopped store nodes hold the start until strace has attached.
    for process in primary.cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    primary.spawn_server()

    def find_startup_process():
        return next((pid for pid in primary.list_children() if "startup" in read_process_file(pid, "cmdline")), None)

    pid = wait_until(find_startup_process, 10, "startup process", 0.01)
    trace_path = primary.directory / "trace"
    tracer = attach_strace(pid, "-q", "-y", "-o", trace_path, *strace_options)
    wait_until(lambda: f"TracerPid:\t{tracer.pid}" in read_process_file(pid, "status"), 10, "attach of strace")
    for process in primary.cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    wait_until(lambda: "sync(" in trace_path.read_text(), 60, "sync call", 0.02)
    time.sleep(1)
    log_step("interrupted in", trace_path.read_text().strip())
    if has_power_loss:
        volume.cut_power()
    primary.get_process().send_signal(signal.SIGSTOP)
    os.kill(pid, signal.SIGKILL)
    tracer.kill()
    tracer.wait()
    primary.kill_server()
    volume.remount_image()


def test_clean_start_interrupted_after_parameter_change(testbed, small_store, is_control):
    """The power fails during the fdatasync of the shipped record. The primary must start again."""
    primary, volume = start_primary_on_disk(testbed, small_store)
    options = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=3000000"]
    interrupt_clean_start(primary, volume, is_control, options, has_power_loss=True)
    primary.assert_start(attempt_count=2)


def test_clean_start_killed_after_parameter_change(testbed, small_store, is_control):
    """The primary is killed during the following fsync of pg_control. Its next start must not overwrite the shipped
    record, which would stop the standby.
    """
    primary, volume = start_primary_on_disk(testbed, small_store)
    standby = testbed.start_standby(primary)
    options = ["-P", primary.data / "global/pg_control", "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=3000000"]
    interrupt_clean_start(primary, volume, is_control, options, has_power_loss=False)
    require_setup(primary.try_start() or primary.try_start(), f"the primary did not start: {primary.get_last_error()}")
    primary.run_sql("INSERT INTO items VALUES (0)")
    has_row = poll_until(lambda: standby.try_sql("SELECT count(*) FROM items") == "1001", 10)
    assert_correct(has_row, f"the standby has has_row={has_row} and errors={standby.list_errors()}")


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_power_loss_removes_tablespace_directory(testbed, small_store, is_control, role):
    """The directory of the store's tablespace is on its own ext4, which loses power after a checkpoint. The server must
    start, and use the tablespace. The control syncs that file system first.
    """
    volume = testbed.create_disk("tablespace-disk", "ext4", 64)
    server = testbed.create_server(role, small_store, DISK_PROFILE, tablespace=volume.path / "tablespace")
    if role == "standby":
        primary = testbed.start_primary(small_store, DISK_PROFILE)
        primary.run_sql(CREATE_ITEMS)
        server.restore_standby(primary).start_server().run_sql("CHECKPOINT")
        statement, expected = "SELECT count(*) FROM items", "1000"
    else:
        create_directory(server.tablespace)
        volume.sync_files()
        server.initialize_primary().run_sql(CREATE_ITEMS, "CHECKPOINT")
        statement, expected = "CREATE TABLE more_items AS TABLE items", ""
    if is_control:
        volume.sync_files()
    volume.cut_power()
    server.kill_server()
    volume.remount_image()
    result = server.assert_start(attempt_count=2).try_sql(statement)
    assert_correct(result == expected, f"{statement}: {result or 'completed'}")
