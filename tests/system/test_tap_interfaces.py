"""Captures on veth pairs, in a network and mount namespace of the test's own."""

import ctypes
import json
import socket
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import PROGRAM, TIMEOUT_S, Cluster, wait_until
from numbered_packets import build_record, check_delivery, check_ordered_delivery, make_names, wait_for_query
from stream_results import SMALL_CLUSTER

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None)
ADDRESSES = b"\x02" * 12
RECORD_HEADER_BYTES = 16


def run_shell(command: str) -> None:
    subprocess.run(["sh", "-ec", command], check=True)


@pytest.fixture
def network_namespace() -> Iterator[None]:
    """Moves this thread, and so the processes that it starts, to a namespace where `mirrorN` sends to `captureN`."""
    with Path("/proc/thread-self/ns/net").open() as original_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            pytest.skip("network namespaces are not permitted")
        try:
            with suppress(FileNotFoundError):
                Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
            run_shell("ip link set lo up")
            for index in range(2):
                command = f"ip link add mirror{index} up mtu 9000 type veth peer name capture{index} mtu 1500"
                if subprocess.run(command.split()).returncode != 0:
                    pytest.skip("the kernel lacks veth")
                run_shell(f"ip link set capture{index} up")
            yield
        finally:
            assert LIBC.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def cluster(network_namespace, start_cluster):
    return start_cluster(SMALL_CLUSTER)


def build_frame(name: str) -> bytes:
    return ADDRESSES + b"\x08\x00" + build_record(name)[RECORD_HEADER_BYTES:]


def send_frames(frames: list[tuple[int, bytes]]) -> None:
    """Each frame comes with the index of its interface."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        for index, frame in frames:
            with suppress(OSError):  # veth returns its peer's drop to the sender.
                sender.sendto(frame, (f"mirror{index}", 0))


def wait_for_capture(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run("results").stdout, "the capture's file header has its result")


def start_capture(cluster: Cluster, *arguments: object) -> subprocess.Popen[bytes]:
    tap = cluster.start("send", "--stream", "link", "--flush-interval-ms", 20, "--interface", "capture0", *arguments)
    wait_for_capture(cluster)
    return tap


def stop_capture(tap: subprocess.Popen[bytes]) -> None:
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0


def get_drop_count(cluster: Cluster) -> int:
    return json.loads(cluster.run("stream", "describe", "link").stdout)["dropped_packet_count"]


def test_interfaces_of_one_stream_are_merged_in_time_order(cluster):
    tap, names = start_capture(cluster, "--interface", "capture1"), make_names("query", 300)
    send_frames([(index // 2 % 2, build_frame(name)) for index, name in enumerate(names)])
    send_frames([(0, build_frame("beside-an-idle-interface"))])
    wait_for_query(cluster, "beside-an-idle-interface")
    send_frames([(1, build_frame("at-the-signal"))])
    stop_capture(tap)
    check_ordered_delivery(cluster, [*names, "beside-an-idle-interface", "at-the-signal"])


def test_drops_of_the_driver_reach_the_results_the_stream_and_the_status(cluster):
    tap = start_capture(cluster)
    send_frames([(0, build_frame("oversized").ljust(4000, b"\0"))] * 100 + [(0, build_frame("kept"))])
    wait_until(lambda: get_drop_count(cluster) == 100, "the stream has the count")
    assert any('"link"' in warning and "100 packets" in warning for warning in cluster.get_status()["warnings"])
    stop_capture(tap)
    check_delivery(cluster, ["kept"], dropped_count=100)

    cluster.down()
    cluster.up()
    assert get_drop_count(cluster) == 100


@pytest.mark.parametrize("capture_filter", ["", "udp"])
def test_frames_that_the_kernel_drops_after_their_capture_are_no_drops(cluster, capture_filter):
    tap = start_capture(cluster, "--filter", capture_filter)
    tagged_lldp_frame = (ADDRESSES + b"\x81\x00\x00\x05\x88\xcc").ljust(64, b"\0")
    send_frames([(0, tagged_lldp_frame)] * 100 + [(0, build_frame("kept"))])
    stop_capture(tap)
    check_delivery(cluster, ["kept"])
    statistics = subprocess.run(["ip", "-json", "-stats", "link", "show", "capture0"], capture_output=True).stdout
    assert json.loads(statistics)[0]["stats64"]["rx"]["dropped"] == 100


def test_reset_of_a_driver_counter_is_no_drop(cluster, tmp_path):
    counter_path = tmp_path / "net/capture0/statistics/rx_missed_errors"
    counter_path.parent.mkdir(parents=True)

    def set_counter(value: int) -> None:
        counter_path.with_suffix(".new").write_text(f"{value}\n")
        counter_path.with_suffix(".new").replace(counter_path)

    set_counter(500)
    script = f'mount --bind {tmp_path / "net"} /sys/class/net && exec "$@"'
    arguments = ["--cluster", cluster.directory, "--stream", "link", "--interface", "capture0"]
    tap = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, "sh", PROGRAM, "send", *arguments])
    cluster.background_processes.append(tap)
    wait_for_capture(cluster)
    set_counter(507)
    wait_until(lambda: get_drop_count(cluster) == 7, "the stream has the count")
    set_counter(0)
    stop_capture(tap)
    check_delivery(cluster, [], dropped_count=7)
