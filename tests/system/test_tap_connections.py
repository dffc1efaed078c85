"""`send --listen --follow` with many or concurrent senders."""

import socket
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode, wait_until
from numbered_packets import PCAP_HEADER, build_capture, build_record, check_delivery, make_names, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_recovery import Tap, finish_tap, start_tap, write_input

STAGES = ['"reassembly"\nsettings.other_timeout_s = 2', '"decode"', '"feature_extraction"', '"classification"']
SHORT_FLOW_CLUSTER = SMALL_CLUSTER + "".join(f"[[pipeline.stages]]\ntype = {stage}\n" for stage in STAGES)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SHORT_FLOW_CLUSTER)


def get_address(cluster: Cluster) -> tuple[str, int]:
    """The cluster has a loopback address of its own, so no other test takes this port."""
    return cluster.get_client_config()["seeds"][0].split(":")[0], 1999


def start_listener(cluster: Cluster, *options: object) -> Tap:
    address = "{}:{}".format(*get_address(cluster))
    return cluster.start(
        "send", "--stream", "name", "--flush-interval-ms", 20, "--follow", "--listen", address, *options
    )


def open_connection(cluster: Cluster) -> socket.socket:
    connection = socket.socket()
    wait_until(lambda: connection.connect_ex(get_address(cluster)) == 0, "the tap listens")
    return connection


def test_uploads_wait_while_the_spool_is_full(cluster: Cluster, tmp_path: Path) -> None:
    holder = start_tap(cluster, "--stream", "name", "--spool-directory", tmp_path / "holder")
    write_input(holder, build_capture(["holder"]))
    wait_for_query(cluster, "holder")
    tap = start_listener(cluster, "--spool-bytes", 65_536)
    names = make_names("upload", 8000)
    for index in range(0, len(names), 20):
        with open_connection(cluster) as connection:
            connection.sendall(build_capture(names[index : index + 20]))
    tap.terminate()
    assert (finish_tap(holder)[0], tap.wait(TIMEOUT_S)) == (0, 0)
    check_delivery(cluster, ["holder", *names])


def test_concurrent_replays_of_different_times_split_no_flow(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as earlier, open_connection(cluster) as later:
        for index in range(3):
            for connection, time_s in ((earlier, 10**9), (later, 10**9 + 3600)):
                connection.sendall(PCAP_HEADER * (index == 0) + build_record("query", time_s) * 1100)
                time.sleep(0.02)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert len(cluster.read_results(1, "--event-type", "flow")) == 2


def test_two_quiet_connections_have_quiet_time(cluster: Cluster) -> None:
    start_listener(cluster)
    with open_connection(cluster) as first, open_connection(cluster) as second:
        for connection in (first, second):
            connection.sendall(PCAP_HEADER + build_record("query", int(time.time())))
        wait_until(lambda: cluster.run("results", "--event-type", "flow").stdout, "the idle flow has ended")


def test_connection_continues_after_a_corrupt_record(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(build_capture(["before"]) + b"\xee" * 50 + build_record("after"))
        wait_for_query(cluster, "after")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.BAD_INPUT
    check_delivery(cluster, ["before", "after"], dropped_count=1)
