"""Records one run in the working directory. `run` starts it as process 1 of new namespaces.

Usage: recorder.py PROGRAM PROFILE SEED DURATION_S
"""

import json
import multiprocessing
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import checker
import packet_reader
import readers
import taps
from captures import prepare_captures
from history import append_record, run_shell, wait_until
from operations import check_erasure
from profiles import PROFILES
from rounds import run_round

from cluster import ADMIN_FILE, Cluster

# A node that has failed repeatedly is excluded for up to 160 s.
HEALTH_TIMEOUT_S = 190


def monitor_nodes(cluster: Cluster) -> None:
    """Records and restarts the nodes that exit by themselves, and samples the transfer buffers."""
    while True:
        for sampled_node in cluster.list_nodes_except("etcd", "proxy"):
            for node in cluster.take_exited_nodes():
                log = Path(f"logs/{node.name}.log").read_text(errors="replace")[-700:]
                append_record("faults", type="crash", node=node.name, status=node.process.returncode, log=log)
                cluster.start_node(node)
            if status := cluster.request_admin(sampled_node, "/status", timeout_s=0.3):
                for buffers in [status["buffers"], *(shard["buffers"] for shard in status.get("shards", []))]:
                    append_record("buffers", node=sampled_node.name, **buffers)
            time.sleep(0.2)


def monitor_scheduler() -> None:
    """Records how late a sleep ends, because a machine without CPU time causes stalls too."""
    while True:
        deadline = time.monotonic() + 0.05
        time.sleep(0.05)
        if (delay_s := time.monotonic() - deadline) > 0.05:
            append_record("scheduler", delay_s=round(delay_s, 2))


def record_placement(cluster: Cluster) -> None:
    """Waits for a baseline without faults, and records the hosts of each steady stream's route and holders."""
    time.sleep(checker.BASELINE_S + 1)
    streams, cluster_map = cluster.list_streams(), cluster.request_admin(cluster.nodes["controller-0"], "/map")
    hosts = {}
    for stream in streams:
        if cluster_map and stream["name"].startswith("pysteady") and stream["route"]:
            partitions = [cluster_map[f"{role}_partitions"][stream["partition"]] for role in ("ingress", "sink")]
            holders = [holder for partition in partitions for holder in partition["holders"]]
            names = stream["route"] + [cluster_map["nodes"][holder["node"]]["name"] for holder in holders]
            hosts[stream["name"]] = [cluster.nodes[name].host for name in names]
    append_record("faults", type="placement", hosts=hosts)


def start_process(function: Callable[..., None], *arguments: Any) -> multiprocessing.Process:
    def run_function() -> None:
        try:
            function(*arguments)
        except Exception:
            append_record("faults", type="check_error", error=traceback.format_exc())

    process = multiprocessing.Process(target=run_function, daemon=True)
    process.start()
    return process


def start_clients(cluster: Cluster) -> list[multiprocessing.Process]:
    """Returns the processes that end by themselves after the faults."""
    tap_files, reader_files = [ADMIN_FILE], [ADMIN_FILE]
    if cluster.profile.has_proxies:
        cluster.start_proxies()
        tap_files += [cluster.issue_client_file("tap")] * 3
        reader_files.append(cluster.issue_client_file("analyst"))
    cluster.run_command("consumer", "create", "archive", "--tenant=default").check_returncode()
    start_process(readers.run_exporter, cluster)
    if not cluster.profile.has_only_consumers:
        for name, client_file in zip(("results", "proxy-results"), reader_files, strict=False):
            start_process(readers.run_results_reader, cluster, name, client_file)
        start_process(readers.run_python_reader, reader_files[-1])
    return [
        start_process(taps.run_python_taps, cluster, tap_files),
        start_process(taps.run_send_taps, cluster, tap_files),
        start_process(packet_reader.query_during_faults, cluster, reader_files),
    ]


def has_all_results() -> bool:
    return all(violation.kind != "P1-missing" for violation in checker.check_history(checker.load_history(Path()))[0])


def record_run(program: str, profile_name: str, seed: int, duration_s: float) -> None:
    profile = PROFILES[profile_name]
    run_shell("mkdir config data history logs; mount -t tmpfs -o size=40g data data")
    Path("history/profile").write_text(profile_name)
    threading.excepthook = lambda _: append_record("faults", type="check_error", error=traceback.format_exc())
    prepare_captures(program, profile)
    cluster = Cluster(program, profile)
    assert cluster.wait_until_healthy(90), cluster.run_command("status").stdout
    start_process(monitor_scheduler)
    clients = start_clients(cluster)
    threading.Thread(target=monitor_nodes, args=(cluster,), daemon=True).start()
    random.seed(f"{profile_name}-{seed}")
    time.sleep(4)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        if profile.steady_tap_count:
            record_placement(cluster)
        run_round(cluster)
        if not cluster.wait_until_healthy(HEALTH_TIMEOUT_S):
            append_record("faults", type="unhealthy", status=cluster.run_command("status").stdout[-1000:])
            Path("map.json").write_text(json.dumps(cluster.request_admin(cluster.nodes["controller-0"], "/map")))
            break
        append_record("faults", type="healthy")
    Path("stop").touch()
    if "delete_tenant" in profile.operations:
        check_erasure(cluster)
    wait_until(lambda: not any(client.is_alive() for client in clients), 90)
    wait_until(has_all_results, 40, 3)
    packet_reader.query_after_faults(cluster, 10)
    Path("streams.json").write_text(json.dumps(cluster.list_streams()))
    Path("status.txt").write_text(cluster.run_command("status").stdout)
    append_record("faults", type="finished")


if __name__ == "__main__":
    assert os.getpid() == 1, "the recorder changes mounts and the network, so it needs its own namespaces"
    record_run(sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4]))
    # The exit of process 1 ends every process of this PID namespace, and no other.
    os._exit(0)
