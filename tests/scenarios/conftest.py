"""The options, markers and fixtures of the scenarios. docs/internals/testing.md describes how to run and write one."""

import os
import shutil
from collections.abc import Generator
from pathlib import Path

import pytest
from harness.local_cluster import LocalCluster
from harness.outcomes import BugError
from harness.profiles import DIRECTORY_PROFILE, SMALL_LOG_SETTINGS, SMALL_STORE_SETTINGS
from harness.server import Server
from harness.store import Store
from harness.testbed import Testbed

pytest_plugins = ["harness.isolation"]

LOG_TAIL_LINE_COUNT = 40


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="leave each trigger out, and expect no bug")
    parser.addoption("--save-logs", type=Path, metavar="DIRECTORY", help="copy the logs of all nodes and servers there")


def pytest_xdist_auto_num_workers() -> int:
    return max(1, (os.cpu_count() or 1) // 4)


def get_duration_s(item: pytest.Item) -> float:
    marker = item.get_closest_marker("duration")
    return marker.args[0] if marker else 0


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    items.sort(key=get_duration_s, reverse=True)
    for item in items:
        if (marker := item.get_closest_marker("known_issue")) and not config.getoption("control"):
            is_strict = not marker.kwargs.get("is_timing_dependent", False)
            item.add_marker(pytest.mark.xfail(reason="known issue", raises=BugError, strict=is_strict))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Attaches the end of each log to the report of a failure, since the files do not outlive the scenario."""
    report = yield
    if report.failed and (testbed := getattr(item, "funcargs", {}).get("testbed")):
        for name, path in testbed.list_logs().items():
            lines = path.read_text(errors="replace").splitlines()
            report.sections.append((f"end of {name}", "\n".join(lines[-LOG_TAIL_LINE_COUNT:])))
    return report


@pytest.fixture
def is_control(pytestconfig: pytest.Config) -> bool:
    return bool(pytestconfig.getoption("control"))


@pytest.fixture
def testbed(request: pytest.FixtureRequest) -> Generator[Testbed, None, None]:
    testbed = Testbed()
    yield testbed
    if log_directory := request.config.getoption("save_logs"):
        output_directory = log_directory / request.node.name.replace("/", "-")
        output_directory.mkdir(parents=True, exist_ok=True)
        for name, path in testbed.list_logs().items():
            shutil.copy(path, output_directory / name)


@pytest.fixture
def local_cluster(testbed: Testbed) -> LocalCluster:
    """Three running store nodes with the defaults of `cluster up`."""
    return testbed.start_local_cluster()


@pytest.fixture
def small_log_cluster(testbed: Testbed) -> LocalCluster:
    """Three running store nodes from `cluster up`, with SMALL_LOG_SETTINGS."""
    return testbed.start_local_cluster(store_settings=SMALL_LOG_SETTINGS)


@pytest.fixture
def small_store(testbed: Testbed) -> Store:
    """Three running store nodes with SMALL_STORE_SETTINGS."""
    return testbed.create_store(settings=SMALL_STORE_SETTINGS).start_cluster()


@pytest.fixture
def primary(testbed: Testbed, local_cluster: LocalCluster) -> Server:
    """A running primary with DIRECTORY_PROFILE. A module may override this fixture."""
    return testbed.start_primary(local_cluster, DIRECTORY_PROFILE)


@pytest.fixture
def standby(testbed: Testbed, primary: Server) -> Server:
    """A server with the cluster and the profile of `primary`. It has no data directory until it is restored."""
    return testbed.create_peer("standby", primary)
