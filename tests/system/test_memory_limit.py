"""The transfer buffer limit, the credit that enforces it, and the release of memory, observed on real processes."""

import subprocess
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, get_sanitizer_flags, parse_lines, wait_until
from stream_results import SMALL_CLUSTER, generate_capture

LIMIT_BYTES = 16 << 20
CHUNK_BYTES = 64 << 20
IDLE_BYTES = 256 << 10
"""An idle node keeps the buffer into which it last wrote."""
CONFIG = f"""
[cluster]
partition_count = 64
[nodes]
count = 1
transfer_buffer_limit_bytes = {LIMIT_BYTES}
[nodes.ingress]
count = 2
[nodes.sink]
count = 2
[pipeline]
stages = [
  {{ role = "expander", type = "synthetic", settings = {{ output_ratio = 4 }} }},
  {{ role = "slow", type = "synthetic", settings = {{ ns_per_byte = 4, uses_cpu = false, result_bytes = 20000000 }} }},
]
"""
SURGE_LIMIT_BYTES = 256 << 20
SURGE_CONFIG = f"""{SMALL_CLUSTER}
[transport]
transfer_mode = "store_and_forward"  # Each stage buffers a whole chunk, whatever the timing.
[nodes.preallocated]
transfer_buffer_limit_bytes = {SURGE_LIMIT_BYTES}
node.preallocate_memory = true
[nodes.default]
transfer_buffer_limit_bytes = {SURGE_LIMIT_BYTES}
[pipeline]
stages = [
  {{ role = "preallocated", type = "synthetic" }},
  {{ role = "default", type = "synthetic", settings = {{ result_bytes = 100 }} }},
]
"""


def read_memory_bytes(pid: int, status_field: str) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split(f"{status_field}:")[1].split()[0])


def read_heap_gauge(cluster: Cluster, name: str) -> float:
    return float(cluster.request(name, "/metrics").split("\neagerpipe_heap_allocated_bytes ")[1].split()[0])


def is_at_rest(cluster: Cluster, names: list[str]) -> bool:
    """Whether the buffers are free, and the nodes hold exactly the credit that they have granted each other."""
    statuses = [cluster.request(name, "/status") for name in names]
    transports = [shard["transport"] for status in statuses for shard in status["shards"]]
    granted_bytes = sum(transport["granted_credit_bytes"] for transport in transports)
    held_bytes = sum(transport["held_credit_bytes"] for transport in transports)
    return granted_bytes == held_bytes > 0 and all(status["buffers"]["used_bytes"] <= IDLE_BYTES for status in statuses)


def test_chunk_of_four_times_the_limit_expands_fourfold_while_the_consumer_is_paused(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    nodes = [node for node in cluster.get_nodes() if node["role"] not in ("controller", "etcd")]
    names = [node["name"] for node in nodes]
    capture = generate_capture(tmp_path / "large.pcap", CHUNK_BYTES + 1_000_000, rate_mbit_s=4000)
    # It stops reading results when its pipe is full.
    consumer = cluster.start("results", "--wait-streams", 1, stdout=subprocess.PIPE, text=True)

    cluster.run("send", "--chunk-bytes", CHUNK_BYTES, capture)
    results = cluster.read_results(1)
    assert len(results) == 2
    assert consumer.poll() is None
    assert parse_lines(consumer.communicate(timeout=TIMEOUT_S)[0]) == results

    for node in nodes:
        assert cluster.request(node["name"], "/status")["buffers"]["peak_bytes"] <= LIMIT_BYTES, node["name"]
        assert read_memory_bytes(node["pid"], "VmHWM") < CHUNK_BYTES or get_sanitizer_flags(), node["name"]
    wait_until(lambda: is_at_rest(cluster, names), "all buffers are free and all credit is accounted for")


def test_only_a_node_with_preallocate_memory_keeps_its_memory_after_a_surge(start_cluster, tmp_path):
    cluster = start_cluster(SURGE_CONFIG)
    preallocated_pid, default_pid = (cluster.get_node(name)["pid"] for name in ("preallocated-0", "default-0"))
    if "libjemalloc" not in Path(f"/proc/{default_pid}/maps").read_text():
        pytest.skip("only the release build has jemalloc")
    initial_resident_bytes = read_memory_bytes(default_pid, "VmRSS")
    assert initial_resident_bytes < SURGE_LIMIT_BYTES < read_memory_bytes(preallocated_pid, "VmRSS")

    capture = generate_capture(tmp_path / "large.pcap", CHUNK_BYTES, rate_mbit_s=4000)
    cluster.run("send", "--chunk-bytes", CHUNK_BYTES, capture)
    cluster.read_results(1)

    max_idle_resident_bytes = initial_resident_bytes + CHUNK_BYTES // 4
    assert read_memory_bytes(default_pid, "VmHWM") > max_idle_resident_bytes
    wait_until(lambda: read_memory_bytes(default_pid, "VmRSS") < max_idle_resident_bytes, "default-0 has shrunk")
    assert read_memory_bytes(preallocated_pid, "VmRSS") > SURGE_LIMIT_BYTES
    assert read_heap_gauge(cluster, "default-0") < CHUNK_BYTES // 2 < read_heap_gauge(cluster, "preallocated-0")
