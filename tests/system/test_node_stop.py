"""What signals do to a node, and what its exit status says."""

import fcntl
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import PROGRAM, wait_until
from node_processes import get_map_entry, list_names, start_node

CONFIG = (
    "cluster.partition_count = 64\nnodes = { count = 1, ingress.count = 2, sink.count = 3, controller.count = 1 }\n"
)
NO_DRAIN_TIMEOUT = "node.drain_timeout_s=3600"


def restart_as_children(cluster, names, *settings):
    cluster.kill(*names)
    processes = [start_node(cluster, name, *settings) for name in names]
    cluster.wait_until_healthy()
    return processes


@pytest.mark.parametrize("paused_name", ["sink-1", "controller-0"])
def test_drain_outlasts_the_pause_of_another_node(start_cluster, paused_name):
    cluster = start_cluster(CONFIG)
    (node,) = restart_as_children(cluster, ["sink-0"], NO_DRAIN_TIMEOUT)
    wait_until(lambda: get_map_entry(cluster, "sink-0")["primary_count"] > 10, "sink-0 has partitions")
    cluster.send_signal(paused_name, signal.SIGSTOP)
    node.terminate()

    def is_pause_detected():
        states = [entry["state"] for entry in cluster.request("sink-2", "/summary")["nodes"]]
        return "down" in states or not cluster.request("sink-2", "/status")["has_leader"]

    wait_until(is_pause_detected, "the pause is detected")
    with pytest.raises(subprocess.TimeoutExpired):
        node.wait(1)
    cluster.send_signal(paused_name, signal.SIGCONT)
    assert node.wait(90) == 0
    assert get_map_entry(cluster, "sink-0")["copy_count"] == 0


def test_drain_that_leaves_copies_fails(start_cluster, capture):
    cluster = start_cluster(CONFIG)
    cluster.run("send", capture)
    events = cluster.read_results(1)
    (node,) = restart_as_children(cluster, ["sink-0"], "node.drain_timeout_s=1")
    wait_until(lambda: get_map_entry(cluster, "sink-0")["primary_count"] > 10, "sink-0 has partitions")
    cluster.kill("sink-1")
    node.terminate()
    assert node.wait(60) == 1
    assert "keep its disk" in (cluster.directory / "logs/sink-0.log").read_text()
    cluster.up()
    assert cluster.read_results(1) == events


@pytest.mark.parametrize("groups", [[["controller"], ["sink"]], [["sink"], ["controller"]], [["controller", "sink"]]])
def test_stop_of_the_whole_cluster_does_not_wait_for_the_drain_timeout(start_cluster, groups):
    cluster = start_cluster(CONFIG)
    process_groups = [restart_as_children(cluster, list_names(cluster, *roles), NO_DRAIN_TIMEOUT) for roles in groups]
    for processes in process_groups:
        for process in processes:
            process.terminate()
        assert [process.wait(60) for process in processes] == [0] * len(processes)


def test_sigint_stops_a_node_whose_start_is_blocked(start_cluster):
    """The node warns of a log directory beyond its shard count while it starts, and its stderr is a full pipe."""
    cluster = start_cluster(CONFIG)
    cluster.down()
    (cluster.directory / cluster.get_node("sink-0")["data_directory"] / "log/1").mkdir()
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    node = subprocess.Popen(
        [PROGRAM, "node", "run", "--config", cluster.directory / "config/sink-0.toml"], stderr=write_end
    )
    cluster.background_processes.append(node)

    def has_blocked_sigint():
        mask = re.search(r"SigBlk:\s*(\w+)", Path(f"/proc/{node.pid}/status").read_text())[1]
        return int(mask, 16) == sum(1 << (number - 1) for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM))

    wait_until(has_blocked_sigint, "the node handles SIGINT")
    node.send_signal(signal.SIGINT)
    assert node.wait(30) == 0
    os.close(read_end)
    os.close(write_end)
