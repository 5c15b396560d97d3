"""Separates the two ways in which a scenario fails, and waits for conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")
START_TIME = time.monotonic()


class BugError(Exception):
    """The system has broken a promise. A known issue accepts no other exception."""


class SetupError(Exception):
    """The scenario did not reach the state that it tests, so it has no verdict."""


def log_step(*parts: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def assert_correct(condition: object, observation: str) -> None:
    """Raises BugError unless `condition` is true. `observation` states the observed values in either case."""
    __tracebackhide__ = True
    if not condition:
        raise BugError(observation)
    log_step("correct:", observation)


def require_setup(condition: object, message: str) -> None:
    __tracebackhide__ = True
    if not condition:
        raise SetupError(message)


def poll_until(predicate: Callable[[], T | None], timeout_s: float, interval_s: float = 0.05) -> T | None:
    """Returns the first true result of `predicate`, or None after `timeout_s`. An `interval_s` of 0 spins."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        if interval_s:
            time.sleep(interval_s)
    return None


def wait_until(predicate: Callable[[], T | None], timeout_s: float, description: str, interval_s: float = 0.05) -> T:
    """Returns the first true result of `predicate`, or raises SetupError after `timeout_s`."""
    __tracebackhide__ = True
    if result := poll_until(predicate, timeout_s, interval_s):
        return result
    raise SetupError(f"{description}: timeout_s={timeout_s} expired")
