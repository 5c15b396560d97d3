"""A PostgreSQL server that listens on a Unix socket only."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any, Literal, Self

import psycopg

from .cluster import Cluster
from .files import create_directory
from .outcomes import BugError, SetupError, poll_until, require_setup, wait_until
from .processes import (
    BIN_DIRECTORY,
    TIMEOUT_EXIT_CODE,
    read_process_file,
    remove_shared_memory,
    run_in_background,
    run_program,
    spawn_logged,
)
from .profiles import Profile, Settings

Row = tuple[Any, ...]
# The index of the line of postmaster.pid that pg_ctl waits for.
STATUS_LINE_INDEX = 7


class Server:
    """`directory` stands for the server's machine. Without a `cluster`, the server does not load the extension."""

    def __init__(self, directory: Path, cluster: Cluster | None, profile: Profile, group_id: int) -> None:
        self.directory, self.cluster, self.profile = create_directory(directory), cluster, profile
        self.data, self.tablespace, self.group_id = directory / "data", directory / "tablespace", group_id
        self.log_path = directory.with_suffix(".log")
        self.process: subprocess.Popen[bytes] | None = None

    # Creating the data directory

    def run_initdb(self, settings: Settings | None = None, initdb_options: Sequence[str] = ()) -> Self:
        options = [*self.profile.initdb_options, *initdb_options]
        run_program("initdb", "-U", "postgres", "--locale=C", "-E", "UTF8", *options, self.data)
        if self.cluster:
            self.append_settings({"shared_preload_libraries": "pagestage", "pagestage.cluster": self.cluster.directory})
        self.append_settings({"listen_addresses": "", **self.profile.settings, **(settings or {})})
        return self

    def create_tablespace(self) -> None:
        location = create_directory(self.tablespace)
        self.run_sql(f"CREATE TABLESPACE pagestage LOCATION '{location}'", *self.profile.initial_statements)

    def create_local_tablespace(self, name: str = "local") -> Path:
        """Returns the location, which is the directory `name` of the server's machine."""
        location = create_directory(self.directory / name)
        self.run_sql(f"CREATE TABLESPACE {name} LOCATION '{location}'")
        return location

    def initialize_primary(self, settings: Settings | None = None, initdb_options: Sequence[str] = ()) -> Self:
        self.run_initdb(settings, initdb_options).start_server().create_tablespace()
        return self

    def append_settings(self, settings: Settings) -> Self:
        with (self.data / "postgresql.conf").open("a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in settings.items())
            file.flush()
            os.fsync(file.fileno())
        return self

    def map_tablespaces(self, source: "Server", *names: str) -> list[str]:
        """Returns the flags that map the store's tablespace, and the directories `names`, from `source` to here."""
        pairs = [(source.tablespace, self.tablespace)]
        pairs += [(source.directory / name, self.directory / name) for name in names]
        return [f"--tablespace-mapping={old_path}={new_path}" for old_path, new_path in pairs]

    def run_restore(self, *flags: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        if not self.cluster:
            raise SetupError(f"{self.directory.name} has no cluster")
        arguments = ["postgres", "restore", "--database", 0, "--pgdata", self.data, *flags]
        return self.cluster.run_cli(*arguments, timeout_s=self.profile.restore_timeout_s, check=check)

    def restore_standby(self, primary: "Server", *names: str) -> Self:
        self.run_restore("--standby", *self.map_tablespaces(primary, *names))
        return self

    def restore_successor(self, primary: "Server", *names: str) -> Self:
        self.run_restore(*self.map_tablespaces(primary, *names))
        return self

    # Processes

    def spawn_server(self) -> None:
        require_setup(not self.is_running(), f"{self.directory.name} is already running")
        # Another process may have the ID of a killed postmaster by now.
        for path in (self.data / "postmaster.pid", self.directory / ".s.PGSQL.5432.lock"):
            path.unlink(missing_ok=True)
        command = [BIN_DIRECTORY / "postgres", "-D", self.data, "-k", self.directory]
        self.process = spawn_logged(self.log_path, *command, group=self.group_id)

    def get_process(self) -> subprocess.Popen[bytes]:
        if self.process is None or not self.is_running():
            raise SetupError(f"{self.directory.name} is not running: {self.get_last_error()}")
        return self.process

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_ready(self) -> bool:
        if self.profile.is_start_queried:
            return self.try_sql("SELECT 1", timeout_s=10) == "1"
        with contextlib.suppress(OSError, IndexError):
            return (self.data / "postmaster.pid").read_text().splitlines()[STATUS_LINE_INDEX].strip() == "ready"
        return False

    def poll_until_ready(self, timeout_s: float | None = None) -> bool:
        """Returns False if the server exits, or is not ready after `timeout_s`."""
        timeout_s = timeout_s or self.profile.start_timeout_s
        return bool(poll_until(lambda: not self.is_running() or self.is_ready(), timeout_s, 0.1)) and self.is_running()

    def try_start(self, timeout_s: float | None = None) -> bool:
        """Returns whether a new postmaster has become ready. That fails while the previous one is running."""
        if self.is_running():
            return False
        self.spawn_server()
        return self.poll_until_ready(timeout_s)

    def start_server(self, timeout_s: float | None = None) -> Self:
        if not self.try_start(timeout_s):
            raise SetupError(f"{self.directory.name} did not start: {self.get_last_error()}")
        return self

    def assert_start(self, timeout_s: float | None = None, attempt_count: int = 1) -> Self:
        """Raises BugError unless one of `attempt_count` starts succeeds."""
        if not any(self.try_start(timeout_s) for _ in range(attempt_count)):
            raise BugError(f"{self.directory.name} failed {attempt_count} start(s): {self.list_errors()[-3:]}")
        return self

    def stop_server(self, mode: Literal["fast", "immediate"] = "fast") -> int:
        """Returns the exit code."""
        process = self.get_process()
        process.send_signal(signal.SIGINT if mode == "fast" else signal.SIGQUIT)
        return process.wait(self.profile.stop_timeout_s)

    def list_children(self) -> list[int]:
        pid = self.get_process().pid
        return [int(child) for child in read_process_file(pid, f"task/{pid}/children").split()]

    def kill_server(self) -> None:
        """Sends SIGKILL to the postmaster and its children, and waits for their end."""
        if self.process is None or not self.is_running():
            return
        pid = self.process.pid
        os.kill(pid, signal.SIGSTOP)
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        children = [int(child) for child in read_process_file(pid, f"task/{pid}/children").split()]
        for target in [*children, pid]:
            os.kill(target, signal.SIGKILL)
        self.process.wait()
        wait_until(lambda: not any(Path(f"/proc/{child}").exists() for child in children), 60, "end of backends", 0.01)
        # The kernel can count an ended process as attached for a while, which would refuse an immediate start.
        remove_shared_memory(pid)

    def destroy_machine(self) -> None:
        """Kills the server, and deletes all of its files. `read_log` then starts anew."""
        self.kill_server()
        shutil.rmtree(self.directory)
        create_directory(self.directory)
        if self.log_path.exists():
            self.log_path.rename(self.log_path.with_suffix(".destroyed.log"))

    def request_promotion(self) -> None:
        run_program("pg_ctl", "-D", self.data, "--no-wait", "promote")

    def promote_server(self) -> None:
        timeout_s = self.profile.start_timeout_s
        run_program("pg_ctl", "-D", self.data, f"--timeout={timeout_s}", "promote", timeout_s=timeout_s + 10)

    # The log

    def read_log(self) -> str:
        """Returns the log without the library's INFO lines."""
        lines = self.log_path.read_text(errors="replace").splitlines(True) if self.log_path.exists() else []
        return "".join(line for line in lines if " INFO pagestage" not in line)

    def find_log_lines(self, *texts: str) -> list[str]:
        return [line for line in self.read_log().splitlines() if any(text in line for text in texts)]

    def list_errors(self) -> list[str]:
        """Returns the FATAL and PANIC lines, except those of connections during a start or a shutdown."""
        return [line for line in self.find_log_lines("FATAL", "PANIC") if "the database system is" not in line]

    def get_last_error(self) -> str:
        return "".join(self.list_errors()[-1:])

    # Queries

    def open_connection(self, database: str = "postgres", **options: Any) -> psycopg.Connection[Row]:
        return psycopg.connect(
            host=str(self.directory),
            user="postgres",
            dbname=database,
            autocommit=True,
            connect_timeout=self.profile.connect_timeout_s,
            prepare_threshold=None,
            **options,
        )

    def run_sql(self, *statements: str, database: str = "postgres") -> list[Row]:
        """Runs `statements` in one session, and returns the rows of the last."""
        with self.open_connection(database) as connection:
            for statement in statements:
                cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def query_value(self, statement: str, database: str = "postgres") -> Any:
        return self.run_sql(statement, database=database)[0][0]

    def try_sql(self, *statements: str, database: str = "postgres", timeout_s: float = 60) -> str:
        """Runs `statements` in one psql session. Returns its output, "ERROR: " and the message, or "TIMEOUT"."""
        options = ["-XAtq", "-v", "ON_ERROR_STOP=1", "-h", self.directory, "-U", "postgres", "-d", database]
        commands = [f"--command={statement}" for statement in statements]
        result = run_program("psql", *options, *commands, timeout_s=timeout_s, check=False)
        if result.returncode == TIMEOUT_EXIT_CODE:
            return "TIMEOUT"
        return result.stdout.strip() if result.returncode == 0 else "ERROR: " + " ".join(result.stderr.split())[:400]

    def spawn_statement(self, statement: str, database: str = "postgres", **options: Any) -> Future[Any]:
        """Opens a connection with `options`, and runs `statement` on it in a thread."""
        return run_in_background(self.open_connection(database, **options).execute, statement)

    def is_primary(self) -> bool:
        return self.try_sql("SELECT pg_is_in_recovery()") == "f"

    # Replay

    def get_flush_position(self) -> str:
        return str(self.query_value("SELECT pg_current_wal_flush_lsn()"))

    def commit_message(self, prefix: str = "") -> str:
        """Commits an empty logical message, which flushes all earlier WAL. Returns the end of the message."""
        return str(self.query_value(f"SELECT pg_logical_emit_message(true, '{prefix}', '')"))

    def has_replayed(self, position: str) -> bool:
        return self.try_sql(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t"

    def wait_for_position(self, position: str, timeout_s: float = 60) -> None:
        wait_until(lambda: self.has_replayed(position), timeout_s, f"replay of {position} on {self.directory.name}")

    def wait_for_replay(self, primary: "Server", timeout_s: float = 20) -> None:
        """Waits for the WAL that `primary` has flushed, and writes none."""
        self.wait_for_position(primary.get_flush_position(), timeout_s)

    def flush_and_replay(self, primary: "Server") -> None:
        """Makes `primary` flush all of its WAL, and waits for it."""
        primary.commit_message("flush")
        self.wait_for_replay(primary, 60)
