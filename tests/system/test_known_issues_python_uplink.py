"""Python taps behind one uplink that shapes or delays IP packets, so that TCP sees real loss and round trips."""

import ctypes
import fcntl
import os
import select
import signal
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster
from numbered_packets import PCAP_HEADER, build_records, make_names
from stream_results import SMALL_CLUSTER
from test_python_client_faults import list_holders

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
TUN_PATH = Path("/dev/net/tun")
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


def has_tap_lost_link(cluster: Cluster, tap_count: int, duration_s: float, cause: type[Exception]) -> bool:
    """The taps send until an error of type `cause` has ended the link of one."""
    records = build_records(make_names("query", 300))
    link_loss = threading.Event()
    end_time = time.monotonic() + duration_s

    class ObservedTap(eagerpipe.Tap):
        def disconnect(self) -> None:
            if isinstance(sys.exc_info()[1], cause) and self._is_opened:
                link_loss.set()
            super().disconnect()

    def send_stream(name: str) -> None:
        with ObservedTap(eagerpipe.Cluster(cluster.directory), name) as tap:
            tap.send_chunk(PCAP_HEADER)
            while not link_loss.is_set() and time.monotonic() < end_time:
                tap.send_chunk(records)

    with ThreadPoolExecutor(tap_count) as executor:
        list(executor.map(send_stream, make_names("tap", tap_count)))
    return link_loss.is_set()


def check_taps_keep_links(
    cluster_thread_id: int, cluster: Cluster, tap_count: int, duration_s: float, cause: type[Exception]
) -> None:
    with ThreadPoolExecutor(1) as uplink_thread:
        uplink_thread.submit(create_uplink, cluster_thread_id).result()
        configure_interface("downlink", "10.0.0.1")
        if uplink_thread.submit(has_tap_lost_link, cluster, tap_count, duration_s, cause).result():
            pytest.fail("a tap has lost its link")


LINKS_TIME_OUT = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="TCP backs off for over 3 s")


@pytest.mark.parametrize(("tap_count", "duration_s"), [(1, 5), pytest.param(20, 90, marks=LINKS_TIME_OUT)])
def test_links_that_share_a_short_queue_do_not_time_out(cluster_thread_id, start_cluster, tap_count, duration_s):
    check_taps_keep_links(cluster_thread_id, start_cluster(SMALL_CLUSTER), tap_count, duration_s, TimeoutError)


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="no holder measures the tap's other paths")
def test_tap_that_fills_its_own_uplink_keeps_its_primary(cluster_thread_id, start_cluster):
    """On a busy machine, the handover can come after the test has ended."""
    check_taps_keep_links(cluster_thread_id, start_cluster(SMALL_CLUSTER), tap_count=1, duration_s=5, cause=OSError)


@contextmanager
def create_delayed_uplink(cluster_thread_id: int, round_trip_s: float) -> Iterator[None]:
    """Moves this thread to a network namespace that reaches the cluster's loopback addresses through a relay."""
    assert LIBC.unshare(CLONE_NEWNET) == 0
    stop_event = threading.Event()

    def relay_packets() -> None:
        queue = deque()
        while not stop_event.is_set():
            for source in select.select([uplink, downlink], [], [], 0.002)[0]:
                destination = downlink if source is uplink else uplink
                queue.append((time.monotonic() + round_trip_s / 2, destination, source.read(65536)))
            while queue and queue[0][0] <= time.monotonic():
                _, destination, packet = queue.popleft()
                with suppress(OSError):  # IPv6 sends packets before the other interface is up.
                    destination.write(packet)

    with TUN_PATH.open("r+b", 0) as uplink, TUN_PATH.open("r+b", 0) as downlink, ThreadPoolExecutor(1) as executor:
        for device, name in ((uplink, b"uplink"), (downlink, b"downlink")):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name, IFF_TUN_NO_PI))
        run_commands(f"ip link set downlink netns {cluster_thread_id}")
        configure_interface("uplink", "10.0.0.2")
        run_commands("ip route add 127.0.0.0/8 dev uplink")
        relay = executor.submit(relay_packets)
        try:
            yield
        finally:
            stop_event.set()
            relay.result()


FAILOVER_IS_SLOW = pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="it takes many round trips")


@pytest.mark.parametrize("round_trip_s", [0.02, *(pytest.param(value, marks=FAILOVER_IS_SLOW) for value in (0.6, 1))])
def test_distant_tap_leaves_a_silent_primary_within_the_stall_limit(cluster_thread_id, start_cluster, round_trip_s):
    """With 0.6 s, about one failover in 15 exceeds the limit."""
    if not os.access(TUN_PATH, os.R_OK | os.W_OK):
        pytest.skip(f"{TUN_PATH} is not accessible")
    cluster = start_cluster("[cluster]\ntls = true\n")
    primary_name = list_holders(cluster, "ingress", "stream")[0]

    def measure_failover() -> float:
        with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stream") as tap:
            tap.send_chunk(PCAP_HEADER)
            cluster.send_signal(primary_name, signal.SIGSTOP)
            start_time = time.monotonic()
            tap.send_chunk(build_records(["query"]))
            return time.monotonic() - start_time

    with ThreadPoolExecutor(1) as uplink_thread, ExitStack() as stack:
        stack.callback(cluster.send_signal, primary_name, signal.SIGCONT)
        uplink_thread.submit(stack.enter_context, create_delayed_uplink(cluster_thread_id, round_trip_s)).result()
        configure_interface("downlink", "10.0.0.1")
        stall_s = uplink_thread.submit(measure_failover).result()
    if stall_s > 10:
        pytest.fail(f"the chunk has waited {stall_s:.1f} s")
