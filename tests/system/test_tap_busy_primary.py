"""An ingress primary that is cut off from the other nodes can reply busy after its replacement."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import eagerpipe
import pytest
from conftest import TIMEOUT_S, wait_until
from eagerpipe.cluster import run_in_thread
from eagerpipe.encoding import pack
from eagerpipe.transport import Message
from numbered_packets import build_capture, build_records, make_names, wait_for_query
from test_health import read_metric
from test_python_client_faults import EMULATED_CLUSTER, isolate_node, list_holders
from test_tap_library import start_client
from test_tap_recovery import start_tap, write_input

BUSY = 5


def start_sender(cluster, tmp_path, client):
    """Returns a function that sends a chunk to the stream "name", without waiting for its acceptance."""
    if client == "python":
        tap = eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "name")
        return lambda data: run_in_thread(lambda: tap.send_chunk(data))
    if client == "send":
        # A chunk of quiet time would let the primary compare its position before the fault.
        process = start_tap(cluster, "--stream", "name", "--chunk-bytes", 2000, flush_interval_ms=600_000)
        return lambda data: write_input(process, data)
    process = start_client(cluster, "chunks", tmp_path, [])

    def send_chunk(data):
        (tmp_path / "chunk").write_bytes(data)
        write_input(process, bytes(tmp_path / "chunk") + b"\n")

    return send_chunk


def get_stream(cluster):
    return json.loads(cluster.run("stream", "list", "--format", "json").stdout)[0]


@pytest.mark.parametrize("client", ["python", "send", "library"])
def test_tap_leaves_a_replaced_primary_that_replies_busy(start_cluster, tmp_path, client):
    """After the restart, the primary replies busy until it has reached a sink."""
    cluster = start_cluster(EMULATED_CLUSTER)
    send_chunk = start_sender(cluster, tmp_path, client)
    send_chunk(build_capture(make_names("first", 100)))
    wait_until(lambda: cluster.run("results").stdout and get_stream(cluster)["checkpoint_count"], "a checkpoint exists")
    cluster.down()
    cluster.up()
    cluster.wait_until_healthy()
    wait_until(lambda: "no tap is connected" not in cluster.run("stream", "describe", "name").stdout, "a tap is there")
    primary = list_holders(cluster, "ingress", "name")[0]
    # No tap may get the next map before its first busy reply.
    for node in cluster.get_nodes("controller"):
        cluster.send_signal(node["name"], signal.SIGSTOP)
    isolate_node(cluster, primary)
    send_chunk(build_records(make_names("second", 100)))
    wait_until(lambda: read_metric(cluster, primary, "ingress_busy_reply_total"), "the primary has replied busy")
    for node in cluster.get_nodes("controller"):
        cluster.send_signal(node["name"], signal.SIGCONT)
    wait_for_query(cluster, "second-0")


def test_busy_python_taps_share_one_map_request_in_two_seconds(start_cluster, monkeypatch):
    client = eagerpipe.Cluster(start_cluster(EMULATED_CLUSTER).directory)
    taps = [eagerpipe.Tap(client, f"name{index}") for index in range(20)]
    request_times, start_time = [], time.monotonic()
    request_map, wait_for_reply = client._request_map, eagerpipe.tap._wait_for_reply

    def reply_busy(link, expected_type):
        if len(request_times) >= 3:
            raise KeyboardInterrupt
        assert time.monotonic() < start_time + TIMEOUT_S, f"{len(request_times)} map requests"
        link.exchange_frames()
        link.inbox.append(Message(BUSY, pack("QI", 0, 50)))
        return wait_for_reply(link, expected_type)

    def send_until_interrupted(tap):
        with pytest.raises(KeyboardInterrupt):
            tap.send_chunk(b"")

    monkeypatch.setattr(
        client, "_request_map", lambda kind: request_times.append(time.monotonic()) or request_map(kind)
    )
    monkeypatch.setattr("eagerpipe.tap._wait_for_reply", reply_busy)
    for tap in taps:
        tap._link.send_item = lambda *_arguments: None
    with ThreadPoolExecutor(len(taps)) as executor:
        list(executor.map(send_until_interrupted, taps))
    assert all(time_s - start_time > 2 * count for count, time_s in enumerate(request_times, 1))
