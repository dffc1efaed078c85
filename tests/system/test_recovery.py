"""Recovery with the real stages: the results equal those of `analyze`."""

import signal

import pytest
from conftest import parse_lines, wait_until
from stream_results import analyze, generate_capture, group_by_stream

CONFIG = "[cluster]\npartition_count = 64\n"
CHUNK_OPTION = ("--chunk-bytes", 50_000)
DATA_ROLES = ("ingress", "reassembly", "decode", "feature_extraction", "classification", "sink")


@pytest.fixture
def captures(tmp_path):
    return [generate_capture(tmp_path / f"{seed}.pcap", 1_500_000, seed) for seed in range(24)]


def get_expected(captures):
    return {(capture.name, 0): analyze(capture, *CHUNK_OPTION) for capture in captures}


def start_slow_tap(cluster, captures):
    """Returns once every stream has a checkpoint, with most of its chunks still to come."""
    tap = cluster.start("send", *CHUNK_OPTION, "--rate-mbit-s", 2, *captures)

    def has_checkpoints():
        streams = list_streams(cluster)
        return len(streams) == len(captures) and all(stream["checkpoint_count"] for stream in streams)

    wait_until(has_checkpoints, "every stream has a checkpoint")
    return tap


def list_streams(cluster):
    return [
        stream
        for node in cluster.get_nodes("ingress")
        for stream in cluster.request(node["name"], "/shards/streams", {})[0]
    ]


def test_one_node_of_every_role_loses_its_disk_at_once(start_cluster, captures):
    cluster = start_cluster(CONFIG)
    tap = start_slow_tap(cluster, captures)
    leader = cluster.find_leader()

    cluster.kill(leader, leader.replace("controller", "etcd"), *(f"{role}-0" for role in DATA_ROLES), lose_disk=True)

    assert tap.wait(90) == 0
    assert group_by_stream(cluster.read_results(len(captures))) == get_expected(captures)
    cluster.up()
    cluster.wait_until_healthy()


def test_killing_every_process_loses_no_accepted_chunk(start_cluster, captures):
    cluster = start_cluster(CONFIG)
    for node in cluster.get_nodes("classification"):
        cluster.send_signal(node["name"], signal.SIGSTOP)
    cluster.run("send", *CHUNK_OPTION, *captures)
    assert cluster.run("results").stdout == ""

    cluster.kill(*(node["name"] for node in cluster.get_nodes()))
    cluster.up()

    assert group_by_stream(cluster.read_results(len(captures))) == get_expected(captures)


def test_streams_open_and_survive_a_stage_failure_without_etcd(start_cluster, captures):
    cluster = start_cluster(CONFIG)
    tap = start_slow_tap(cluster, captures[:12])

    cluster.kill(*(node["name"] for node in cluster.get_nodes("etcd")), "reassembly-0", "decode-1")
    cluster.run("send", *CHUNK_OPTION, *captures[12:])

    assert tap.wait(90) == 0
    assert group_by_stream(cluster.read_results(len(captures))) == get_expected(captures)


def test_losing_two_holders_stops_only_their_streams_and_says_why(start_cluster, captures):
    cluster = start_cluster(CONFIG + "[nodes]\ningress.count = 4\n")
    tap = start_slow_tap(cluster, captures)
    cluster_map = cluster.request("ingress-2", "/map")
    lost_nodes = {
        index for index, node in enumerate(cluster_map["nodes"]) if node["name"] in ("ingress-0", "ingress-1")
    }
    holder_nodes = [
        {holder["node"] for holder in partition["holders"] + partition["standbys"]}
        for partition in cluster_map["ingress_partitions"]
    ]
    lost_names = {stream["name"] for stream in list_streams(cluster) if lost_nodes <= holder_nodes[stream["partition"]]}
    assert 0 < len(lost_names) < len(captures)

    cluster.kill("ingress-0", "ingress-1", lose_disk=True)
    cluster.run("up", "--detach", check=False)

    assert tap.wait(90) != 0
    assert "empty, corrupt or old" in cluster.run("status", check=False).stdout
    assert "is lost" in cluster.run("send", *(c for c in captures if c.name in lost_names), check=False).stderr
    cluster.read_results(len(captures) - len(lost_names))
    streams = group_by_stream(parse_lines(cluster.run("results").stdout))
    for key, expected in get_expected(captures).items():
        assert streams[key] == (expected[: len(streams[key])] if key[0] in lost_names else expected)
