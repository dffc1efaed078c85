"""`send --listen --follow` with many or concurrent senders."""

import gzip
import select
import signal
import socket
import struct
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode, wait_until
from file_faults import FileFaults, wait_until_stopped
from numbered_packets import (
    PCAP_HEADER,
    build_capture,
    build_record,
    check_delivery,
    check_ordered_delivery,
    make_names,
    wait_for_query,
)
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


def start_listener(cluster: Cluster, *options: object, **process_options: Any) -> Tap:
    address = "{}:{}".format(*get_address(cluster))
    arguments = ("send", "--stream", "name", "--flush-interval-ms", 20, "--follow", "--listen", address, *options)
    return cluster.start(*arguments, **process_options)


def open_connection(cluster: Cluster) -> socket.socket:
    connection = socket.socket()
    wait_until(lambda: connection.connect_ex(get_address(cluster)) == 0, "the tap listens")
    return connection


def read_queries_by_stream(cluster: Cluster, stream_count: int) -> dict[str, list[str]]:
    queries = defaultdict(list)
    for event in cluster.read_results(stream_count, "--event-type", "dns"):
        queries[event["stream_name"]].append(event["dns"]["rrname"])
    return queries


def test_name_without_space_for_a_source_number_is_refused(cluster: Cluster) -> None:
    address = "{}:{}".format(*get_address(cluster))
    result = cluster.run("send", "--stream", "x" * 252, "--follow", "--listen", address, check=False)
    assert result.returncode == ExitCode.USAGE
    assert "the limit with --listen --follow is 251" in result.stderr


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


def test_each_address_has_its_own_stream_and_clock(cluster: Cluster) -> None:
    tap = start_listener(cluster, stderr=subprocess.PIPE)
    with open_connection(cluster) as replay, open_connection_from_another_host(cluster) as live:
        for index in range(2):
            for name, connection, time_s in (("replay", replay, 10**9), ("live", live, 2 * 10**9)):
                connection.sendall(PCAP_HEADER * (index == 0) + build_record(f"{name}{index}", time_s) * 1100)
                wait_for_query(cluster, f"{name}{index}")
    tap.terminate()
    assert b'go to stream "name#2"' in tap.communicate(timeout=TIMEOUT_S)[1] and tap.returncode == 0
    flows = cluster.read_results(2, "--event-type", "flow")
    assert sorted(event["stream_name"] for event in flows) == ["name", "name#2"]


def test_restarted_tap_sends_the_spool_of_a_further_source(cluster: Cluster) -> None:
    cluster.down()
    tap = start_listener(cluster)
    for name, connect in (("first", open_connection), ("second", open_connection_from_another_host)):
        with connect(cluster) as connection:
            connection.sendall(build_capture([name]))
            connection.shutdown(socket.SHUT_WR)
            assert connection.recv(1) == b""
    tap.kill()
    tap.wait()
    cluster.up()
    start_listener(cluster)
    wait_for_query(cluster, "second")
    check_delivery(cluster, ["first", "second"])


def test_idle_flow_ends_after_its_sender_disconnects(cluster: Cluster) -> None:
    start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(PCAP_HEADER + build_record("query", int(time.time())))
    wait_until(lambda: cluster.run("results", "--event-type", "flow").stdout, "the idle flow has ended", timeout_s=8)


@pytest.mark.parametrize("is_reset", [False, True])
def test_sender_that_returns_with_a_backlog_splits_no_flow(cluster: Cluster, is_reset: bool) -> None:
    """It uploads files, or its live connection has failed."""
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        time_s = int(time.time())
        records = [build_record("query", time_s - age_s) for age_s in range(0 if is_reset else 5, -1, -1)]
        connection.sendall(PCAP_HEADER + b"".join(records))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))
    time.sleep(5)
    with open_connection(cluster) as connection:
        connection.sendall(PCAP_HEADER + build_record("last", time_s + 1))
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""
    tap.terminate()
    tap.wait(TIMEOUT_S)
    flows = cluster.read_results(1, "--event-type", "flow")
    assert [event["flow"]["pkts_toserver"] for event in flows] == [len(records) + 1]


def test_connection_continues_after_a_corrupt_record(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(build_capture(["before"]) + b"\xee" * 50 + build_record("after"))
        wait_for_query(cluster, "after")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.BAD_INPUT
    check_delivery(cluster, ["before", "after"], dropped_count=1)


def test_consecutive_uploads_stay_in_order(cluster: Cluster) -> None:
    """`close` returns while the kernel still has the file, so the connections overlap."""
    tap = start_listener(cluster)
    names = make_names("upload".ljust(50, "x"), 40_000)
    records = [build_record(name, 10**9 + index // 2000) for index, name in enumerate(names)]
    for capture in [PCAP_HEADER + b"".join(records[index : index + 10_000]) for index in range(0, len(names), 10_000)]:
        with open_connection(cluster) as connection:
            connection.sendall(capture)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_ordered_delivery(cluster, names)


@pytest.mark.parametrize("stall_s", [0.2, 3])
def test_upload_waits_for_the_end_of_the_previous_one(cluster: Cluster, stall_s: float) -> None:
    """The end of the first file arrives after the second file, as over a network."""
    tap = start_listener(cluster)
    with open_connection(cluster) as first:
        first.sendall(PCAP_HEADER + build_record("start", 10**9))
        with open_connection(cluster) as second:
            second.sendall(PCAP_HEADER + build_record("next", 10**9 + 5))
        time.sleep(stall_s)
        first.sendall(build_record("end", 10**9 + 4))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert read_queries_by_stream(cluster, 1) == {"name": ["start", "end", "next"]}


def test_upload_beside_one_that_stays_open_gets_its_own_stream(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as first:
        first.sendall(PCAP_HEADER + build_record("start", 10**9))
        with open_connection(cluster) as second:
            second.sendall(PCAP_HEADER + build_record("next", 10**9 + 5))
        wait_for_query(cluster, "next")
        first.sendall(build_record("end", 10**9 + 4))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert read_queries_by_stream(cluster, 2) == {"name": ["start", "end"], "name#2": ["next"]}


def test_waiting_connection_does_not_pause_its_sender(cluster: Cluster) -> None:
    """It sends more than the kernel buffers, while the previous connection keeps delivering its rest."""
    tap = start_listener(cluster)
    with open_connection(cluster) as first, open_connection(cluster) as second, ThreadPoolExecutor() as executor:
        first.sendall(PCAP_HEADER + build_record("start", 10**9))
        content = PCAP_HEADER + build_padding(10**9 + 5, 30_000) + build_record("next", 10**9 + 5)
        upload = executor.submit(second.sendall, content)
        while not wait([upload], 0.05).done:
            first.sendall(build_padding(10**9, 10))
        first.sendall(build_record("end", 10**9 + 4))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert read_queries_by_stream(cluster, 1) == {"name": ["start", "end", "next"]}


@pytest.mark.parametrize("has_idle_connection", [False, True])
def test_live_connection_follows_the_backlog_of_its_sender(cluster: Cluster, has_idle_connection: bool) -> None:
    tap = start_listener(cluster)
    idle_connections = [open_connection(cluster)] if has_idle_connection else []
    names = make_names("backlog" * 8, 2400)
    start_s = int(time.time()) - 600
    with open_connection(cluster) as upload:
        # The kernel then has both connections' bytes before the tap reads any.
        tap.send_signal(signal.SIGSTOP)
        upload.sendall(PCAP_HEADER + b"".join(build_record(name, start_s + i // 4) for i, name in enumerate(names)))
    with open_connection(cluster) as live:
        live.sendall(PCAP_HEADER + build_record("live", int(time.time()) + 1))
    tap.send_signal(signal.SIGCONT)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    for connection in idle_connections:
        connection.close()
    assert read_queries_by_stream(cluster, 1) == {"name": [*names, "live"]}


def build_padding(time_s: int, packet_count: int) -> bytes:
    """Packets of an unknown IP version, which give no events."""
    return (struct.pack("<4I", time_s, 0, 1000, 1000) + b"\1" * 1000) * packet_count


def test_live_sender_waits_only_for_a_part_of_a_replay(cluster: Cluster) -> None:
    # 16 MiB take 13 s at this rate, after which the live packet is no longer current.
    start_listener(cluster, "--spool-bytes", 1 << 20, "--rate-mbit-s", 10)
    with open_connection(cluster) as replay, open_connection(cluster) as live:
        replay.sendall(PCAP_HEADER)
        for index in range(2000):
            replay.sendall(build_padding(10**9 + index, 20))
            if index == 100:
                live.sendall(PCAP_HEADER + build_padding(int(time.time()) + 1, 200))  # More than one read.
                live.shutdown(socket.SHUT_WR)
            if select.select([live], [], [], 0)[0]:
                return
    pytest.fail("the tap has not closed the live connection during 40 MB of the replay")


def open_connection_from_another_host(cluster: Cluster) -> socket.socket:
    return socket.create_connection(get_address(cluster), source_address=(get_address(cluster)[0], 0))


def test_kill_does_not_confirm_a_held_upload(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    names = make_names("upload", 500)
    with open_connection(cluster) as replay, open_connection(cluster) as upload:
        replay.sendall(PCAP_HEADER + build_record("replay", 10**9))
        upload.sendall(PCAP_HEADER + b"".join(build_record(name, 10**9 + 3600) for name in names))
        upload.shutdown(socket.SHUT_WR)
        wait_for_query(cluster, "replay")
        tap.kill()
        tap.wait()
        try:
            upload.recv(1)
        except ConnectionResetError:
            return
    # On a slow machine the hold has ended before the kill.
    start_listener(cluster)
    wait_for_query(cluster, names[-1])


def test_kill_does_not_confirm_an_upload_whose_end_has_not_arrived(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as upload:
        upload.sendall(build_capture(["upload"]))
        wait_for_query(cluster, "upload")
        tap.kill()
        with pytest.raises(ConnectionResetError):
            upload.recv(1)


def start_listener_on_a_full_file_system(cluster: Cluster, tmp_path: Path) -> tuple[Tap, FileFaults]:
    faults = FileFaults(tmp_path / "fault")
    faults.set_fault("full", "spool-")
    return start_listener(cluster, "--spool-bytes", 1 << 19, env=faults.environment, stderr=subprocess.PIPE), faults


def check_kill_resets_upload(tap: Tap, upload: socket.socket, content: bytes) -> None:
    upload.sendall(content)
    upload.shutdown(socket.SHUT_WR)
    time.sleep(0.5)  # The tap reads it. Unread bytes would cause a reset too.
    tap.kill()
    with pytest.raises(ConnectionResetError):
        upload.recv(1)


def test_kill_does_not_confirm_a_read_that_waits_for_the_file_system(cluster: Cluster, tmp_path: Path) -> None:
    tap, faults = start_listener_on_a_full_file_system(cluster, tmp_path)
    faults.clear_fault()
    with open_connection(cluster) as upload:
        upload.sendall(build_capture(["first"]))
        wait_for_query(cluster, "first")
        faults.set_fault("full", "spool-")
        check_kill_resets_upload(tap, upload, build_record("second"))


def test_kill_does_not_confirm_compressed_bytes_that_wait_for_the_spool(cluster: Cluster) -> None:
    tap = start_listener(cluster, "--spool-bytes", 65_536, "--rate-mbit-s", 0.1)
    with open_connection(cluster) as upload:
        check_kill_resets_upload(tap, upload, gzip.compress(PCAP_HEADER + build_padding(10**9, 10_000)))


def test_upload_during_a_long_replay_is_read_and_splits_no_flow(cluster: Cluster) -> None:
    """Linux discards a closed connection's unsent bytes after four minutes or more without a window."""
    tap = start_listener(cluster)
    with open_connection(cluster) as replay, open_connection(cluster) as upload:
        replay.sendall(PCAP_HEADER + build_record("replay", 10**9))
        upload.sendall(PCAP_HEADER + build_record("upload", 10**9 + 3600))
        upload.shutdown(socket.SHUT_WR)
        for offset_s in range(1, 1500):
            if select.select([upload], [], [], 0.1)[0]:
                break
            replay.sendall(build_record("replay", 10**9 + offset_s))
        else:
            pytest.fail("the tap has not closed the upload during 150 s of the replay")
        replay.sendall(build_record("replay", 10**9 + offset_s))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert len(cluster.read_results(2, "--event-type", "flow")) == 2


def test_unaccepted_connections_are_no_quiet_time(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    time_s = int(time.time()) + 1
    with open_connection(cluster) as first:
        first.sendall(PCAP_HEADER + build_record("query", time_s))
        first.shutdown(socket.SHUT_WR)
        first.recv(1)
    tap.send_signal(signal.SIGSTOP)
    wait_until_stopped(tap.pid)
    with open_connection(cluster) as second:
        second.sendall(PCAP_HEADER + build_record("last", time_s + 1))
    time.sleep(5)  # Longer than the flow's timeout.
    tap.send_signal(signal.SIGCONT)
    wait_for_query(cluster, "last")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert len(cluster.read_results(1, "--event-type", "flow")) == 1


def test_live_connection_does_not_interleave_consecutive_uploads(cluster: Cluster) -> None:
    tap = start_listener(cluster, "--spool-bytes", 1 << 20, "--rate-mbit-s", 80)
    first_names, second_names = make_names("first", 300), make_names("second", 10)
    time_s = int(time.time()) - 5
    records = [build_record(name, time_s) + build_padding(time_s, 100) for name in first_names]
    with open_connection(cluster) as first:
        first.sendall(PCAP_HEADER + b"".join(records[:60]))
        with open_connection(cluster) as live:
            live.sendall(PCAP_HEADER + build_padding(int(time.time()) + 1, 1))
        first.sendall(b"".join(records[60:]))
    with open_connection(cluster) as second:
        second.sendall(PCAP_HEADER + b"".join(build_record(name, time_s + 1) for name in second_names))
        second.shutdown(socket.SHUT_WR)
        second.recv(1)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    assert read_queries_by_stream(cluster, 1)["name"] == first_names + second_names


@pytest.mark.parametrize("record_count", [0, 1, 2000], ids=["idle", "slow", "endless"])
def test_open_connection_does_not_block_a_later_upload(cluster: Cluster, record_count: int) -> None:
    start_listener(cluster)
    with open_connection(cluster) as first, ThreadPoolExecutor() as executor:
        first.sendall(PCAP_HEADER + build_record("first", 10**9))
        # An unknown IP version gives no event for each packet.
        records = (struct.pack("<4I", 10**9, 0, 100, 100) + bytes([1] * 100)) * record_count
        with open_connection(cluster) as second:
            second.sendall(PCAP_HEADER + build_record("second", 10**9 + 5))
            second.shutdown(socket.SHUT_WR)
            second.settimeout(TIMEOUT_S)
            reply = executor.submit(second.recv, 1)
            while not reply.done():
                first.sendall(records)
                time.sleep(0.001 if record_count < 2000 else 0)
            assert reply.result() == b""


def test_upload_waits_for_the_start_of_the_previous_one(cluster: Cluster) -> None:
    """The first segment of the first file is retransmitted."""
    tap = start_listener(cluster)
    with open_connection(cluster) as first:
        with open_connection(cluster) as second:
            second.sendall(PCAP_HEADER + build_record("next", 10**9 + 5))
        time.sleep(0.2)
        first.sendall(PCAP_HEADER + build_record("start", 10**9))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_ordered_delivery(cluster, ["start", "next"])


def test_connection_without_a_packet_does_not_block_a_later_upload(cluster: Cluster) -> None:
    start_listener(cluster)
    with open_connection(cluster) as first, open_connection(cluster) as second:
        first.sendall(PCAP_HEADER)
        second.sendall(PCAP_HEADER + build_record("upload", 10**9))
        wait_for_query(cluster, "upload")


def send_unclosed_uploads(cluster: Cluster, stack: ExitStack, interval_s: int = 0) -> list[str]:
    """Each is larger than one read of the tap, and ends with a query. Returns the queries."""
    names = make_names("upload", 40)
    for index, name in enumerate(names):
        time_s = 10**9 + index * interval_s
        # An unknown IP version gives no event for each packet.
        records = (struct.pack("<4I", time_s, 0, 1000, 1000) + bytes([1] * 1000)) * 300
        connection = stack.enter_context(open_connection(cluster))
        connection.sendall(PCAP_HEADER + records + build_record(name, time_s))
    return names


def test_waits_for_idle_connections_do_not_add_up(cluster: Cluster) -> None:
    """A timeout of 5 s for each connection would take 195 s."""
    start_listener(cluster)
    with ExitStack() as stack:
        start_time = time.monotonic()
        wait_for_query(cluster, send_unclosed_uploads(cluster, stack)[-1])
        assert time.monotonic() - start_time < 20


@pytest.mark.parametrize(("interval_s", "timeout_s"), [(0, 20), (3600, 90)], ids=["same_time", "different_hours"])
def test_signal_takes_the_backlog_of_held_connections(cluster: Cluster, interval_s: int, timeout_s: int) -> None:
    tap = start_listener(cluster)
    with ExitStack() as stack:
        names = send_unclosed_uploads(cluster, stack, interval_s)
        tap.terminate()
        assert tap.wait(timeout_s) == 0
    check_delivery(cluster, names)


@pytest.mark.parametrize("clock_lag_s", [0, 60])
def test_live_sender_that_connects_during_a_replay_is_not_held(cluster: Cluster, clock_lag_s: int) -> None:
    start_listener(cluster)
    with open_connection(cluster) as replay, open_connection(cluster) as live:
        replay.sendall(PCAP_HEADER + build_record("replay", 10**9))
        wait_for_query(cluster, "replay")
        replay.sendall(build_record("replay", 10**9 + 1))
        live.sendall(PCAP_HEADER + build_record("live", int(time.time()) - clock_lag_s))
        live.shutdown(socket.SHUT_WR)
        for offset_s in range(2, 100):
            replay.sendall(build_record("replay", 10**9 + offset_s))
            if select.select([live], [], [], 0.1)[0]:
                return
    pytest.fail("the tap has not closed the live connection during the replay")


@pytest.mark.parametrize("is_reset", [False, True])
def test_empty_connection_is_no_bad_input(cluster: Cluster, is_reset: bool) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))
    with open_connection(cluster) as connection:
        connection.sendall(build_capture(["after"]))
    wait_for_query(cluster, "after")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, ["after"])


@pytest.mark.parametrize("content", [PCAP_HEADER[:1], b"GET / HTTP/1.0\r\n\r\n"])
def test_connection_without_a_file_header_is_bad_input(cluster: Cluster, content: bytes) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(content)
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.BAD_INPUT


def follow_a_peer_that_closes(cluster: Cluster, content: bytes) -> str:
    """The peer closes each connection after `content`. Returns the tap's stderr."""
    with socket.create_server(get_address(cluster)) as server:
        server.settimeout(TIMEOUT_S)
        address = "{}:{}".format(*get_address(cluster))
        tap = cluster.start("send", "--stream", "name", "--follow", "--connect", address, stderr=subprocess.PIPE)
        for _ in range(3):
            with server.accept()[0] as connection:
                connection.sendall(content)
        tap.terminate()
        return tap.communicate(timeout=TIMEOUT_S)[1].decode()


@pytest.mark.parametrize("byte_count", [0, 1])
def test_peer_that_closes_before_the_end_of_the_file_header_is_reported(cluster: Cluster, byte_count: int) -> None:
    assert get_address(cluster)[0] in follow_a_peer_that_closes(cluster, PCAP_HEADER[:byte_count])
