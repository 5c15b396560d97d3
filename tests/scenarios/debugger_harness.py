"""Pauses a PostgreSQL backend inside a statement with gdb."""

import subprocess

from postgres_harness import run_in_background, wait_until


class DebuggerPause:
    """Stops the backend of `connection` once it has entered each of `functions` in order. `cleanup` ends gdb."""

    def __init__(self, testbed, cleanup, connection, *functions):
        self.connection, self.paused, attached = connection, testbed.root / "paused", testbed.root / "attached"
        commands = ["handle all nostop noprint pass"]
        for function in functions:
            commands += [f"tbreak {function}", f"shell touch {attached}", "continue"]
        commands.append(f"shell touch {self.paused}")
        arguments = [part for command in commands for part in ("-ex", command)]
        self.debugger = subprocess.Popen(
            ["gdb", "-q", "-nx", "-p", str(connection.info.backend_pid), *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        cleanup.callback(self.debugger.wait)
        cleanup.callback(self.debugger.kill)
        wait_until(attached.exists, 120, "attach of gdb")

    def run_until_paused(self, statement):
        """Returns the thread that runs `statement`."""
        thread = run_in_background(self.connection, statement)
        wait_until(self.paused.exists, 60, f"pause of {statement}")
        return thread

    def resume_backend(self):
        self.debugger.communicate(b"detach\nquit\n", timeout=60)
