"""Uses the Python client, also to send what the C++ client never would."""

import io
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import eagerpipe
import pytest
from conftest import TIMEOUT_S, wait_until
from eagerpipe.encoding import Reader, pack, pack_string
from eagerpipe.transport import FrameKind, Service
from stream_results import SMALL_CLUSTER, analyze, generate_capture, remove_positions

OPEN_STREAM, CHUNK_HEADER, STREAM_OPENED, STREAM_REFUSED = 1, 2, 3, 6


def read_stream(client, name):
    events = []
    for result in eagerpipe.read_results(client, name, follow=True):
        events += result.parse_events()
        if result.is_last:
            return events


def find_primaries(cluster, partition):
    """Returns the names of the ingress and the sink node."""
    cluster_map = cluster.request("controller-0", "/map")
    primaries = [cluster_map[f"{role}_partitions"][partition]["holders"][0]["node"] for role in ("ingress", "sink")]
    return [cluster_map["nodes"][node]["name"] for node in primaries]


@pytest.mark.parametrize("is_tls_enabled", [False, True])
def test_sends_and_reads_like_the_commands(start_cluster, tmp_path, is_tls_enabled):
    cluster = start_cluster(f"[cluster]\ntls = {str(is_tls_enabled).lower()}\n")
    client = eagerpipe.Cluster(cluster.directory)
    capture = generate_capture(tmp_path / "capture.pcap", 30_000_000)
    with capture.open("rb") as file:
        assert [eagerpipe.send_file(client, capture.name, file, 9_000_001) for _ in range(2)] == [0, 0]
    cluster.run("send", capture)
    events = read_stream(client, capture.name)
    assert remove_positions(events) == remove_positions(analyze(capture))

    cursors = {}
    results = eagerpipe.read_results(client, cursors=cursors)
    assert [event for result in results for event in result.parse_events()] == events == cluster.read_results(1)
    assert list(eagerpipe.read_results(client, cursors=cursors)) == []
    assert eagerpipe.send_file(client, capture.name, io.BytesIO(capture.read_bytes()[:24])) == 1


def test_continues_through_loss_of_both_primaries(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    client = eagerpipe.Cluster(cluster.directory)
    content = capture.read_bytes()
    results = eagerpipe.read_results(client, capture.name, follow=True)
    with eagerpipe.Tap(client, capture.name) as tap, closing(results):
        tap.send_chunk(content[:1_000_000])
        events = next(results).parse_events()
        cluster.kill(*find_primaries(cluster, client.fetch_map("tap").get_partition("default", capture.name)))
        tap.send_chunk(content[1_000_000:], is_last=True)
        events += next(results).parse_events()
    assert remove_positions(events) == remove_positions(analyze(capture))


def test_waits_for_no_timeout_of_paused_seeds_and_primaries(start_cluster, capture, monkeypatch):
    # Two holders elect no successor, so the clients need a new map.
    cluster = start_cluster(SMALL_CLUSTER + "[controller]\nholder_count = 2\n")
    client = eagerpipe.Cluster(cluster.directory)
    partition = client.fetch_map("tap").get_partition("default", capture.name)
    # A client that waits for any paused node now outlasts the test's timeouts.
    monkeypatch.setattr("eagerpipe.transport.SILENCE_TIMEOUT_S", 10 * TIMEOUT_S)
    pending_services, connect = [], client.connect

    def record_connection(addresses, service, credential_kind):
        pending_services.append(service)
        try:
            return connect(addresses, service, credential_kind)
        finally:
            pending_services.remove(service)

    monkeypatch.setattr(client, "connect", record_connection)
    # Without a controller, the map continues to list the paused primaries.
    controller_names = [node["name"] for node in cluster.get_nodes("controller")]
    for name in controller_names + find_primaries(cluster, partition):
        cluster.send_signal(name, signal.SIGSTOP)
    executor = ThreadPoolExecutor()
    tap = executor.submit(eagerpipe.send_file, client, capture.name, io.BytesIO(capture.read_bytes()))
    consumer = executor.submit(read_stream, client, capture.name)
    executor.shutdown(wait=False)
    wait_until(
        lambda: set(pending_services) >= {Service.MAP, Service.TAP, Service.CONSUMER},
        "handshakes with a seed and both primaries are pending",
    )

    for name in controller_names:
        cluster.send_signal(name, signal.SIGCONT)
    assert tap.result(TIMEOUT_S) == 0
    assert remove_positions(consumer.result(TIMEOUT_S)) == remove_positions(analyze(capture))


def test_fetches_map_from_the_only_answering_seed(start_cluster, monkeypatch):
    cluster = start_cluster(SMALL_CLUSTER)
    client = eagerpipe.Cluster(cluster.directory)
    monkeypatch.setattr("eagerpipe.transport.SILENCE_TIMEOUT_S", 10 * TIMEOUT_S)
    # The seeds are tried from the end, so ingress-0 is the last.
    monkeypatch.setattr("random.sample", lambda seeds, count: list(seeds))
    for name in ("controller-0", "controller-1", "controller-2", "ingress-1", "sink-0"):
        cluster.send_signal(name, signal.SIGSTOP)
    cluster.kill("ingress-2", "sink-1", "sink-2")
    cluster_map = ThreadPoolExecutor().submit(client.fetch_map, "tap").result(TIMEOUT_S)
    assert len(cluster_map.sink_partitions) == 64

    cluster.down()
    with pytest.raises(ConnectionRefusedError):
        client.fetch_map("tap")


def test_connects_through_the_only_answering_port(start_cluster, monkeypatch):
    client = eagerpipe.Cluster(start_cluster(SMALL_CLUSTER).directory)
    address = get_ingress(client, "stream")[0]
    monkeypatch.setattr("eagerpipe.transport.SILENCE_TIMEOUT_S", 10 * TIMEOUT_S)
    monkeypatch.setattr("random.sample", lambda addresses, count: list(addresses))
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        addresses = (address, *[silent_server.getsockname()] * 7)
        ThreadPoolExecutor().submit(client.connect, addresses, Service.TAP, "tap").result(TIMEOUT_S).close()
        silent_server.setblocking(False)
        with closing(silent_server.accept()[0]) as connection:
            assert connection.recv(1), "the client has tried the silent port first"


@pytest.mark.parametrize("stream_name", ["", "stream"])
def test_reader_times_out_on_a_partition_that_a_running_sink_refuses(start_cluster, monkeypatch, stream_name):
    """Neither the repeated PartitionsUnavailable nor the other partitions may restart the timeout."""
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.wait_until_healthy()
    client = eagerpipe.Cluster(cluster.directory, timeout_s=2)
    fetch_map, deadline = client.fetch_map, time.monotonic() + TIMEOUT_S

    def fetch_map_with_wrong_primary(credential_kind):
        assert time.monotonic() < deadline, "the reader is still retrying"
        cluster_map = fetch_map(credential_kind)
        partitions, index = list(cluster_map.sink_partitions), cluster_map.get_partition("default", "stream")
        partitions[index] = next(partition for partition in partitions if partition != partitions[index])
        return replace(cluster_map, sink_partitions=partitions)

    monkeypatch.setattr(client, "fetch_map", fetch_map_with_wrong_primary)
    with pytest.raises(eagerpipe.Error, match="no progress for 2 s"):
        list(eagerpipe.read_results(client, stream_name))


def encode_open(name, tenant="default", generation=0xFFFFFFFF):
    return OPEN_STREAM, pack_string(tenant) + pack_string(name) + pack("IQI?", generation, 1, 1, False)


def encode_header(sequence=0, byte_count=10):
    return CHUNK_HEADER, pack("QQIIq??Q", sequence, 0, byte_count, 0, 0, False, False, 0)


def get_ingress(client, name):
    cluster_map = client.fetch_map("tap")
    return cluster_map.get_primary(Service.TAP, cluster_map.get_partition("default", name))


def get_refusal(client, name, items):
    with closing(client.connect(get_ingress(client, name), Service.TAP, "tap")) as link:
        link.open_channel()
        try:
            for item in items:
                link.send_item(*item)
                if item == encode_open(name):
                    assert link.wait_for_message(30).type == STREAM_OPENED
            reply = link.wait_for_message(30)
        except ConnectionError as error:
            return str(error)
    assert reply.type == STREAM_REFUSED
    return Reader(reply.body[1:]).read_string()


def get_closing_reason(client, service, send):
    addresses = (
        get_ingress(client, "any") if service == Service.TAP else client.fetch_map("tap").sink_partitions[0].primary
    )
    with closing(client.connect(addresses, service, service.name.lower())) as link:
        send(link)
        with pytest.raises(ConnectionError) as closing_error:
            link.wait_for_message(30)
    return str(closing_error.value)


def test_malformed_and_oversized_messages_are_refused_with_their_cause(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    client = eagerpipe.Cluster(cluster.directory)
    bystander = cluster.start("send", "--rate-mbit-s", 5, "--chunk-bytes", 20_000, capture)
    for name, items, cause in [
        ("a", [(OPEN_STREAM, b"\xff\xff\xff\x7fshort")], "malformed"),
        ("b", [encode_header()], "out of order"),
        ("c", [encode_open("c", tenant="other")], "another tenant"),
        ("d", [encode_open("d"), (99, b"?")], "unknown"),
        ("e", [encode_open("e"), encode_header(sequence=5)], "is not the next"),
        ("f", [encode_open("f"), encode_header(byte_count=(64 << 20) + 1)], "exceeds the limit"),
        ("g", [encode_open("g"), encode_header(), (0, bytes(11))], "exceeds the byte_count"),
        ("h", [(OPEN_STREAM, bytes(5000))], "5000 bytes"),
        ("i", [encode_open("n" * 256)], "1 to 255 bytes"),
    ]:
        assert cause in get_refusal(client, name, items)

    assert "exceeds" in get_closing_reason(client, Service.CONSUMER, lambda link: link.send_message(1, b"\x01"))
    assert "out of order" in get_closing_reason(client, Service.CONSUMER, lambda link: link.send_message(2, bytes(4)))
    assert "70000" in get_closing_reason(
        client, Service.TAP, lambda link: link._send_frame(FrameKind.CONTROL, bytes(70_000))
    )
    with socket.create_connection(get_ingress(client, "any")[0], 30) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert connection.recv(4) in (b"EGPP", b"")

    assert bystander.wait(60) == 0
    assert cluster.read_results(1, "--stream", capture.name) == analyze(capture, "--chunk-bytes", 20_000)
    cluster.wait_until_healthy()
