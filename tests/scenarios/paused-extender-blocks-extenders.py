"""A process that is paused inside `allocate_blocks` blocks every other extender of that relation, in any fork.

Usage: paused-extender-blocks-extenders.py [--control]
In the control the paused process extends another relation.
"""

import signal
import time

from library_harness import Session, run_scenario

TIMEOUT_S = 20
MAX_PAUSE_COUNT = 300


def run_test(cluster, is_control):
    cluster.start_nodes()
    paused, other = Session(cluster), Session(cluster)
    relation, other_relation = other.call("create", 1, "permanent"), other.call("create", 2, "permanent")
    for pause_count in range(1, MAX_PAUSE_COUNT + 1):
        paused.process.stdin.write(
            f"allocate_blocks {other_relation if is_control else relation} 0 1\n".encode() * 1000
        )
        paused.receive_result()
        paused.process.send_signal(signal.SIGSTOP)
        time.sleep(0.005)
        answer = other.try_call("allocate_blocks", relation, 1, 1, timeout=TIMEOUT_S)
        paused.process.send_signal(signal.SIGCONT)
        if answer is None:
            return (
                True,
                f"at pause {pause_count}, allocate_blocks of fork 1 did not return in {TIMEOUT_S} s; after SIGCONT: {other.receive_line(10)}",
            )
        for _ in range(999):
            paused.receive_result()
    return False, f"none of {MAX_PAUSE_COUNT} pauses blocked the other extender"


run_scenario(run_test)
