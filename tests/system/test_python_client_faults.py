"""The Python client keeps the commands' guarantees through interruptions, reruns, slow links and failures."""

import io
import os
import pickle
import resource
import signal
import socket
import threading
import time
import zlib
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext, suppress

import eagerpipe
import pytest
from conftest import TIMEOUT_S, wait_until
from eagerpipe.cluster import ClusterMap, _apply_update, run_in_thread
from eagerpipe.encoding import pack, pack_string
from eagerpipe.send_window import SendWindow
from eagerpipe.transport import SILENCE_TIMEOUT_S, Link, Service
from numbered_packets import PCAP_HEADER, PCAPNG_HEADER, build_capture, build_record, make_names, read_delivery
from stream_results import SMALL_CLUSTER

EMULATED_CLUSTER = SMALL_CLUSTER.replace("[nodes]\n", "[nodes]\nport_rates_mbit_s = [0, 0]\n")
MAP_FRAGMENT = 2


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(EMULATED_CLUSTER)


def send_names(client, stream_name, names):
    return eagerpipe.send_file(client, stream_name, io.BytesIO(build_capture(names)))


def list_holders(cluster, role, stream_name, kinds=("holders",)):
    partition = eagerpipe.Cluster(cluster.directory).fetch_map("tap").get_partition("default", stream_name)
    cluster_map = cluster.request("controller-0", "/map")
    holders = [holder for kind in kinds for holder in cluster_map[f"{role}_partitions"][partition][kind]]
    return [cluster_map["nodes"][holder["node"]]["name"] for holder in holders]


def isolate_node(cluster, node_name):
    """Clients still reach the node."""
    others = [node["name"] for node in cluster.get_nodes() if node["role"] != "etcd" and node["name"] != node_name]
    for name, blocked_names in [(node_name, others), *((name, [node_name]) for name in others)]:
        if not name.startswith("controller"):  # A controller has no emulator.
            cluster.request(name, "/faults/peers", {"blocked_nodes": blocked_names})


def test_call_after_an_interrupted_one_stores_its_chunk_once(cluster, monkeypatch):
    def send_interrupted_chunk(name):
        def interrupt_after_acceptance(*_arguments):
            wait_until(lambda: name in read_delivery(cluster).counts, "the chunk is accepted")
            raise KeyboardInterrupt

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Link, "wait_for_message", interrupt_after_acceptance)
            tap.send_chunk(build_record(name))

    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stream") as tap:
        tap.send_chunk(PCAP_HEADER)
        send_interrupted_chunk("a")
        tap.send_chunk(build_record("a"))
        send_interrupted_chunk("b")
        tap.send_chunk(build_record("c"), is_last=True)
    assert read_delivery(cluster).counts == Counter("abc")


def test_send_file_sends_only_what_the_generations_lack(cluster):
    client = eagerpipe.Cluster(cluster.directory)
    names = make_names("a", 300)
    for stream_name, header in (("pcap", PCAP_HEADER), ("pcapng", PCAPNG_HEADER)):
        records = [header, *(build_record(name, is_pcapng=stream_name == "pcapng") for name in names)]
        with eagerpipe.Tap(client, stream_name) as tap:
            tap.send_chunk(b"".join(records[:101]) + records[101][:20])
        cluster.run("stream", "close", stream_name)
        files = [b"".join(records[:201]), b"".join(records), build_capture(["other"]), b"".join(records)]
        assert [eagerpipe.send_file(client, stream_name, io.BytesIO(file)) for file in files] == [1, 2, 3, 2]
        with pytest.raises(eagerpipe.Error, match="starts like a longer input"):
            eagerpipe.send_file(client, stream_name, io.BytesIO(b"".join(records[:90])))
        assert read_delivery(cluster, stream_name).counts == Counter([*names, "other"])


def test_send_file_recognizes_a_generation_that_the_command_has_continued(cluster, tmp_path):
    names = make_names("a", 300)
    for count in (100, 200):
        (tmp_path / "stream").write_bytes(build_capture(names[:count]))
        cluster.run("send", tmp_path / "stream")
    send_names(eagerpipe.Cluster(cluster.directory), "stream", names)
    assert read_delivery(cluster).counts == Counter(names)


def test_tap_displaces_no_running_tap(cluster, capture):
    running_tap = cluster.start("send", "--rate-mbit-s", 0.1, "--chunk-bytes", 2000, capture)
    wait_until(lambda: cluster.run("results").stdout, "the tap runs")
    with pytest.raises(eagerpipe.Error, match="another tap is sending"):
        eagerpipe.Tap(eagerpipe.Cluster(cluster.directory, timeout_s=1), capture.name)
    assert running_tap.poll() is None


@pytest.mark.parametrize("other_tap_state", ["exited", "running", "has_sent"])
def test_disconnected_tap_continues_only_after_a_tap_that_has_changed_nothing(cluster, other_tap_state):
    client = eagerpipe.Cluster(cluster.directory)
    with eagerpipe.Tap(client, "stream") as tap:
        tap.send_chunk(build_capture(["first"]))
    with eagerpipe.Tap(client, "stream") as other_tap:
        if other_tap_state == "has_sent":
            other_tap.send_chunk(build_record("other"))
        if other_tap_state != "running":
            other_tap.disconnect()
            wait_until(lambda: "no tap is connected" in cluster.run("stream", "describe", "stream").stdout, "no tap")
        with nullcontext() if other_tap_state == "exited" else pytest.raises(eagerpipe.Error, match="another|changed"):
            tap.send_chunk(build_record("last"), is_last=True)
    assert ("last" in read_delivery(cluster).counts) == (other_tap_state == "exited")


def start_proxy(address, forward_request=bytes, forward_response=bytes):
    """Returns the address of a proxy for one connection."""
    server = socket.create_server(("127.0.0.1", 0))

    def copy_bytes(source, destination, forward):
        with suppress(OSError), source:
            while data := source.recv(2000):
                destination.sendall(forward(data))

    def serve_connection():
        with server:
            client_socket, node_socket = server.accept()[0], socket.create_connection(address)
        threading.Thread(target=copy_bytes, args=(node_socket, client_socket, forward_response), daemon=True).start()
        copy_bytes(client_socket, node_socket, forward_request)

    threading.Thread(target=serve_connection, daemon=True).start()
    return server.getsockname()


def add_proxy(client, proxied_service, forward_request=bytes, forward_response=bytes):
    """The functions return what the proxy passes on for the bytes that it has received."""
    connect = client.connect

    def connect_through_proxy(addresses, service, credential_kind):
        if service == proxied_service:
            addresses = (start_proxy(addresses[0], forward_request, forward_response),)
        return connect(addresses, service, credential_kind)

    client.connect = connect_through_proxy


def test_reader_repeats_a_result_that_the_network_has_damaged(cluster):
    client = eagerpipe.Cluster(cluster.directory)
    send_names(client, "stream", ["good"])
    expected = cluster.read_results(1)
    replacements = [b"food"]
    add_proxy(
        client,
        Service.CONSUMER,
        forward_response=lambda data: (
            data.replace(b"good", replacements.pop()) if replacements and b"good" in data else data
        ),
    )
    assert [event for result in eagerpipe.read_results(client) for event in result.parse_events()] == expected
    assert not replacements


def test_chunk_may_take_longer_than_every_timeout(cluster):
    client = eagerpipe.Cluster(cluster.directory, timeout_s=10)
    add_proxy(client, Service.TAP, lambda data: time.sleep(0.05) or data)
    names = make_names("a", 5000)
    send_names(client, "stream", names)
    assert read_delivery(cluster).counts == Counter(names)


@pytest.mark.parametrize("service", [Service.TAP, Service.MAP])
def test_tap_outlasts_a_silence_that_recurs_on_every_link(cluster, service):
    is_link_new = False

    def delay_first_frame(data):
        nonlocal is_link_new
        is_delayed, is_link_new = is_link_new, data.startswith(b"EGPP")
        time.sleep(3.5 if is_delayed else 0)
        return data

    client = eagerpipe.Cluster(cluster.directory, timeout_s=30)
    client._seeds = client._seeds[:1]
    add_proxy(client, service, forward_response=delay_first_frame)
    run_in_thread(lambda: send_names(client, "stream", ["query"])).result(TIMEOUT_S)
    assert read_delivery(cluster).counts == {"query": 1}


def test_handshake_may_take_longer_than_a_silence(cluster):
    client = eagerpipe.Cluster(cluster.directory)
    add_proxy(client, Service.MAP, forward_response=lambda data: time.sleep(3.5 * data.startswith(b"EGPP")) or data)
    assert client.fetch_map("tap").version > 0


def test_tap_leaves_a_replaced_primary_before_its_silence_timeout(cluster, monkeypatch):
    """On a distant link, that timeout and then the round trips for a map and a new link exceed P3's 10 s."""
    monkeypatch.setattr("eagerpipe.tap.SILENCE_TIMEOUT_S", 10 * TIMEOUT_S)
    tap = eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stream")
    cluster.send_signal(list_holders(cluster, "ingress", "stream")[0], signal.SIGSTOP)
    run_in_thread(lambda: tap.send_chunk(build_capture(["query"]), is_last=True)).result(TIMEOUT_S)
    assert read_delivery(cluster).counts == {"query": 1}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_tap_and_reader_find_the_elected_primaries_without_a_controller(cluster, signal_number):
    cluster.wait_until_healthy()
    client = eagerpipe.Cluster(cluster.directory)
    primaries = [list_holders(cluster, role, "stream")[0] for role in ("ingress", "sink")]
    with eagerpipe.Tap(client, "stream") as tap:
        tap.send_chunk(build_capture(["before"]))
        results = eagerpipe.read_results(client, "stream", follow=True)
        assert next(results).sequence == 0
        cluster.kill(*(node["name"] for node in cluster.get_nodes("controller")))
        for name in primaries:
            cluster.kill(name) if signal_number == signal.SIGKILL else cluster.send_signal(name, signal_number)
        tap.send_chunk(build_record("after"), is_last=True)
    assert next(results).sequence == 1
    results.close()
    assert read_delivery(cluster).counts == {"before": 1, "after": 1}


@pytest.mark.parametrize("has_leader", [True, False])
def test_unchanged_map_is_not_sent_again(cluster, monkeypatch, has_leader):
    cluster.wait_until_healthy()
    for node in [] if has_leader else cluster.get_nodes("controller"):
        cluster.kill(node["name"])
    client, fragment_counts = eagerpipe.Cluster(cluster.directory), Counter()
    wait_for_message = Link.wait_for_message

    def count_fragments(link, timeout_s):
        message = wait_for_message(link, timeout_s)
        fragment_counts[client.get_known_map().version] += message.type == MAP_FRAGMENT
        return message

    monkeypatch.setattr(Link, "wait_for_message", count_fragments)
    maps = [client.fetch_map("tap") for _ in range(5)]
    assert fragment_counts[maps[-1].version] == 0


def test_distant_client_gets_a_change_of_the_map(cluster, monkeypatch):
    """While its ping is overdue, a node acknowledges FollowMap and holds the update back."""
    send_message = Link.send_message

    def send_long_before_the_pong(link, *arguments):
        time.sleep(0.5)
        send_message(link, *arguments)
        time.sleep(0.2)

    cluster.wait_until_healthy()
    client = eagerpipe.Cluster(cluster.directory)
    old_version = client.fetch_map("tap").version
    cluster.run("consumer", "create", "archive")
    monkeypatch.setattr(Link, "send_message", send_long_before_the_pong)
    wait_until(lambda: client.fetch_map("tap").version > old_version, "the client has the new map")


def test_map_update_changes_the_known_map():
    def encode_delta(size, changes):
        return pack("II", size, len(changes)) + b"".join(pack("I", index) + value for index, value in changes.items())

    def encode_partitions(primaries):
        return encode_delta(3, {index: pack("IBIHHQB", 1, 0, 1, node, 0, 1, 0) for index, node in primaries.items()})

    def encode_update(base_version, ports, ingress_primaries, sink_primaries):
        nodes = {
            index: pack_string("") * 3 + pack("QBII", 1, 0, 1, 1) + pack_string("host") + pack("HI", port, 0)
            for index, port in ports.items()
        }
        content = pack("QQQ", 1, base_version, base_version + 1) + encode_delta(2, nodes)
        content += encode_partitions(ingress_primaries) + encode_partitions(sink_primaries)
        return pack("BI", 1, 0) + zlib.compress(content)

    snapshot = encode_update(0, {0: 10, 1: 11}, {0: 0, 1: 0, 2: 1}, {0: 1, 1: 1, 2: 0})
    old_map = _apply_update(ClusterMap(0, [], [], []), snapshot)
    new_map = _apply_update(old_map, encode_update(1, {1: 12}, {1: 1}, {1: 0}))
    for partitions, ports in [(new_map.ingress_partitions, (10, 12, 12)), (new_map.sink_partitions, (12, 10, 10))]:
        assert [partition.primary for partition in partitions] == [(("host", port),) for port in ports]


@pytest.mark.parametrize("failure_count", [6, 1000])
def test_partial_transfers_are_progress_but_not_without_end(cluster, failure_count):
    link_count = link_bytes = 0

    def cut_links(data):
        nonlocal link_count, link_bytes
        link_count, link_bytes = (link_count + 1, 0) if data.startswith(b"EGPP") else (link_count, link_bytes)
        link_bytes += len(data)
        if link_bytes > 50_000 and link_count <= failure_count:
            time.sleep(0.5)
            raise ConnectionResetError
        return data

    client = eagerpipe.Cluster(cluster.directory)
    add_proxy(client, Service.TAP, cut_links)
    with eagerpipe.Tap(client, "stream") as tap:
        client.timeout_s = 2
        with pytest.raises(eagerpipe.Error, match="no progress") if failure_count > 6 else nullcontext():
            tap.send_chunk(build_capture(make_names("query", 2000)))


def test_reader_times_out_on_a_result_that_never_arrives_whole(cluster):
    link_count = link_bytes = 0

    def cut_links(data):
        nonlocal link_count, link_bytes
        link_count, link_bytes = (link_count + 1, 0) if data.startswith(b"EGPP") else (link_count, link_bytes)
        link_bytes += len(data)
        if link_bytes > 200_000 and link_count <= 15:
            time.sleep(0.5)
            return bytes(len(data))
        return data

    client = eagerpipe.Cluster(cluster.directory)
    send_names(client, "stream", make_names("query", 5000))
    cluster.read_results(1)
    add_proxy(client, Service.CONSUMER, forward_response=cut_links)
    client.timeout_s = 2
    with pytest.raises(eagerpipe.Error, match="no progress"):
        list(eagerpipe.read_results(client, "stream"))


def test_open_tap_continues_without_its_seeds(cluster):
    client = eagerpipe.Cluster(cluster.directory, timeout_s=10)
    with eagerpipe.Tap(client, "stream") as tap, socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        client._seeds = [refusing_socket.getsockname()]
        tap.disconnect()
        tap.send_chunk(build_capture(["a"]), is_last=True)
    assert read_delivery(cluster).counts == Counter("a")


def test_idle_follower_leaves_an_isolated_primary(cluster):
    timeout_s = 5
    results = eagerpipe.read_results(eagerpipe.Cluster(cluster.directory, timeout_s), "stream", follow=True)
    names = []
    threading.Thread(target=lambda: names.append(next(results).stream_name), daemon=True).start()
    time.sleep(timeout_s + 1)
    isolate_node(cluster, list_holders(cluster, "sink", "stream")[0])
    send_names(eagerpipe.Cluster(cluster.directory), "stream", ["a"])
    assert wait_until(lambda: names, "the follower has a result", 30) == ["stream"]
    results.close()


def test_reader_needs_neither_low_descriptors_nor_fast_handshakes(cluster, monkeypatch):
    client = eagerpipe.Cluster(cluster.directory, timeout_s=20)
    send_names(client, "stream", ["a"])
    cluster.read_results(1)
    connect, all_connecting = client.connect, threading.Barrier(len(cluster.get_nodes("sink")))

    def connect_together(addresses, service, credential_kind):
        if service == Service.CONSUMER:
            all_connecting.wait(20)
            monkeypatch.setattr(client, "connect", connect)
        return connect(addresses, service, credential_kind)

    monkeypatch.setattr(client, "connect", connect_together)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        for _ in range(1100):
            stack.enter_context(open(os.devnull))
        assert [result.is_last for result in eagerpipe.read_results(client)] == [False, True]


def test_reader_yields_served_partitions_and_then_reports_the_others(start_cluster):
    cluster = start_cluster(EMULATED_CLUSTER.replace("[nodes.sink]\ncount = 3", "[nodes.sink]\ncount = 5"))
    client = eagerpipe.Cluster(cluster.directory)
    stream_names = make_names("stream", 12)
    for name in stream_names:
        send_names(client, name, [name])
    cluster.read_results(len(stream_names))
    holders = {name: set(list_holders(cluster, "sink", name, ("holders", "standbys"))) for name in stream_names}
    failed_names = set(list_holders(cluster, "sink", stream_names[0]))
    cluster.kill(*failed_names, lose_disk=True)
    with pytest.raises(eagerpipe.Error, match="no progress for 2 s"):
        list(eagerpipe.read_results(eagerpipe.Cluster(cluster.directory, timeout_s=2)))

    cluster.up()
    read_names, notices = set(), []
    with pytest.raises(eagerpipe.Error, match="sink partitions is lost"):
        for result in eagerpipe.read_results(client, on_missing=notices.append):
            read_names.add(result.stream_name)
    spared_names = {name for name in stream_names if not failed_names <= holders[name]}
    assert spared_names and spared_names <= read_names and stream_names[0] not in read_names
    assert {notice.cause for notice in notices} == {"lost"}


def test_cursors_of_another_cluster_are_refused(cluster, start_cluster):
    client, cursors = eagerpipe.Cluster(cluster.directory), {}
    send_names(client, "stream", ["a"])
    cluster.read_results(1)
    assert list(eagerpipe.read_results(client, cursors=cursors))
    # A cluster's first index has the resolution of a second.
    time.sleep(1)
    new_cluster = start_cluster(SMALL_CLUSTER)
    for name in "abc":
        send_names(eagerpipe.Cluster(new_cluster.directory), "stream", [name])
    new_cluster.read_results(3)
    with pytest.raises(eagerpipe.Error, match="from another cluster"):
        list(eagerpipe.read_results(eagerpipe.Cluster(new_cluster.directory), cursors=cursors))


def test_concurrent_taps_share_their_map_requests(cluster, monkeypatch):
    """Each request takes a whole map, which on a slow link crowds out the taps' data and handshakes."""
    request_count = 0
    send_message = Link.send_message

    def send_slowly(link, *arguments):
        nonlocal request_count
        request_count += 1
        time.sleep(1)
        send_message(link, *arguments)

    monkeypatch.setattr(Link, "send_message", send_slowly)
    client = eagerpipe.Cluster(cluster.directory)
    with ThreadPoolExecutor(20) as executor:
        list(executor.map(lambda index: eagerpipe.Tap(client, f"name{index}").disconnect(), range(20)))
    assert request_count < 10


def test_used_cluster_can_be_pickled(cluster):
    client = eagerpipe.Cluster(cluster.directory)
    send_names(client, "stream", ["first"])
    send_names(pickle.loads(pickle.dumps(client)), "stream", ["second"])
    assert read_delivery(cluster).counts == {"first": 1, "second": 1}


def test_tap_bounds_its_unacknowledged_bytes(cluster, monkeypatch):
    """A new link's burst overflows a slow uplink's queue, and ingress then times out during the retransmission."""
    frame_sizes = []
    send_frame = Link._send_frame

    def record_frame(link, kind, body=b"", flags=0):
        frame_sizes.append(len(body))
        send_frame(link, kind, body, flags)

    monkeypatch.setattr(Link, "_send_frame", record_frame)
    send_names(eagerpipe.Cluster(cluster.directory), "stream", make_names("query", 5000))
    # No acknowledgment has shown the link's rate before the first large frame.
    assert next(size for size in frame_sizes if size > 1000) <= 32 << 10


@pytest.mark.parametrize("bytes_per_s", [25_000, 2_500_000])
@pytest.mark.parametrize("later_round_trip_s", [0.02, 0.6, 0.8, 2])
def test_send_window_fills_a_link_whose_round_trip_rises(bytes_per_s, later_round_trip_s):
    """In virtual time. The round trip changes after 10 s, and the second minute is measured."""
    window, acknowledgment_times, time_s, idle_time_s = SendWindow(), deque(), 0, 0
    sent_bytes = max_queue_delay_s = 0
    while time_s < 120:
        while not window.is_full():
            size = min(window.get_frame_bytes(), 128 << 10)
            window.record_frame(size, time_s)
            idle_time_s = max(idle_time_s, time_s) + size / bytes_per_s
            acknowledgment_times.append(idle_time_s + (later_round_trip_s if time_s > 10 else 0.02))
            sent_bytes += size * (time_s > 60)
            max_queue_delay_s = max(max_queue_delay_s, idle_time_s - time_s)
        time_s = acknowledgment_times.popleft()
        window.acknowledge_frames(1, time_s)
    assert sent_bytes > 60 * bytes_per_s / 2
    assert max_queue_delay_s < later_round_trip_s + 2


@pytest.mark.parametrize(
    ("tap_count", "bytes_per_s"),
    [
        (5, 125_000),
        (20, 125_000),
        (200, 2_500_000),
        pytest.param(20, 32_000, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a queue of 4 s")),
    ],
)
@pytest.mark.parametrize("round_trip_s", [0.02, 0.6])
def test_send_windows_that_share_a_slow_link_keep_its_queue_short(tap_count, bytes_per_s, round_trip_s):
    """In virtual time."""
    acknowledgments = deque((0, SendWindow()) for _ in range(tap_count))
    time_s = idle_time_s = max_queue_delay_s = 0
    while time_s < 180:
        time_s, window = acknowledgments.popleft()
        window.acknowledge_frames(1, time_s)
        while not window.is_full():
            size = window.get_frame_bytes()
            window.record_frame(size, time_s)
            idle_time_s = max(idle_time_s, time_s) + size / bytes_per_s
            acknowledgments.append((idle_time_s + round_trip_s, window))
            max_queue_delay_s = max(max_queue_delay_s, idle_time_s - time_s)
    assert max_queue_delay_s < SILENCE_TIMEOUT_S


def test_only_send_file_declares_stored_input(cluster, monkeypatch):
    """Without the flag, it would wait for days while tombstones fill their share of the log."""
    flags = []
    send_item = Link.send_item

    def record_flag(link, message_type, body):
        flags.extend(body[-1:] if message_type == 1 else b"")
        send_item(link, message_type, body)

    monkeypatch.setattr(Link, "send_item", record_flag)
    client = eagerpipe.Cluster(cluster.directory)
    eagerpipe.Tap(client, "live").disconnect()
    assert set(flags) == {0}
    send_names(client, "file", ["query"])
    assert flags[-1] == 1
