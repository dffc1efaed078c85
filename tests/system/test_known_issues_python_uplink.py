"""Python taps behind one uplink that the kernel shapes, so that TCP sees real packet loss."""

import ctypes
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster
from numbered_packets import PCAP_HEADER, build_records, make_names
from stream_results import SMALL_CLUSTER

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None)


def run_commands(*commands: str) -> None:
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True)


@pytest.fixture
def cluster_thread_id() -> Iterator[int]:
    """Moves this thread, and so the processes that it starts, to a new network namespace."""
    with Path("/proc/thread-self/ns/net").open() as original_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            pytest.skip("network namespaces are not permitted")
        try:
            run_commands("ip link set lo up")
            probe = "ip link add name probe type veth && tc qdisc add dev probe root tbf rate 1mbit burst 3k limit 3k"
            if subprocess.run(probe, shell=True).returncode != 0:
                pytest.skip("the kernel lacks veth or tbf")
            yield threading.get_native_id()
        finally:
            assert LIBC.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


def configure_interface(name: str, address: str) -> None:
    run_commands(
        f"ip address add {address}/24 dev {name}",
        f"ip link set {name} up",
        f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet",
    )


def create_uplink(cluster_thread_id: int) -> None:
    """Moves this thread to a network namespace that reaches the cluster's loopback addresses at 1 Mb/s."""
    assert LIBC.unshare(CLONE_NEWNET) == 0
    run_commands(f"ip link add name uplink type veth peer name downlink netns {cluster_thread_id}")
    configure_interface("uplink", "10.0.0.2")
    run_commands(
        "ip route add 127.0.0.0/8 via 10.0.0.1",
        "tc qdisc add dev uplink root tbf rate 1mbit burst 3000 latency 50ms",
    )


def has_tap_reconnected(cluster: Cluster, tap_count: int, duration_s: float) -> bool:
    """The taps send until the first one has opened its stream again."""
    records = build_records(make_names("query", 300))
    reconnect = threading.Event()
    end_time = time.monotonic() + duration_s

    def send_stream(name: str) -> None:
        with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), name) as tap:
            tap.send_chunk(PCAP_HEADER)
            first_link = tap._link
            while not reconnect.is_set() and time.monotonic() < end_time:
                tap.send_chunk(records)
                if tap._link is not first_link:
                    reconnect.set()

    with ThreadPoolExecutor(tap_count) as executor:
        list(executor.map(send_stream, make_names("tap", tap_count)))
    return reconnect.is_set()


LINKS_TIME_OUT = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="TCP backs off for over 3 s")


@pytest.mark.parametrize(("tap_count", "duration_s"), [(1, 5), pytest.param(20, 90, marks=LINKS_TIME_OUT)])
def test_links_that_share_a_short_queue_do_not_time_out(cluster_thread_id, start_cluster, tap_count, duration_s):
    cluster = start_cluster(SMALL_CLUSTER)
    with ThreadPoolExecutor(1) as uplink_thread:
        uplink_thread.submit(create_uplink, cluster_thread_id).result()
        configure_interface("downlink", "10.0.0.1")
        if uplink_thread.submit(has_tap_reconnected, cluster, tap_count, duration_s).result():
            pytest.fail("a tap has lost its link")
