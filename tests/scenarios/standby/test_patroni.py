"""Patroni replaces a primary under load. No acknowledged commit is lost, and the former primary rejoins in place."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator

import psycopg
import pytest
from harness import (
    DIRECTORY_PROFILE,
    assert_correct,
    log_step,
    network,
    poll_until,
    run_in_background,
    wait_until,
)
from harness.patroni import Member, start_etcd

TIMEOUT_S = 180
WRITERS_PER_MEMBER = 2
# A file of the data directory that a new restore would not have.
MARKER_NAME = "pgsql_tmp_marker"
CREATION_MESSAGE = "replica has been created"


class Load:
    """Inserts unique IDs through the Unix socket of every member, which also reaches a primary that is cut off."""

    def __init__(self, members: list[Member]) -> None:
        self.acknowledged_ids: dict[str, list[int]] = {member.name: [] for member in members}
        self.stop_event, self.new_ids = threading.Event(), itertools.count()
        self.writers = [run_in_background(self.insert_rows, member) for member in members * WRITERS_PER_MEMBER]

    def insert_rows(self, member: Member) -> None:
        while not self.stop_event.wait(0.1):
            with contextlib.suppress(psycopg.Error), member.server.open_connection() as connection:
                while not self.stop_event.is_set():
                    row_id = next(self.new_ids)
                    connection.execute(f"INSERT INTO events VALUES ({row_id}, repeat('x', 200))")
                    self.acknowledged_ids[member.name].append(row_id)
                    time.sleep(0.002)

    def poll_for_commits(self, member: Member) -> bool:
        """Returns whether `member` acknowledges 100 further commits."""
        row_ids = self.acknowledged_ids[member.name]
        expected_count = len(row_ids) + 100
        return bool(poll_until(lambda: len(row_ids) >= expected_count, TIMEOUT_S))

    def stop_writers(self) -> set[int]:
        self.stop_event.set()
        for writer in self.writers:
            writer.result(TIMEOUT_S)
        return set(itertools.chain(*self.acknowledged_ids.values()))


def assert_roles(members: list[Member], load: Load) -> Member:
    """Returns the primary, once it commits and all other members are its standbys."""

    def find_only_primary() -> Member | None:
        others = [member for member in members if not member.is_standby()]
        return others[0] if len(others) == 1 and others[0].is_primary() else None

    primary = poll_until(find_only_primary, TIMEOUT_S, 0.2)
    assert_correct(primary, f"primaries={[member.name for member in members if member.is_primary()]}")
    assert primary
    assert_correct(load.poll_for_commits(primary), f"{primary.name} is expected to commit")
    return primary


def switch_primary(candidate: Member) -> None:
    def request_switchover() -> bool:
        # Patroni refuses the request until the candidate has published its state.
        log_step(candidate.run_patronictl("switchover", "--candidate", candidate.name, "--force"))
        return bool(poll_until(candidate.is_primary, 10, 0.2))

    assert_correct(poll_until(request_switchover, TIMEOUT_S), f"{candidate.name} is expected to be the primary")


@pytest.fixture
def members(testbed, local_cluster) -> list[Member]:
    """Three running members with the table `events`."""
    start_etcd(testbed.root)
    servers = [testbed.create_server(f"member{index}", local_cluster, DIRECTORY_PROFILE) for index in range(3)]
    members = [Member(server, f"127.0.1.{index + 1}") for index, server in enumerate(servers)]
    members[0].start_patroni()
    wait_until(members[0].is_primary, TIMEOUT_S, "bootstrap", 0.2)
    members[0].server.run_sql("CREATE TABLE events (id bigint PRIMARY KEY, payload text)")
    for member in members[1:]:
        member.start_patroni()
    for member in members[1:]:
        wait_until(member.is_standby, TIMEOUT_S, f"creation of {member.name}", 0.2)
    for member in members:
        (member.server.data / MARKER_NAME).touch()
    return members


@contextlib.contextmanager
def run_checked_load(members: list[Member]) -> Iterator[tuple[Load, Member, list[Member]]]:
    """Yields the load, the primary and the standbys. Then checks the roles, the rows and the data directories."""
    load = Load(members)
    primary = assert_roles(members, load)
    primary.server.run_sql("CHECKPOINT")
    yield load, primary, [member for member in members if member is not primary]
    primary = assert_roles(members, load)
    primary.server.run_sql("REINDEX TABLE CONCURRENTLY events", "CHECKPOINT")
    acknowledged_ids = load.stop_writers()
    assert_correct(primary.server.query_value("SELECT count(*) = 0 FROM pg_replication_slots"), "no slot is expected")
    for member in members:
        if member is not primary:
            member.server.flush_and_replay(primary.server)
        lost_ids = acknowledged_ids - {row[0] for row in member.server.run_sql("SELECT id FROM events")}
        assert_correct(not lost_ids, f"{member.name} lacks {len(lost_ids)} of {len(acknowledged_ids)} commits")
        is_in_place = (member.server.data / MARKER_NAME).exists()
        creation_count = len(member.server.find_log_lines(CREATION_MESSAGE))
        assert_correct(is_in_place and creation_count <= 1, f"{member.name}: {is_in_place=}, {creation_count=}")


@pytest.mark.duration(30)
def test_patroni_switchover(members: list[Member], is_control: bool) -> None:
    """The primary's role moves to another member, and back."""
    with run_checked_load(members) as (load, primary, standbys):
        for candidate in [] if is_control else [standbys[0], primary]:
            switch_primary(candidate)
            assert_roles(members, load)


@pytest.mark.duration(40)
def test_patroni_replaces_crashed_primary(members: list[Member], is_control: bool) -> None:
    """The primary's machine crashes, and returns after the failover."""
    with run_checked_load(members) as (load, primary, standbys):
        if not is_control:
            primary.kill_machine()
            assert_roles(standbys, load)
            primary.start_patroni()


@pytest.mark.duration(40)
def test_patroni_replaces_partitioned_primary(members: list[Member], is_control: bool) -> None:
    """Until after the failover, the primary's machine reaches neither etcd, nor the store, nor another member."""
    with run_checked_load(members) as (load, primary, standbys):
        if not is_control:
            network.drop_sent_packets(primary.server.group_id)
            assert_roles(standbys, load)
            network.delete_rules("partition")
