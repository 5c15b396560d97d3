"""A pytest plugin that runs each scenario in a new pytest process with private mount, network, PID and IPC namespaces.

That process exits after the scenario's last report. The kernel then ends all other processes of the PID namespace, and
releases the mounts, loop devices, packet filters and shared memory with the other namespaces. All files are on a
private tmpfs. A scenario therefore needs no cleanup code, and leaves nothing after a failure, a timeout or a kill.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from typing import IO

import pytest

TIMEOUT_S = 900
# Only the isolated process has this variable. It names the file descriptor for the reports.
REPORT_DESCRIPTOR_VARIABLE = "PAGESTAGE_SCENARIO_REPORT_FD"
# The shell stays process 1, and reaps the orphaned children of a killed postmaster.
INIT_SCRIPT = 'ip link set lo up && mount -t tmpfs -o size=100% tmpfs /dev/shm && TMPDIR=/dev/shm "$@"; exit $?'
ISOLATION_COMMAND = [
    *("setpriv", "--pdeathsig=KILL"),
    *("unshare", "--mount", "--net", "--ipc", "--pid", "--fork", "--mount-proc", "--kill-child"),
    *("sh", "-c", INIT_SCRIPT, "sh"),
]


class ReportWriter:
    """Sends the reports of the isolated process to its parent, one JSON object per line."""

    def __init__(self, config: pytest.Config, report_file: IO[str]) -> None:
        self.config, self.report_file = config, report_file

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        data = self.config.hook.pytest_report_to_serializable(config=self.config, report=report)
        print(json.dumps(data), file=self.report_file, flush=True)
        if report.when == "teardown":
            # A normal exit would join threads that are blocked in a query.
            os._exit(0)


class IsolatedRunner:
    """Replaces the execution of each test with an isolated process, and forwards its reports."""

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> bool:
        item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
        for report in run_isolated(item):
            item.ihook.pytest_runtest_logreport(report=report)
        item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
        return True


def build_command(item: pytest.Item) -> list[str]:
    config = item.config
    command = [*ISOLATION_COMMAND, sys.executable, "-B", "-u", "-m", "pytest", "-qq", "--capture=no", "-n0"]
    if config.getoption("control"):
        command.append("--control")
    if log_directory := config.getoption("save_logs"):
        command.append(f"--save-logs={log_directory.absolute()}")
    return [*command, str(config.rootpath / item.nodeid)]


def run_isolated(item: pytest.Item) -> list[pytest.TestReport]:
    config, exit_code = item.config, None
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PYTEST_")}
    environment.pop("RUST_BACKTRACE", None)
    with tempfile.TemporaryFile("w+") as report_file, tempfile.TemporaryFile("w+", errors="replace") as output_file:
        with contextlib.suppress(subprocess.TimeoutExpired):
            exit_code = subprocess.run(
                build_command(item),
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                env=environment | {REPORT_DESCRIPTOR_VARIABLE: str(report_file.fileno())},
                pass_fds=[report_file.fileno()],
                start_new_session=True,
                timeout=TIMEOUT_S,
            ).returncode
        report_file.seek(0)
        output_file.seek(0)
        reports: list[pytest.TestReport] = [
            config.hook.pytest_report_from_serializable(config=config, data=json.loads(line)) for line in report_file
        ]
        output = output_file.read()
    if not reports or reports[-1].when != "teardown":
        cause = f"exceeded TIMEOUT_S={TIMEOUT_S}" if exit_code is None else f"ended early with exit_code={exit_code}"
        reports = [pytest.TestReport(item.nodeid, item.location, {}, "failed", f"the scenario {cause}", "call")]
    for report in reports:
        report.sections.insert(0, ("output of the scenario", output))
    return reports


def pytest_configure(config: pytest.Config) -> None:
    if descriptor := os.environ.get(REPORT_DESCRIPTOR_VARIABLE):
        config.pluginmanager.register(ReportWriter(config, os.fdopen(int(descriptor), "w")))
    elif os.geteuid() == 0 or config.option.collectonly:
        config.pluginmanager.register(IsolatedRunner())
    else:
        raise pytest.UsageError("the scenarios need root for their namespaces and mounts")
