"""Pauses a process at a fault point, or a PostgreSQL backend at any function."""

import os
import subprocess
import tempfile
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import psycopg

from .files import create_directory, set_owner
from .outcomes import wait_until
from .processes import run_in_background

# The encoding of pagestage_fault::Rule::once(Action::Pause). The process appends its ID on arrival.
PAUSE_RULE = bytes([0, 0, 0, 1]).ljust(64, b"\0")


class FaultPause:
    """Pauses the first process that reaches the fault point `name`. It affects the processes that start from now on."""

    def __init__(self, name: str) -> None:
        self.path = create_directory(Path(tempfile.gettempdir(), "faults")) / name
        os.environ["PAGESTAGE_FAULT_DIR"] = str(self.path.parent)
        self.path.write_bytes(PAUSE_RULE)
        set_owner(self.path)

    def wait_for_arrival(self, timeout_s: float = 60) -> None:
        wait_until(lambda: self.path.stat().st_size > len(PAUSE_RULE), timeout_s, f"pause at {self.path.name}")

    def resume_process(self) -> None:
        self.path.unlink()


class DebuggerPause:
    """Stops the backend of `connection` once it has entered each of `functions` in order.

    With `is_after_return`, the backend stops when the last of them returns.
    """

    def __init__(self, connection: psycopg.Connection[Any], *functions: str, is_after_return: bool = False) -> None:
        directory = Path(tempfile.mkdtemp())
        self.connection, self.paused_path, attached_path = connection, directory / "paused", directory / "attached"
        commands = ["handle all nostop noprint pass"]
        for function in functions:
            commands += [f"tbreak {function}", f"shell touch {attached_path}", "continue"]
        if is_after_return:
            commands.append("finish")
        commands.append(f"shell touch {self.paused_path}")
        arguments = [part for command in commands for part in ("-ex", command)]
        self.debugger = subprocess.Popen(
            ["gdb", "-q", "-nx", "-p", str(connection.info.backend_pid), *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until(attached_path.exists, 120, "attach of gdb")

    def run_until_paused(self, statement: str) -> Future[Any]:
        future = run_in_background(self.connection.execute, statement)
        wait_until(self.paused_path.exists, 60, f"pause of {statement}")
        return future

    def resume_backend(self) -> None:
        self.debugger.communicate(b"detach\nquit\n", timeout=60)
