"""A cluster of an earlier release is upgraded while that release's taps send. See docs/testing.md."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, wait_until
from numbered_packets import PCAP_HEADER, build_records, make_names, read_delivery

RELEASED_PROGRAM = os.environ.get("EAGERPIPE_RELEASED_PROGRAM")
STREAM_NAMES = make_names("site", 8)
QUERIES_PER_WRITE = 200

pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM, reason="EAGERPIPE_RELEASED_PROGRAM is not set")


def run_released_program(cluster: Cluster, *arguments: str) -> str:
    command = [RELEASED_PROGRAM, *arguments, "--cluster", cluster.directory]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=TIMEOUT_S).stdout


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        run_released_program(cluster, "up", "--detach")
        yield cluster


def test_open_streams_continue_and_partitions_gain_their_standbys(cluster: Cluster) -> None:
    run_released_program(cluster, "consumer", "create", "archive")
    command = [RELEASED_PROGRAM, "send", "--cluster", cluster.directory, "--flush-interval-ms", "20", "-", "--stream"]
    taps = [subprocess.Popen([*command, name], stdin=subprocess.PIPE, bufsize=0) for name in STREAM_NAMES]
    cluster.background_processes += taps
    names: list[str] = []

    def send_queries() -> None:
        new_names = make_names(f"query-{len(names)}", QUERIES_PER_WRITE)
        data = (b"" if names else PCAP_HEADER) + build_records(new_names)
        names.extend(new_names)
        for tap in taps:
            tap.stdin.write(data)

    def has_checkpoints_and_later_results() -> bool:
        send_queries()
        streams = json.loads(run_released_program(cluster, "stream", "list", "--format", "json"))
        return sum(0 < stream["checkpoint_count"] < stream["result_count"] for stream in streams) == len(taps)

    def has_standbys() -> bool:
        send_queries()
        cluster_map = cluster.request("controller-0", "/map")
        partitions = cluster_map["ingress_partitions"] + cluster_map["sink_partitions"]
        return all(entry["standbys"] for entry in partitions) and cluster.run("status", check=False).returncode == 0

    wait_until(has_checkpoints_and_later_results, "each stream has results after a checkpoint", TIMEOUT_S)
    cluster.down()
    send_queries()
    cluster.up()
    wait_until(has_standbys, "each partition has a standby", TIMEOUT_S)
    cluster.kill("ingress-0", "reassembly-1", "sink-0", lose_disk=True)
    send_queries()
    for tap in taps:
        tap.communicate(timeout=TIMEOUT_S)
        assert tap.returncode == 0
    for name in STREAM_NAMES:
        delivery = read_delivery(cluster, name)
        assert list(delivery.counts.items()) == [(query, 1) for query in names]
        assert (delivery.dropped_count, delivery.error_messages) == (0, [])
