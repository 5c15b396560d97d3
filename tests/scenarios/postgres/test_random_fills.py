"""The store fills under load at seeded moments, and a server or a store node is then replaced (Q1 to Q6)."""

import os
import random
import shutil
import signal
import threading
import time
from concurrent.futures import wait

import psycopg
import pytest
from harness import (
    DISK_PROFILE,
    SMALL_STORE_SETTINGS,
    BugError,
    assert_correct,
    log_step,
    poll_until,
    run_in_background,
)

MIN_FREE_MIB, VOLUME_MIB = 128, 2048
BATCH_ROW_COUNT, MAX_BATCH_COUNT = 200, 25
STALL_TIMEOUT_S = 90


class Client:
    """Inserts and deletes batches of rows in its own table, and compares the table with what was acknowledged."""

    def __init__(self, run, table):
        self.run, self.table = run, table
        self.stored_batches, self.unknown_batch, self.last_batch = set(), None, 0
        self.check_count = self.refusal_count = self.insertion_count = 0
        self.future = run_in_background(self.run_load)

    def run_load(self):
        while not self.run.is_stopped.is_set():
            try:
                with self.run.server.open_connection() as connection:
                    while not self.run.is_stopped.is_set():
                        self.check_table(connection)
                        for _ in range(10):
                            self.change_table(connection)
            except psycopg.OperationalError as error:
                # Only the end of a server may fail a statement, apart from disk_full.
                if error.sqlstate and not error.sqlstate.startswith("57P"):
                    raise BugError(f"{self.table}: {error.sqlstate}: {error}") from error
                time.sleep(0.1)

    def check_table(self, connection):
        query = f"SELECT batch, count(*) FILTER (WHERE md5(payload) = digest) FROM {self.table} GROUP BY batch"
        row_counts = dict(connection.execute(query).fetchall())
        if differences := (row_counts.keys() ^ self.stored_batches) - {self.unknown_batch}:
            raise BugError(f"{self.table} has lost or gained the batches {differences}")
        if set(row_counts.values()) - {BATCH_ROW_COUNT}:
            raise BugError(f"{self.table} has partial batches: {row_counts}")
        self.stored_batches, self.unknown_batch = set(row_counts), None
        self.check_count += 1

    def change_table(self, connection):
        try:
            if len(self.stored_batches) > MAX_BATCH_COUNT:
                self.unknown_batch = min(self.stored_batches)
                connection.execute(f"DELETE FROM {self.table} WHERE batch = %s", [self.unknown_batch])
                self.stored_batches.remove(self.unknown_batch)
            else:
                self.unknown_batch = self.last_batch = self.last_batch + 1
                payloads = [os.urandom(1000) for _ in range(BATCH_ROW_COUNT)]
                statement = f"INSERT INTO {self.table} SELECT %s, payload, md5(payload) FROM unnest(%b) AS payload"
                connection.execute(statement, [self.last_batch, payloads])
                self.stored_batches.add(self.last_batch)
                self.insertion_count += 1
        except psycopg.errors.DiskFull:
            self.refusal_count += 1
            time.sleep(0.02)
        self.unknown_batch = None


class FillRun:
    def __init__(self, testbed, seed):
        self.testbed, self.random, self.is_stopped = testbed, random.Random(seed), threading.Event()
        self.volumes = [testbed.create_tmpfs(f"store-{node}", VOLUME_MIB) for node in range(3)]
        limits = {f"{table}.min_free_space": f"{MIN_FREE_MIB} MiB" for table in ("replication", "bulk")}
        # The load then fills a disk faster than the store frees its history.
        settings = {**SMALL_STORE_SETTINGS, **limits, "database.retention": "10s"}
        self.store = testbed.create_store(settings=settings).start_cluster()
        self.server = testbed.start_primary(self.store, DISK_PROFILE, {"autovacuum_naptime": "1s"})
        tables = {"first": "pagestage", "second": "pagestage", "local": "pg_default"}
        for table, tablespace in tables.items():
            self.server.run_sql(
                f"CREATE TABLE {table} (batch int, payload bytea, digest text) TABLESPACE {tablespace}",
                f"CREATE INDEX ON {table} (batch)",
            )
        self.clients = [Client(self, table) for table in tables]

    def wait_for_clients(self, counter_name):
        """Waits until that counter of each client has grown, and raises a client's error."""
        for client in self.clients:
            start_count = getattr(client, counter_name)
            has_grown = poll_until(
                lambda client=client, start=start_count: client.future.done() or getattr(client, counter_name) > start,
                STALL_TIMEOUT_S,
            )
            if client.future.done():
                client.future.result()
            if not has_grown:
                raise BugError(f"{counter_name} of {client.table} stalls with {self.list_free_sizes()} MiB free")

    def list_free_sizes(self):
        return [round(volume.get_free_mib()) for volume in self.volumes]

    def run_statement(self, statement):
        error = self.server.try_sql(statement, timeout_s=STALL_TIMEOUT_S)
        assert_correct(not error, f"{statement}: {error}")

    def create_object(self, definition):
        """A node's report of its previous size can still refuse this."""
        is_created = poll_until(lambda: not self.server.try_sql(f"CREATE {definition}"), STALL_TIMEOUT_S, 0.5)
        assert_correct(is_created, f"creation of {definition} with {self.list_free_sizes()} MiB free")

    def set_quota(self, size):
        self.store.run_cli("database", "set-quota", "--database", 0, size)

    def limit_space(self):
        """Sets a quota, or shrinks two or three disks to a size around the limit, above the reserve."""
        if self.random.random() < 0.2:
            return self.set_quota("1MiB")
        free_mib = self.random.randint(MIN_FREE_MIB * 3 // 4, MIN_FREE_MIB * 5 // 4)
        volumes = self.random.sample(self.volumes, self.random.choice([2, 3, 3]))
        log_step(f"{free_mib} MiB free on {[volume.path.name for volume in volumes]}")
        for volume in volumes:
            volume.set_size(volume.get_used_bytes() + (free_mib << 20))

    def fill_store(self):
        """Grows one table until the store refuses that."""
        payload = f"'\\x{os.urandom(7000).hex()}'::bytea"
        statement = f"INSERT INTO ballast SELECT {payload} FROM generate_series(1, 500000)"
        result = self.server.try_sql(r"\set VERBOSITY sqlstate", statement, timeout_s=STALL_TIMEOUT_S)
        assert_correct("53100" in result, f"the insertion into a full store: {result or 'succeeded'}")

    def exhaust_store(self):
        """Shrinks the disks below the reserve, which is at least half of min_free_space, until a deletion fails."""

        def is_deletion_refused():
            for volume in self.volumes:
                volume.set_size(volume.get_used_bytes() + (MIN_FREE_MIB * 3 // 8 << 20))
            statements = [r"\set VERBOSITY sqlstate", "DELETE FROM ballast WHERE false"]
            return "53100" in self.server.try_sql(*statements, timeout_s=STALL_TIMEOUT_S)

        assert_correct(poll_until(is_deletion_refused, STALL_TIMEOUT_S, 0.5), "refusal of a deletion")

    def restart_server(self):
        self.server.stop_server()
        self.server.assert_start()

    def kill_server(self):
        self.server.kill_server()
        self.server.assert_start()

    def replace_server(self, successor):
        previous, self.server = self.server, successor
        shutil.rmtree(previous.directory)

    def create_peer(self):
        return self.testbed.create_peer(f"server-{len(self.testbed.servers)}", self.server)

    def restore_server(self):
        self.server.kill_server()
        self.replace_server(self.create_peer().restore_successor(self.server).assert_start())

    def promote_standby(self):
        standby = self.create_peer().restore_standby(self.server).assert_start()
        self.server.kill_server()
        standby.promote_server()
        self.replace_server(standby)

    def kill_store_node(self):
        node = self.random.choice(self.store.nodes)
        self.store.stop_node(node)
        self.store.start_nodes(node)

    def restart_store(self):
        self.store.stop_nodes(*self.store.nodes, signal_number=self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.store.start_nodes(*self.store.nodes)

    def run_moment(self, run_action):
        self.create_object("TABLE ballast (payload bytea STORAGE PLAIN)")
        self.create_object("DATABASE spare TABLESPACE pagestage")
        time.sleep(self.random.uniform(0, 1))
        self.limit_space()
        self.fill_store()
        time.sleep(self.random.uniform(0, 1))
        start_time = time.monotonic()
        run_action()
        self.wait_for_clients("check_count")
        for statement in self.random.sample(["CHECKPOINT", "DROP TABLE ballast", "DROP DATABASE spare"], 3):
            self.run_statement(statement)
        self.wait_for_clients("check_count")
        log_step(f"{run_action.__name__}: {time.monotonic() - start_time:.1f} s, {self.list_free_sizes()} MiB free")
        self.restore_space()

    def restore_space(self):
        self.set_quota("none")
        for volume in self.volumes:
            volume.set_size(VOLUME_MIB << 20)
        self.store.wait_until_healthy(STALL_TIMEOUT_S)
        self.wait_for_clients("insertion_count")

    def stop_clients(self):
        self.is_stopped.set()
        wait([client.future for client in self.clients], 10)


@pytest.mark.duration(120)
@pytest.mark.parametrize("fill_seed", range(int(os.environ.get("PAGESTAGE_FILL_SEEDS", 1))))
def test_store_fills_at_random_moments(testbed, is_control, fill_seed):
    """No statement stalls or fails with another error than disk_full, and no acknowledged change is lost. Each seed
    has six moments. The control replaces nothing.
    """
    run = FillRun(testbed, fill_seed)
    actions = [run.restart_server, run.kill_server, run.restore_server, run.promote_standby]
    actions += [run.kill_store_node, run.restart_store]
    try:
        for run_action in run.random.sample(actions, len(actions)):
            run.run_moment(time.monotonic if is_control else run_action)
        run.wait_for_clients("check_count")
    finally:
        run.stop_clients()
    log_step("insertions and refusals:", [(client.insertion_count, client.refusal_count) for client in run.clients])


@pytest.mark.parametrize("action_name", ["restart_server", "kill_server", "restore_server", "promote_standby"])
def test_exhausted_store_completes_reserved_work(testbed, is_control, action_name):
    """Less than the reserve is free, so deletions fail too. Queries, checkpoints, drops and the replacement of the
    server must still work. The control replaces nothing.
    """
    run = FillRun(testbed, 0)
    try:
        run.create_object("TABLE ballast AS SELECT generate_series(1, 10000) AS id")
        run.create_object("DATABASE spare TABLESPACE pagestage")
        run.wait_for_clients("insertion_count")
        run.exhaust_store()
        if not is_control:
            getattr(run, action_name)()
        run.wait_for_clients("check_count")
        run.exhaust_store()
        for statement in ["CHECKPOINT", "TRUNCATE ballast", "DROP TABLE ballast", "DROP DATABASE spare"]:
            run.run_statement(statement)
        run.wait_for_clients("check_count")
        run.restore_space()
    finally:
        run.stop_clients()
