"""Processes that use the library directly."""

import signal
import time

import pytest
from harness import BugError
from harness.library_host import HostSession

TIMEOUT_S = 20
MAX_PAUSE_COUNT = 300


@pytest.mark.known_issue
def test_paused_extender_blocks_extenders(testbed, is_control):
    """A process that is paused inside `allocate_blocks` must not block other extenders of that relation, in any fork.
    In the control the paused process extends another relation.
    """
    node_directory = testbed.start_local_cluster(compute_count=1).directory / "compute-0"
    paused, other = HostSession(node_directory), HostSession(node_directory)
    relation, other_relation = (other.run_call("create", number, "permanent") for number in (1, 2))
    for pause_count in range(1, MAX_PAUSE_COUNT + 1):
        paused.send_call("allocate_blocks", other_relation if is_control else relation, 0, 1, repeat_count=1000)
        paused.receive_result()
        paused.process.send_signal(signal.SIGSTOP)
        time.sleep(0.005)
        other.send_call("allocate_blocks", relation, 1, 1)
        answer = other.receive_line(TIMEOUT_S)
        paused.process.send_signal(signal.SIGCONT)
        if answer is None:
            raise BugError(
                f"at pause {pause_count}, allocate_blocks of fork 1 did not return in {TIMEOUT_S} s;"
                f" after SIGCONT: {other.receive_line(10)}"
            )
        for _ in range(999):
            paused.receive_result()
