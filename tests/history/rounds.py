"""A round is a set of overlapping faults. The next one starts when `status` exits with 0, which resets the budget."""

import random
import time
from collections.abc import Callable
from functools import partial

from captures import STAGE_ROLES
from faults import PROCESS_FAULTS, choose_fault, inject_fault, slow_down_node
from history import append_record, run_threads
from operations import OPERATIONS, run_operation

from cluster import Cluster

ROLE_PROBABILITIES = {"ingress": 0.6, "sink": 0.6, "controller": 0.4, "etcd": 0.2, "proxy": 0.5}
ROLE_PROBABILITIES |= dict.fromkeys(STAGE_ROLES, 0.2) | {"classification": 0.4}
# A stream that merely waits for its node to return must exceed the 10 s in the longest.
DURATIONS_S = [0, 0.3, 0.8, 1.5, 3, 6, 16]


def list_operations(cluster: Cluster, max_delay_s: float) -> list[Callable[[], object]]:
    def run_later(name: str, delay_s: float) -> None:
        time.sleep(delay_s)
        OPERATIONS[name](cluster)

    names = [name for name in cluster.profile.operations if random.random() < 0.5]
    return [partial(run_later, name, random.uniform(0, max_delay_s)) for name in names]


def run_ordinary_round(cluster: Cluster) -> None:
    """Fails at most one node per role."""
    roles = [role for role, probability in ROLE_PROBABILITIES.items() if random.random() < probability]
    nodes = {role: random.choice(cluster.list_nodes(role)) for role in roles or ["ingress"] if cluster.list_nodes(role)}
    if "controller" in nodes and random.random() < 0.8:
        nodes["controller"] = cluster.find_leader() or nodes["controller"]
    kinds = {role: choose_fault(cluster, role) for role in nodes}
    if cluster.profile.shares_hosts and {"ingress", "reassembly"} <= nodes.keys():
        # A fault of the host uses the budget of both roles.
        nodes["reassembly"] = next(n for n in cluster.list_nodes("reassembly") if n.host == nodes["ingress"].host)
        if "power_loss" in (kinds["ingress"], kinds["reassembly"]):
            del nodes["reassembly"]
    calls, spread_s, lead_s = [], random.choice([0, 0, 0.3, 1.5]), random.uniform(0, 0.3)
    if random.random() < cluster.profile.slow_holder_probability:
        lead_s = random.uniform(1, 6)
        for role in ("ingress", "sink"):
            node = random.choice(cluster.list_nodes(role))
            calls.append(partial(slow_down_node, cluster, node, lead_s + random.uniform(0, 3)))
    for role, node in nodes.items():
        duration_s = random.choice(DURATIONS_S) * random.uniform(0.7, 1.3)
        calls.append(
            partial(inject_fault, cluster, node, kinds[role], lead_s + random.uniform(0, spread_s), duration_s)
        )
    run_threads(calls + list_operations(cluster, lead_s + spread_s + 0.3))


def run_slow_stage_round(cluster: Cluster) -> None:
    """Slows a whole role down, so that the buffers before it fill, and then fails nodes."""
    nodes = cluster.list_nodes(random.choice(["ingress", "reassembly", "reassembly", "sink"]))
    kind = "cpu" if nodes[0].role == "reassembly" else "disk"

    def fail_nodes() -> None:
        time.sleep(4)
        run_ordinary_round(cluster)

    run_threads([fail_nodes, *(partial(slow_down_node, cluster, node, 10, kind) for node in nodes)])


def run_total_power_loss_round(cluster: Cluster) -> None:
    def restart_all() -> None:
        time.sleep(random.uniform(0, 1))
        nodes = cluster.list_nodes_except("proxy")
        append_record("faults", type="fault", node="all", host="all", kind="total_power_loss")
        cluster.cut_power(nodes)
        for node in random.sample(nodes, len(nodes)):
            cluster.start_node(node)
            time.sleep(random.uniform(0, 0.05))
        append_record("faults", type="healed", node="all", kind="total_power_loss")

    time.sleep(random.uniform(0, 4))
    run_threads([restart_all, *list_operations(cluster, 0.5)])
    # A stall that this round causes must not add up with one of the next.
    time.sleep(cluster.profile.max_stall_s)


def run_recover_round(cluster: Cluster) -> None:
    """Exceeds the budget: two holders of a role lose their disks. Then it runs `cluster recover`."""
    time.sleep(random.uniform(3, 8))
    append_record("faults", type="budget_exceeded")
    roles = random.choice([["ingress"], ["sink"], ["ingress", "sink"]])
    nodes = [node for role in roles for node in random.sample(cluster.list_nodes(role), 2)]
    run_threads(partial(inject_fault, cluster, n, random.choice(["empty_disk", "corrupt_disk"]), 0, 0.5) for n in nodes)
    for _ in range(3):
        if cluster.wait_until_healthy(6):
            break
        run_operation(cluster, "cluster", "recover", "--accept-data-loss")


def run_leaderless_round(cluster: Cluster) -> None:
    """Stops every controller or every etcd member, and fails a node of several other roles meanwhile."""
    fail, kind = partial(inject_fault, cluster), random.choice(PROCESS_FAULTS)
    calls = [partial(fail, node, kind, 0, 18) for node in cluster.list_nodes(random.choice(["controller", "etcd"]))]
    for role in ("ingress", "sink", *random.sample(STAGE_ROLES, random.randint(1, 4))):
        node, kind = random.choice(cluster.list_nodes(role)), random.choice([*PROCESS_FAULTS, "isolate", "empty_disk"])
        calls.append(partial(fail, node, kind, random.uniform(0, 4), random.choice([1, 3, 13])))
    run_threads(calls)


def run_rolling_restart_round(cluster: Cluster) -> None:
    inject_fault(cluster, random.choice(cluster.list_nodes_except("etcd", "proxy")), "terminate", 0, 0)


SPECIAL_ROUNDS = {
    "slow_stage": run_slow_stage_round,
    "total_power_loss": run_total_power_loss_round,
    "recover": run_recover_round,
    "leaderless": run_leaderless_round,
    "rolling_restart": run_rolling_restart_round,
}


def run_round(cluster: Cluster) -> None:
    is_special = random.random() < cluster.profile.special_round_probability
    (SPECIAL_ROUNDS[cluster.profile.special_round] if is_special else run_ordinary_round)(cluster)
