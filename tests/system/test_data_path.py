"""Eager push, striping and replication before acknowledgment, observed on real processes."""

import signal
import subprocess
import time

import pytest
from conftest import parse_lines, wait_until
from stream_results import SMALL_CLUSTER, analyze, generate_capture, get_chunks, remove_positions, split_records

SLOW_PRODUCER = """
[[pipeline.stages]]
role = "producer"
type = "synthetic"
settings = { ns_per_byte = 500, uses_cpu = false }
[[pipeline.stages]]
role = "receiver"
type = "synthetic"
settings = { result_bytes = 256 }
"""


@pytest.mark.parametrize(("mode", "is_eager"), [("eager", True), ("store_and_forward", False)])
def test_receiver_computes_on_a_chunk_before_its_producer_finishes(start_cluster, capture, mode, is_eager):
    cluster = start_cluster(SMALL_CLUSTER + SLOW_PRODUCER, "--set", f"transport.transfer_mode={mode}")
    nodes = ("producer-0", "receiver-0")
    for name in nodes:
        cluster.request(name, "/shards/trace", {"max_interval_count": 10_000})

    cluster.run("send", capture)
    assert len(cluster.read_results(1)) == 1

    producer_turns, receiver_turns = (cluster.request(name, "/shards/trace", {})[0] for name in nodes)
    assert (receiver_turns[0]["end_ns"] < producer_turns[-1]["start_ns"]) == is_eager


def test_one_stream_uses_all_four_ports(start_cluster, tmp_path):
    # On unlimited loopback the ports' measured rates, and so their shares, depend on scheduling.
    cluster = start_cluster(SMALL_CLUSTER + "[nodes.reassembly]\nport_rates_mbit_s = [50, 50, 50, 50]\n")
    capture = generate_capture(tmp_path / "large.pcap", 40_000_000, rate_mbit_s=500)

    cluster.run("send", capture)
    cluster.read_results(1)

    received_bytes = [port["received_bytes"] for port in cluster.request("reassembly-0", "/status")["ports"]]
    assert len(received_bytes) == 4
    assert min(received_bytes) > capture.stat().st_size / 16


def test_nothing_is_acknowledged_or_published_while_the_backup_is_paused(start_cluster, capture):
    # With two ingress nodes, the controller cannot replace the backup.
    cluster = start_cluster(SMALL_CLUSTER.replace("[nodes.ingress]\ncount = 3", "[nodes.ingress]\ncount = 2"))
    header, records = split_records(capture.read_bytes())
    tap = cluster.start("send", "--stream", capture.name, "--flush-interval-ms", 50, "-", stdin=subprocess.PIPE)
    tap.stdin.write(header + records[0])
    tap.stdin.flush()

    def count_published_packets():
        return sum(chunk["packet_count"] for chunk in get_chunks(parse_lines(cluster.run("results").stdout)))

    wait_until(count_published_packets, "the first packet has a result")
    primary, backup = sorted(
        ("ingress-0", "ingress-1"), key=lambda name: not cluster.request(name, "/shards/streams", {})[0]
    )
    cluster.send_signal(backup, signal.SIGSTOP)
    try:
        tap.stdin.write(b"".join(records[1:]))
        tap.stdin.close()
        time.sleep(4)
        assert tap.poll() is None
        assert count_published_packets() == 1
        [[stream]] = cluster.request(primary, "/shards/streams", {})
        assert stream["accepted_bytes"] == len(header + records[0])
    finally:
        cluster.send_signal(backup, signal.SIGCONT)

    assert tap.wait(60) == 0
    assert remove_positions(cluster.read_results(1)) == remove_positions(analyze(capture))
