"""Runs `pagestage` commands against a cluster directory."""

import json
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .outcomes import SetupError, poll_until, require_setup
from .processes import NOBODY_ID, collect_output, run_program, spawn_program

# A command needs the group ID of its compute node to open that node's shared memory.
CLIENT_GROUP_ID = NOBODY_ID


@dataclass(frozen=True)
class CommandResult:
    """The outcome of a command with --json. After a timeout, `exit_code` is TIMEOUT_EXIT_CODE."""

    exit_code: int
    output: dict[str, Any]
    errors: str

    def require_success(self) -> "CommandResult":
        require_setup(self.exit_code == 0, f"a command failed: {self}")
        return self


def collect_result(process: subprocess.Popen[bytes], timeout_s: float) -> CommandResult:
    result = collect_output(process, timeout_s)
    return CommandResult(result.returncode, json.loads(result.stdout or "{}"), result.stderr[-600:])


def fetch_endpoint(address: str, path: str, timeout_s: float = 3) -> str | None:
    """Returns the body of a monitoring endpoint, or None if the request fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/{path}", timeout=timeout_s) as response:
            return str(response.read().decode())
    except OSError:
        return None


class Cluster:
    """The client of the cluster that `directory` describes."""

    def __init__(self, directory: Path, user_id: int = NOBODY_ID) -> None:
        self.directory, self.user_id = directory, user_id

    def run_cli(self, *arguments: object, timeout_s: float = 90, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a command with text output. Takes the `options` of `run_program`, but `check` defaults to False."""
        options = {"check": False, "user": self.user_id, "group": CLIENT_GROUP_ID} | options
        return run_program("pagestage", *arguments, "--cluster", self.directory, timeout_s=timeout_s, **options)

    def spawn_command(self, *arguments: object, group_id: int = CLIENT_GROUP_ID) -> subprocess.Popen[bytes]:
        """Starts a command with --json, for `collect_result`."""
        options = ("--cluster", self.directory, "--json")
        return spawn_program("pagestage", *arguments, *options, user=self.user_id, group=group_id)

    def run_command(self, *arguments: object, timeout_s: float = 60) -> CommandResult:
        return collect_result(self.spawn_command(*arguments), timeout_s)

    def import_relation(
        self, database: int, relation: int, path: Path, *flags: str, timeout_s: float = 60
    ) -> CommandResult:
        selector = ("--database", database, "--relation", relation)
        return self.run_command("build", "import", *selector, *flags, path, timeout_s=timeout_s)

    def verify_relation(self, database: int, relation: int, *flags: str, timeout_s: float = 60) -> CommandResult:
        selector = ("--database", database, "--relation", relation)
        return self.run_command("relation", "verify", *selector, *flags, timeout_s=timeout_s)

    def get_status(self) -> dict[str, Any]:
        return self.run_command("cluster", "status").output

    def list_problems(self) -> list[str]:
        return list(self.get_status().get("problems", []))

    def get_group(self, name: str) -> dict[str, Any]:
        """Returns the status of the group `name`, such as "metadata" or "database 0", or {} if there is none."""
        return next((group for group in self.get_status().get("groups", []) if group["name"] == name), {})

    def is_healthy(self) -> bool:
        return self.run_command("cluster", "status").exit_code == 0

    def wait_until_healthy(self, timeout_s: float = 60) -> None:
        if not poll_until(self.is_healthy, timeout_s, 0.2):
            raise SetupError(f"the cluster is not healthy after timeout_s={timeout_s}: {self.list_problems()}")
