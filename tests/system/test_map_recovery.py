"""The map after etcd has lost it, and `cluster recover`."""

import re
import signal
from pathlib import Path

import pytest
from conftest import ExitCode, parse_lines, run_eagerpipe, wait_until
from node_processes import (
    get_map_entry,
    list_data_node_names,
    list_names,
    start_node,
    start_single_member_etcd,
    wipe_disks,
)
from numbered_packets import make_names
from stored_data import list_streams
from stream_results import group_by_stream
from test_reader_restore import send_query

CONFIG = (
    "cluster.partition_count = 64\nnodes = { count = 1, ingress.count = 2, sink.count = 4, controller.count = 1 }\n"
)
RECOVER = ("cluster", "recover", "--accept-data-loss")


def send_stream(cluster, capture, name):
    cluster.run("send", "--stream", name, "--chunk-bytes", 500_000, capture)
    check_results(cluster, capture, name)


def check_results(cluster, capture, name):
    expected = run_eagerpipe("analyze", "--stream", name, "--chunk-bytes", 500_000, capture).stdout
    assert cluster.read_results(1, "--stream", name) == parse_lines(expected)


def swap_disks(cluster, names):
    """Exchanges each data directory with a second one, which is empty at first."""
    for name in names:
        directory = Path(cluster.get_node(name)["data_directory"])
        spare = directory.with_suffix(".spare")
        spare.mkdir(exist_ok=True, mode=0o700)
        previous = directory.rename(directory.with_suffix(".previous"))
        spare.rename(directory)
        previous.rename(spare)


def stop_processes(processes):
    for process in processes:
        process.send_signal(signal.SIGINT)
    assert [process.wait(60) for process in processes] == [0] * len(processes)


def wait_for_problem(cluster, text):
    wait_until(lambda: text in cluster.run("status", check=False).stdout, f"status says {text!r}")


@pytest.fixture
def cluster_with_second_map(start_cluster, capture):
    """Runs on empty disks. The spare disks have the first map, a consumer and the stream "first"."""
    cluster = start_cluster(CONFIG)
    cluster.run("consumer", "create", "reader")
    send_stream(cluster, capture, "first")
    cluster.down()
    swap_disks(cluster, [node["name"] for node in cluster.get_nodes()])
    cluster.up()
    # The versions of a second term exceed those of the first map.
    cluster.kill("controller-0")
    cluster.up()
    return cluster


def test_second_map_without_data_yields_to_the_first(cluster_with_second_map, capture):
    cluster = cluster_with_second_map
    names = [name for name in list_data_node_names(cluster) if name not in ("ingress-0", "decode-0", "sink-0")]
    cluster.kill(*names)
    swap_disks(cluster, names)
    cluster.up()
    cluster.wait_until_healthy()
    assert "reader" in cluster.run("consumer", "list").stdout
    check_results(cluster, capture, "first")
    send_stream(cluster, capture, "second")


def test_two_maps_with_data_are_reported_and_each_can_be_continued(cluster_with_second_map, capture):
    cluster = cluster_with_second_map
    send_stream(cluster, capture, "second")
    # A stream can finish before a heartbeat reports its entries.
    wait_until(lambda: cluster.request("controller-0", "/controller/status", {})["has_data"], "the second map has data")
    names = list_data_node_names(cluster)
    cluster.kill(*names)
    swap_disks(cluster, names)
    processes = [start_node(cluster, name) for name in names]
    wait_for_problem(cluster, f"the data of {', '.join(sorted(names))} belongs to another cluster map")
    stop_processes(processes)
    for stream_name in ("first", "second"):
        cluster.down()
        if stream_name == "second":
            swap_disks(cluster, names)
        wipe_disks(cluster, list_names(cluster, "etcd", "controller"))
        cluster.up()
        check_results(cluster, capture, stream_name)


def test_map_that_was_abandoned_before_its_data_was_known_returns_whole(cluster_with_second_map, capture):
    cluster = cluster_with_second_map
    names = list_data_node_names(cluster)
    # No controller hears of the second map's data, so the first map replaces it.
    cluster.kill("controller-0")
    send_stream(cluster, capture, "second")
    cluster.kill(*names)
    swap_disks(cluster, names)
    cluster.up()
    check_results(cluster, capture, "first")

    cluster.kill(*names)
    swap_disks(cluster, names)
    processes = [start_node(cluster, name) for name in names]
    joined_names = set(names)

    def are_all_nodes_named_or_joined() -> bool:
        status = cluster.run("status", check=False).stdout
        match = re.search("the data of (.*) belongs to another cluster map", status)
        joined_names.difference_update(match[1].split(", ") if match else ())
        return bool(match) and all(get_map_entry(cluster, name)["state"] == "up" for name in joined_names)

    # The nodes without entries join the first map.
    wait_until(are_all_nodes_named_or_joined, "status names every node that is refused")
    stop_processes(processes)
    cluster.down()
    wipe_disks(cluster, [*list_names(cluster, "etcd", "controller"), *joined_names])
    cluster.up()
    check_results(cluster, capture, "second")


def test_recover_without_a_running_sink_fails_and_leaves_the_copies(start_cluster, capture):
    cluster = start_cluster(CONFIG)
    send_stream(cluster, capture, "first")
    sinks = list_names(cluster, "sink")
    for name in sinks:
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.kill(*sinks)
    result = cluster.run(*RECOVER, check=False)
    assert result.returncode == ExitCode.UNAVAILABLE
    assert "64 partitions are not recovered, and keep their copies; start their nodes" in result.stderr
    for name in sinks:
        start_node(cluster, name)
        wait_until(lambda name=name: get_map_entry(cluster, name)["state"] == "up", f"{name} is up")
    cluster.wait_until_healthy()
    assert {partition["history"] for partition in cluster.request("sink-0", "/map")["sink_partitions"]} == {0}
    check_results(cluster, capture, "first")


def test_recover_with_one_running_sink_asks_for_a_second(start_cluster):
    cluster = start_cluster(CONFIG)
    for name in make_names("query", 40):
        send_query(cluster, name, name, is_last=True)
    events = cluster.read_results(40)
    cluster_map = cluster.request("controller-0", "/map")
    survivor = [node["name"] for node in cluster_map["nodes"]].index("sink-3")
    kept_names = {
        stream["name"]
        for stream in list_streams(cluster)
        for holder in cluster_map["sink_partitions"][stream["partition"]]["holders"]
        if holder["node"] == survivor
    }
    cluster.kill("sink-0", "sink-1", "sink-2", lose_disk=True)
    result = cluster.run(*RECOVER, check=False)
    assert result.returncode == ExitCode.UNAVAILABLE
    assert "until a second node of their role runs" in result.stderr
    cluster.up()
    cluster.wait_until_healthy()
    kept_events = group_by_stream([event for event in events if event["stream_name"] in kept_names])
    assert kept_events and kept_events.items() <= group_by_stream(parse_lines(cluster.run("results").stdout)).items()


def test_one_recover_restores_the_map_and_the_partitions(start_cluster):
    cluster = start_cluster(CONFIG)
    cluster.kill("controller-0", "etcd-0", lose_disk=True)
    cluster.kill("sink-0", "sink-1")
    start_single_member_etcd(cluster, "etcd-0")
    start_node(cluster, "controller-0")
    wait_until(
        lambda: "a node has map version" in (cluster.directory / "logs/controller-0.log").read_text(), "it waits"
    )
    assert "may have lost entries: sink-" in cluster.run(*RECOVER).stderr
    assert cluster.get_status()["partitions"]["sink"]["unavailable_count"] == 0


def test_controllers_refuse_separate_etcd_clusters(start_cluster, capture):
    cluster = start_cluster(CONFIG.replace("controller.count = 1", "controller.count = 3"))
    send_stream(cluster, capture, "first")
    cluster.run("consumer", "create", "reader")
    cluster.kill(*list_names(cluster, "controller"))
    cluster.kill(*list_names(cluster, "etcd"), lose_disk=True)
    for name in list_names(cluster, "etcd"):
        start_single_member_etcd(cluster, name)
    for name in list_names(cluster, "controller"):
        start_node(cluster, name)
    wait_for_problem(cluster, "separate etcd clusters")
    assert cluster.find_leader() is None

    for process in cluster.background_processes:
        process.kill()
        process.wait()
    wipe_disks(cluster, list_names(cluster, "etcd"))
    cluster.up()
    assert "reader" in cluster.run("consumer", "list").stdout
    check_results(cluster, capture, "first")


def test_status_is_unavailable_while_the_leader_waits_for_holders(start_cluster):
    cluster = start_cluster(CONFIG)
    cluster.wait_until_healthy()
    cluster.down()
    wipe_disks(cluster, ["etcd-0"])
    start_single_member_etcd(cluster, "etcd-0")
    late_names = ["sink-0", "sink-1"]
    for name in {"controller-0", *list_data_node_names(cluster)} - set(late_names):
        start_node(cluster, name)

    def is_leader_waiting() -> bool:
        report = cluster.run("status", check=False).stdout
        return "etcd has lost the map" in report and "too few running nodes" not in report

    wait_until(is_leader_waiting, "every role has enough running nodes, and the leader waits")
    status = cluster.run("status", check=False)
    assert status.returncode == ExitCode.UNAVAILABLE, status.stdout
    assert "the partitions of node sink-2 are not served" in status.stdout
    for name in late_names:
        start_node(cluster, name)
    cluster.wait_until_healthy()
