"""Retained packets survive the faults that accepted chunks survive, and planned work."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from capture_records import Record, read_records
from conftest import Cluster, ExitCode, run_eagerpipe, wait_until
from node_processes import list_names, start_node
from packet_queries import check_flow_records, create_config, fetch_records, make_alert, query_packets, select_events

STREAM_COUNT = 6


@pytest.fixture
def captures(tmp_path: Path) -> list[Path]:
    paths = [tmp_path / f"site-{seed}.pcap" for seed in range(STREAM_COUNT)]
    for seed, path in enumerate(paths):
        run_eagerpipe("generate", "--bytes", 6_000_000, "--rate-mbit-s", 1, "--seed", seed, path)
    return paths


def list_all_records(captures: list[Path]) -> list[Record]:
    return [record for path in captures for record in read_records(path.read_bytes()).values()]


def start_tap(cluster: Cluster, captures: list[Path], lane_count: int = 1) -> subprocess.Popen:
    options = ("--chunk-bytes", 50_000, "--rate-mbit-s", 6, "--lanes", lane_count)
    return cluster.start("send", *options, *captures, stderr=subprocess.DEVNULL)


def wait_for_writes(cluster: Cluster, name: str, tap: subprocess.Popen) -> None:
    def get_written_bytes() -> int:
        return cluster.request(name, "/status")["shards"][0]["log"]["written_bytes"]

    end_bytes = get_written_bytes() + 1_500_000
    wait_until(lambda: get_written_bytes() >= end_bytes or tap.poll() is not None, f"{name} has written more")


@contextmanager
def hide_archive(cluster: Cluster, name: str) -> Iterator[None]:
    """The running node cannot read its archived segments and index files meanwhile."""
    archive = Path(cluster.get_node(name)["data_directory"]) / "log/0/archive"
    archive.rename(archive.with_name("hidden"))
    yield
    archive.with_name("hidden").rename(archive)


def test_packets_survive_restarts_and_then_any_one_disk(
    start_cluster: Callable[..., Cluster], captures: list[Path]
) -> None:
    cluster = start_cluster(create_config())
    names = list_names(cluster, "ingress")
    tap = start_tap(cluster, captures)
    wait_for_writes(cluster, names[0], tap)
    cluster.kill(names[0])
    wait_for_writes(cluster, names[1], tap)
    cluster.up()
    cluster.wait_until_healthy()
    cluster.kill(*names)
    cluster.up()
    assert tap.wait(timeout=60) == 0
    flows = select_events(cluster.read_results(STREAM_COUNT), "flow")
    expected = list_all_records(captures)

    for name in names:
        cluster.wait_until_healthy()
        cluster.kill(name)
        answer = query_packets(cluster)
        assert (answer.records, answer.manifest["missing"]) == (expected, []), name
        cluster.up()
    cluster.wait_until_healthy()
    cluster.kill(names[1], lose_disk=True)
    cluster.up()
    assert fetch_records(cluster) == expected
    for path in captures:
        own_flows = [flow for flow in flows if flow["stream_name"] == path.name]
        largest = max(own_flows, key=lambda flow: flow["flow"]["pkts_toclient"])
        check_flow_records(
            largest, fetch_records(cluster, events=[make_alert(largest)]), read_records(path.read_bytes())
        )

    # Each chunk that the lost disk had is on one other node now.
    exit_codes = set()
    for name in (names[0], names[2]):
        with hide_archive(cluster, name):
            answer = query_packets(cluster)
        exit_codes.add(answer.exit_code)
        assert answer.records == [
            record
            for path in captures
            for offset, record in read_records(path.read_bytes()).items()
            if not any(
                missing["stream_name"] == path.name and missing["first_offset"] <= offset < missing["end_offset"]
                for missing in answer.manifest["missing"]
            )
        ]
    assert exit_codes - {0} == {ExitCode.UNAVAILABLE}


@pytest.mark.parametrize("lane_count", [1, 2])
def test_drain_leaves_two_copies_on_other_nodes(
    start_cluster: Callable[..., Cluster], captures: list[Path], lane_count: int
) -> None:
    cluster = start_cluster(create_config().replace("count = 3", "count = 4"))
    drained_name, *names = list_names(cluster, "ingress")
    tap = start_tap(cluster, captures, lane_count)
    wait_until(
        lambda: cluster.request(drained_name, "/status")["archive"]["segment_count"] > 2, "it has freed segments"
    )
    assert "copied 0 B" not in cluster.run("node", "drain", drained_name).stderr
    assert "copied 0 B" in cluster.run("node", "drain", drained_name).stderr
    cluster.kill(drained_name, lose_disk=True)
    cluster.run("node", "remove", drained_name)
    assert tap.wait(timeout=60) == 0

    expected = list_all_records(captures)
    for name in names:
        cluster.kill(name)
        answer = query_packets(cluster)
        assert (answer.records, answer.manifest["missing"]) == (expected, []), name
        start_node(cluster, name)
        cluster.wait_until_healthy()


def test_node_that_is_down_may_have_the_only_copy(start_cluster: Callable[..., Cluster], captures: list[Path]) -> None:
    cluster = start_cluster(create_config())
    *wiped_names, last_name = list_names(cluster, "ingress")
    cluster.run("send", "--chunk-bytes", 50_000, *captures)
    cluster.read_results(STREAM_COUNT)
    cluster.kill(last_name)
    answer = query_packets(cluster, "--since", "2100-01-01T00:00:00")
    assert (answer.exit_code, answer.manifest["unavailable_nodes"]) == (0, [last_name])
    cluster.up()

    for name in wiped_names:
        cluster.wait_until_healthy()
        cluster.kill(name, lose_disk=True)
        cluster.up()
    cluster.wait_until_healthy()
    cluster.kill(last_name)
    answer = query_packets(cluster)
    assert answer.exit_code == ExitCode.UNAVAILABLE and last_name in answer.manifest["problems"][0]


def test_answer_is_complete_while_one_node_stays_down(
    start_cluster: Callable[..., Cluster], captures: list[Path]
) -> None:
    cluster = start_cluster(create_config())
    name = list_names(cluster, "ingress")[0]
    cluster.run("send", "--chunk-bytes", 50_000, captures[0])
    cluster.kill(name, lose_disk=True)
    wait_until(lambda: query_packets(cluster).exit_code == 0, "other nodes are the primaries")
    answer = query_packets(cluster)
    assert (answer.records, answer.manifest["unavailable_nodes"]) == (list_all_records(captures[:1]), [name])


def test_answer_is_incomplete_after_every_archive_is_lost(
    start_cluster: Callable[..., Cluster], captures: list[Path]
) -> None:
    cluster = start_cluster(create_config())
    names = list_names(cluster, "ingress")
    cluster.run("send", "--chunk-bytes", 50_000, *captures)
    cluster.read_results(STREAM_COUNT)
    for name in names:
        cluster.kill(name, lose_disk=name != names[1])
        if name == names[1]:  # The log can have a disk of its own.
            shutil.rmtree(Path(cluster.get_node(name)["data_directory"]) / "log")
        cluster.up()
        cluster.wait_until_healthy()
        answer = query_packets(cluster)
        if name == names[0]:
            assert (answer.exit_code, answer.records) == (0, list_all_records(captures))
        else:
            assert answer.exit_code == ExitCode.UNAVAILABLE
            assert name in answer.manifest["problems"][-1] and "lost their disks" in answer.manifest["problems"][-1]
    assert query_packets(cluster, "--since", "2100-01-01T00:00:00").manifest["problems"] == []


def test_second_send_of_lanes_keeps_their_packets(start_cluster: Callable[..., Cluster], captures: list[Path]) -> None:
    cluster = start_cluster(create_config())
    cluster.run("send", "--lanes", 2, captures[0])
    cluster.read_results(1)
    time.sleep(2)  # The tombstone is packed.
    cluster.run("send", "--lanes", 2, captures[0])
    assert fetch_records(cluster) == list_all_records(captures[:1])
