"""Drives the program in host/, which calls the public library as a database engine does."""

import os
import select
import time
from pathlib import Path

from .outcomes import SetupError
from .processes import BIN_DIRECTORY, spawn_process


class HostSession:
    """One process that is attached to the compute node in `node_directory`, and executes the calls of host/shell.rs."""

    def __init__(self, node_directory: Path) -> None:
        input_descriptor, self.call_descriptor = os.pipe()
        self.result_descriptor, output_descriptor = os.pipe()
        command = [BIN_DIRECTORY / "pagestage-scenario-host", "shell", node_directory]
        self.process = spawn_process(*command, stdin=input_descriptor, stdout=output_descriptor)
        os.close(input_descriptor)
        os.close(output_descriptor)
        self.pending_output = b""
        self.receive_result()

    def send_call(self, *words: object, repeat_count: int = 1) -> None:
        os.write(self.call_descriptor, (" ".join(map(str, words)) + "\n").encode() * repeat_count)

    def receive_line(self, timeout_s: float = 60) -> str | None:
        """Returns None after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while b"\n" not in self.pending_output:
            if not select.select([self.result_descriptor], [], [], max(0, deadline - time.monotonic()))[0]:
                return None
            chunk = os.read(self.result_descriptor, 1 << 20)
            if not chunk:
                return f"error the host exited with {self.process.wait()}"
            self.pending_output += chunk
        line, self.pending_output = self.pending_output.split(b"\n", 1)
        return line.decode().strip()

    def receive_result(self) -> str:
        line = self.receive_line()
        if line is None or not line.startswith("ok"):
            raise SetupError(line or "the host did not answer")
        return line[3:]

    def run_call(self, *words: object) -> str:
        self.send_call(*words)
        return self.receive_result()
