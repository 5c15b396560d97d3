"""Runs the built programs as an unprivileged user, system tools as root, and functions in threads."""

import os
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any, TypeVar

from .outcomes import require_setup

T = TypeVar("T")
BIN_DIRECTORY = Path(os.environ.get("PAGESTAGE_POSTGRES_BUILD_DIR", "/var/cache/pagestage-postgres"), "install/bin")
PAGESTAGE = BIN_DIRECTORY / "pagestage"
ROOT_ID, NOBODY_ID = 0, 65534
TIMEOUT_EXIT_CODE = 124


def spawn_process(*command: object, **options: Any) -> subprocess.Popen[Any]:
    """Takes the `options` of Popen. The default user and group are NOBODY_ID."""
    defaults: dict[str, Any] = {"user": NOBODY_ID, "group": NOBODY_ID, "extra_groups": [], "cwd": "/"}
    return subprocess.Popen([str(part) for part in command], **defaults | options)


def spawn_logged(log_path: Path, *command: object, **options: Any) -> subprocess.Popen[Any]:
    with log_path.open("ab") as log:
        return spawn_process(*command, stdout=log, stderr=log, **options)


def spawn_program(program: str, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
    """Starts a program of BIN_DIRECTORY with pipes for its output."""
    return spawn_process(BIN_DIRECTORY / program, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)


def collect_output(
    process: subprocess.Popen[bytes], timeout_s: float, input_bytes: bytes | None = None
) -> subprocess.CompletedProcess[str]:
    """Kills `process` after `timeout_s`, and then reports TIMEOUT_EXIT_CODE."""
    try:
        output, errors = (data.decode(errors="replace") for data in process.communicate(input_bytes, timeout_s))
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
        return subprocess.CompletedProcess(process.args, TIMEOUT_EXIT_CODE, "", f"timeout_s={timeout_s} expired")
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors)


def run_program(
    program: str,
    *arguments: object,
    timeout_s: float = 120,
    check: bool = True,
    input_bytes: bytes | None = None,
    **options: Any,
) -> subprocess.CompletedProcess[str]:
    process = spawn_program(program, *arguments, stdin=subprocess.PIPE if input_bytes else None, **options)
    result = collect_output(process, timeout_s, input_bytes)
    require_setup(
        result.returncode == 0 or not check,
        f"{program} {list(map(str, arguments))} exited with {result.returncode}: {result.stderr or result.stdout}",
    )
    return result


def run_tool(*command: object, input_text: str | None = None) -> str:
    """Runs a system tool as root, and returns its output."""
    result = subprocess.run([str(part) for part in command], input=input_text, capture_output=True, text=True)
    require_setup(result.returncode == 0, f"{result.args} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def read_process_file(pid: int, name: str) -> str:
    """Returns the contents of /proc/`pid`/`name`, or an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def remove_shared_memory(creator_pid: int) -> None:
    """Removes the System V segments that the process `creator_pid` has created."""
    for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]:
        _, segment_id, _, _, pid, *_ = line.split()
        if int(pid) == creator_pid:
            run_tool("ipcrm", "--shmem-id", segment_id)


def run_in_background(function: Callable[..., T], *arguments: object) -> Future[T]:
    future: Future[T] = Future()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def is_done_within(future: Future[Any], timeout_s: float) -> bool:
    return bool(wait([future], timeout_s).done)
