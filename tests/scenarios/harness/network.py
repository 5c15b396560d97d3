"""Drops and delays packets in the scenario's network namespace. A process's group ID identifies its machine."""

from collections.abc import Iterable

from .processes import run_tool


def add_rules(table: str, hook: str, rules: Iterable[str], priority: int = 0) -> None:
    """Appends the nftables `rules` to the chain for `hook`, which is input or output, of `table`."""
    lines = [f"table ip {table} {{", f"chain {hook} {{", f"type filter hook {hook} priority {priority}", *rules]
    run_tool("nft", "-f", "-", input_text="\n".join([*lines, "}", "}", ""]))


def delete_rules(table: str) -> None:
    run_tool("nft", "delete", "table", "ip", table)


def drop_sent_packets(group_id: int) -> None:
    """Drops the TCP packets that the processes of `group_id` send. The rule does not match orphaned sockets."""
    add_rules("partition", "output", [f"meta skgid {group_id} meta l4proto tcp drop"])


def block_connections(pids: Iterable[int]) -> None:
    """Drops the packets that the existing TCP connections of `pids` send, until delete_rules("blocked")."""
    patterns = [f"pid={pid}," for pid in pids]
    port_pairs = {
        " . ".join(address.rsplit(":", 1)[1] for address in line.split()[3:5])
        for line in run_tool("ss", "-Htnp").splitlines()
        if any(pattern in line for pattern in patterns)
    }
    add_rules("blocked", "output", [f"tcp sport . tcp dport {{ {pair} }} drop" for pair in port_pairs])


def mark_connections(group_id: int) -> None:
    """Gives the connections that `group_id` opens from now on the conntrack mark `group_id`."""
    add_rules("marks", "output", [f"ct direction original meta skgid {group_id} ct mark set {group_id}"])


def drop_marked_packets(group_id: int) -> None:
    """Drops the packets of both directions. Requires `mark_connections`."""
    add_rules("partition", "input", [f"ct mark {group_id} drop"])


def limit_bandwidth(group_id: int, bytes_per_second: int, includes_responses: bool = False) -> None:
    """Shapes the packets that `group_id` sends, with a queue of 50 packets of 1,500 bytes."""
    mark_connections(group_id)
    for command in [
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb direct_qlen 10000",
        f"tc class add dev lo parent 1: classid 1:10 htb rate {bytes_per_second}bps quantum 1500",
        "tc qdisc add dev lo parent 1:10 pfifo limit 50",
    ]:
        run_tool(*command.split())
    direction = "" if includes_responses else "ct direction original"
    add_rules("shaping", "output", [f"ct mark {group_id} {direction} meta priority set 1:10"], priority=10)
