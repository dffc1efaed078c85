"""Sends pipes, directories, connections and an interface through real clusters."""

import gzip
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest
from conftest import ExitCode, parse_lines, wait_until
from stream_results import (
    SMALL_CLUSTER,
    analyze,
    generate_capture,
    get_chunks,
    group_by_stream,
    remove_positions,
    split_records,
)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="capturing needs CAP_NET_RAW")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(SMALL_CLUSTER)


def read_chunks(cluster):
    return get_chunks(parse_lines(cluster.run("results", "--event-type", "chunk").stdout))


def count_delivered_bytes(cluster):
    return sum(chunk["bytes"] for chunk in read_chunks(cluster))


def send_pipe(cluster, content, *arguments, **options):
    return cluster.run("send", "--stream", "capture.pcap", "-", *arguments, input=content, text=False, **options)


def test_pipe_larger_than_spool_equals_analyze_and_is_not_repeated(cluster, capture, tmp_path):
    arguments = ("--chunk-bytes", 20_000, "--spool-bytes", 200_000, "--flush-interval-ms", 600_000)
    for content in (capture.read_bytes(), gzip.compress(capture.read_bytes(), 1)):
        send_pipe(cluster, content, *arguments)
    assert cluster.read_results(1) == analyze(capture, "--chunk-bytes", 20_000)
    assert not list((tmp_path / "state").rglob("*.spool"))

    other = generate_capture(capture, 500_000, seed=2).read_bytes()
    result = send_pipe(cluster, other[:-3], *arguments, check=False)
    assert (result.returncode, b"stdin" in result.stderr, b"truncated capture" in result.stderr) == (65, True, True)
    capture.write_bytes(other[:-3])
    streams = group_by_stream(cluster.read_results(2))
    assert remove_positions(streams["capture.pcap", 1]) == remove_positions(analyze(capture))


def test_empty_xdg_state_home_selects_home_directory(cluster, capture, tmp_path):
    environment = os.environ | {"XDG_STATE_HOME": "", "HOME": str(tmp_path / "home")}
    send_pipe(cluster, capture.read_bytes(), env=environment, cwd=tmp_path)
    assert (tmp_path / "home/.local/state/eagerpipe/spool").is_dir()


def test_open_pipe_flushes_on_timer_and_quiet_time_ends_flows(start_cluster, capture):
    stages = ['"reassembly"\nsettings.other_timeout_s = 2', '"decode"', '"feature_extraction"', '"classification"']
    cluster = start_cluster(SMALL_CLUSTER + "".join(f"[[pipeline.stages]]\ntype = {stage}\n" for stage in stages))
    header, records = split_records(capture.read_bytes())
    tap = cluster.start("send", "--flush-interval-ms", 50, "-", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    now = int(time.time()).to_bytes(4, "little")
    content = header + b"".join(now + record[4:] for record in records[:200])
    tap.stdin.write(content)
    tap.stdin.flush()
    wait_until(lambda: cluster.run("results", "--event-type", "flow").stdout, "an idle flow has ended")
    tap.stdin.write(records[200] + records[201][:30])
    tap.stdin.flush()
    wait_until(lambda: count_delivered_bytes(cluster) == len(content + records[200]), "the whole records are flushed")
    assert not any(chunk["is_last"] for chunk in read_chunks(cluster))

    tap.send_signal(signal.SIGTERM)
    assert tap.wait(60) == 0
    assert b"1 packets were dropped" in tap.stderr.read()
    events = cluster.read_results(1)
    assert sum(chunk["dropped_packet_count"] for chunk in get_chunks(events)) == 1
    assert not any(event["event_type"] == "error" for event in events)


def test_killed_tap_loses_nothing_that_it_had_spooled(cluster, tmp_path):
    path = generate_capture(tmp_path / "capture.pcap", 20_000_000)
    header, records = split_records(path.read_bytes())
    arguments = ("--stream", path.name, "--chunk-bytes", 30_000, "--flush-interval-ms", 20)
    tap = cluster.start("send", *arguments, "--rate-mbit-s", 4, "-", stdin=subprocess.PIPE)
    tap.stdin.write(path.read_bytes())
    tap.stdin.flush()

    def is_last_record_spooled():
        return any(records[-1] in segment.read_bytes()[-5000:] for segment in (tmp_path / "state").rglob("*.spool"))

    wait_until(lambda: is_last_record_spooled() and count_delivered_bytes(cluster), "the input is spooled")
    tap.kill()
    tap.wait()
    assert count_delivered_bytes(cluster) < path.stat().st_size

    cluster.run("send", *arguments, "-", input=header + records[5], text=False)
    streams = group_by_stream(cluster.read_results(2))
    assert remove_positions(streams[path.name, 0]) == remove_positions(analyze(path))
    assert sum(chunk["packet_count"] for chunk in get_chunks(streams[path.name, 1])) == 1


def test_spool_of_closed_stream_continues_in_new_generation(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "ingress.abandon_timeout_s=1")
    header, records = split_records(capture.read_bytes())
    arguments = ("--stream", capture.name, "--chunk-bytes", 30_000, "--flush-interval-ms", 20)
    tap = cluster.start("send", *arguments, "--rate-mbit-s", 0.5, "-", stdin=subprocess.PIPE)
    tap.stdin.write(capture.read_bytes())
    tap.stdin.flush()
    segments = (tmp_path / "state").rglob
    wait_until(lambda: any(records[-1] in path.read_bytes() for path in segments("*.spool")), "the input is spooled")
    wait_until(lambda: count_delivered_bytes(cluster), "a chunk has its result")
    tap.kill()
    cluster.read_results(1)

    cluster.run("send", *arguments, "-", input=header + records[5], text=False)
    streams = group_by_stream(cluster.read_results(3))
    counts = [sum(chunk["packet_count"] for chunk in get_chunks(streams[capture.name, index])) for index in range(3)]
    assert (counts[0] + counts[1], counts[2]) == (len(records), 1)


def write_rotated_files(capture, directory, file_count):
    """Returns a function that writes file `index` of the capture, named as by `tcpdump -C`."""
    header, records = split_records(capture.read_bytes())
    part_size = len(records) // file_count + 1
    directory.mkdir()

    def write_file(index):
        content = header + b"".join(records[index * part_size : (index + 1) * part_size])
        (directory / f"part{index}").write_bytes(content)
        return content

    return write_file


def test_directory_is_one_stream_and_damaged_files_are_left_out(cluster, capture, tmp_path):
    directory = tmp_path / "rotation"
    write_file = write_rotated_files(capture, directory, 12)
    capture.write_bytes(b"".join(write_file(index) for index in range(12)))
    (directory / "notes.txt").write_text("These are notes, not packets.")
    with (directory / "part3").open("ab") as file:
        file.write(bytes(7))
    for path in directory.iterdir():
        os.utime(path, (1e9, 1e9))
    for _ in range(2):
        result = cluster.run("send", f"{directory}/", check=False)
        assert result.returncode == ExitCode.BAD_INPUT and "notes.txt" in result.stderr and "part3" in result.stderr
    events = cluster.read_results(1)
    assert remove_positions(events) == remove_positions(analyze(capture, "--stream", "rotation"))
    assert sum(chunk["dropped_packet_count"] for chunk in get_chunks(events)) == 1


def test_followed_directory_continues_after_kill(cluster, capture, tmp_path):
    directory = tmp_path / "rotation"
    write_file = write_rotated_files(capture, directory, 6)
    content = b""
    for index in range(0, 6, 2):
        tap = cluster.start("send", "--follow", "--chunk-bytes", 10_000, "--rate-mbit-s", 20, directory)
        closed_bytes = len(content := content + write_file(index))
        content += write_file(index + 1)
        wait_until(lambda size=closed_bytes: count_delivered_bytes(cluster) > size - 200_000, "a file is being sent")
        tap.kill()
        tap.wait()
        if index > 0:
            (directory / f"part{index - 2}").unlink()
    tap = cluster.start("send", "--follow", directory)
    (directory / "part6").touch()
    wait_until(lambda: count_delivered_bytes(cluster) >= len(content), "every closed file is delivered")
    time.sleep(1.7)  # Longer than the quiet interval of other inputs.
    tap.terminate()
    assert tap.wait(60) == 0
    capture.write_bytes(content)
    events = cluster.read_results(1)
    assert {event["generation"] for event in events} == {0}
    assert remove_positions(events) == remove_positions(analyze(capture, "--stream", directory.name))
    assert all(chunk["bytes"] > 0 for chunk in get_chunks(events)[:-1])


def test_pcap_over_ip_in_both_directions(cluster, capture):
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        tap = cluster.start("send", "--stream", "connected", "--connect", address)
        server.settimeout(60)
        with server.accept()[0] as connection:
            connection.sendall(capture.read_bytes())
        assert tap.wait(60) == 0
    events = cluster.read_results(1)
    assert remove_positions(events) == remove_positions(analyze(capture, "--stream", "connected"))

    # The cluster has a loopback address of its own, so no other test takes this port.
    host = cluster.get_client_config()["seeds"][0].split(":")[0]
    tap = cluster.start("send", "--stream", "listening", "--follow", "--listen", f"{host}:1999")

    def try_send():
        with socket.socket() as connection:
            return connection.connect_ex((host, 1999)) == 0 and connection.sendall(capture.read_bytes()) is None

    for _ in range(2):
        wait_until(try_send, "the tap listens")
    wait_until(lambda: count_delivered_bytes(cluster) == 3 * capture.stat().st_size, "both connections are delivered")
    tap.terminate()
    assert tap.wait(60) == 0


class LoopbackTraffic:
    """Datagrams to a socket of the test's own."""

    def __init__(self):
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.filter = f"udp and src host 127.0.0.1 and port {self.socket.getsockname()[1]}"

    def send(self, count, size):
        for _ in range(count):
            self.socket.sendto(bytes(size), self.socket.getsockname())


@pytest.fixture
def traffic():
    traffic = LoopbackTraffic()
    with traffic.socket:
        yield traffic


def count_packets(cluster):
    return sum(chunk["packet_count"] for chunk in read_chunks(cluster))


@needs_root
@pytest.mark.skipif(not shutil.which("tcpdump"), reason="tcpdump is not installed")
def test_tcpdump_pipe(cluster, traffic):
    command = ["tcpdump", "-i", "lo", "--immediate-mode", "-s", "200", "-c", "50", "-w", "-", traffic.filter]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as tcpdump:
        try:
            tap = cluster.start("send", "-", stdin=tcpdump.stdout)
            assert b"listening on lo" in tcpdump.stderr.readline()
            traffic.send(50, 100)
            assert tap.wait(60) == 0
        finally:
            tcpdump.kill()
    (flow,) = cluster.read_results(1, "--event-type", "flow")
    assert (flow["stream_name"], flow["flow_payload"]["toserver"]["length"]) == ("stdin", 5000)


@needs_root
def test_interface_reports_the_packets_that_it_could_not_keep(cluster, traffic):
    tap = cluster.start("send", "--interface", "lo", "--filter", traffic.filter, "--flush-interval-ms", 20)
    wait_until(lambda: read_chunks(cluster), "the capture has started")
    traffic.send(100, 1000)
    wait_until(lambda: count_packets(cluster) == 100, "the packets are delivered")
    assert sum(chunk["dropped_packet_count"] for chunk in read_chunks(cluster)) == 0

    # Twice the kernel's buffer.
    tap.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    traffic.send(2200, 60_000)
    tap.send_signal(signal.SIGCONT)
    tap.terminate()
    assert tap.wait(60) == 0
    chunks = get_chunks(cluster.read_results(1))
    kept_count, dropped_count = (
        sum(chunk[key] for chunk in chunks) for key in ("packet_count", "dropped_packet_count")
    )
    # The loopback interface shows each packet twice, and the kernel counts both.
    assert 0 < 2300 - kept_count <= dropped_count <= 2 * (2300 - kept_count) + 1


def test_second_tap_on_one_spool_is_refused(cluster, capture):
    tap = cluster.start("send", "--stream", capture.name, "--flush-interval-ms", 20, "-", stdin=subprocess.PIPE)
    tap.stdin.write(capture.read_bytes())
    tap.stdin.flush()
    wait_until(lambda: read_chunks(cluster), "the first tap runs")
    result = send_pipe(cluster, b"", check=False)
    assert (result.returncode, b"another process is sending this stream" in result.stderr) == (1, True)
