"""Quotas and deletion of tenants, on real processes."""

import json
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from capture_records import list_records
from conftest import PROGRAM, Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from numbered_packets import PCAP_HEADER, build_capture, build_records, make_names
from packet_queries import create_config, fetch_records, query_packets
from stream_results import SMALL_CLUSTER, analyze, generate_capture

# The queries of the deleted tenant have it in their names, so it is in its packets, its stage state and its results.
MARKER = "zq7marker"


def list_tenants(cluster: Cluster) -> dict[str, dict[str, Any]]:
    return {tenant["name"]: tenant for tenant in json.loads(cluster.run("tenant", "list", "--format", "json").stdout)}


def start_live_tap(cluster: Cluster, client_file: Path, name: str, data: bytes) -> subprocess.Popen[bytes]:
    command = [PROGRAM, "send", "--cluster", client_file, "--stream", name, "--flush-interval-ms", "20", "-"]
    tap = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    cluster.background_processes.append(tap)
    assert tap.stdin is not None
    tap.stdin.write(data)
    return tap


def find_marker(directory: Path) -> list[Path]:
    def has_marker(path: Path) -> bool:
        try:
            return MARKER.encode() in path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return False

    return [path for path in directory.rglob("*") if has_marker(path)]


def test_quotas_are_set_listed_and_enforced(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    client_file = cluster.issue_credential("tap", "acme")
    cluster.run("tenant", "set", "acme", "--rate-mbit-s", 8, "--packet-retention-s", 3600)
    cluster.run("tenant", "set", "acme", "--max-streams", 2)
    quota = list_tenants(cluster)["acme"]
    assert (quota["rate_mbit_s"], quota["max_streams"], quota["packet_retention_s"]) == (8, 2, 3600)
    assert cluster.run("tenant", "set", "a.b", check=False).returncode == ExitCode.BAD_INPUT
    for option in ("--rate-mbit-s", "--max-streams", "--packet-retention-s"):
        assert cluster.run("tenant", "set", "acme", option, -1, check=False).returncode == ExitCode.USAGE
    consumer_file = cluster.issue_credential("consumer", "acme")
    refusal = run_eagerpipe("tenant", "set", "--cluster", consumer_file, "acme", "--rate-mbit-s", 0, check=False)
    assert refusal.returncode == ExitCode.ACCESS_DENIED

    captures = [generate_capture(tmp_path / f"{index}.pcap", 1_500_000, seed=index) for index in range(4)]
    start_time = time.monotonic()
    result = run_eagerpipe("send", "--cluster", client_file, "--chunk-bytes", 100_000, *captures)
    assert time.monotonic() - start_time > 3, "6 MB at 1 MB/s, less a burst"
    assert "tenant_quota" in result.stderr
    events = cluster.read_results(len(captures), "--tenant", "acme")
    assert len(events) == sum(len(analyze(capture, "--chunk-bytes", 100_000)) for capture in captures)
    metrics = "".join(cluster.request(node["name"], "/metrics") for node in cluster.get_nodes("ingress"))
    assert 'eagerpipe_tenant_quota_reply_total{tenant="acme"}' in metrics


def test_deletion_erases_every_disk_and_keeps_other_tenants(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(create_config().replace("[nodes.sink]\n        count = 2", "[nodes.sink]\ncount = 3"))
    client_file = cluster.issue_credential("tap", "acme")
    cluster.run("consumer", "create", "customer", "--tenant", "acme")
    cluster.run("consumer", "create", "operator", "--all-tenants")
    deleted_capture = tmp_path / "deleted.pcap"
    deleted_capture.write_bytes(build_capture(make_names(MARKER, 20_000)))
    kept_captures = [generate_capture(tmp_path / f"kept-{index}.pcap", 4_000_000, seed=index) for index in range(4)]
    # The logs wrap several times, so the marker is in archived, recycled and live segments.
    for index, capture in enumerate(kept_captures[:3]):
        sender = cluster.start("send", "--chunk-bytes", 50_000, capture)
        run_eagerpipe("send", "--cluster", client_file, "--stream", index, "--chunk-bytes", 50_000, deleted_capture)
        assert sender.wait() == 0
    tap = start_live_tap(cluster, client_file, "live", PCAP_HEADER + build_records(make_names(MARKER, 100)))
    wait_until(lambda: cluster.run("results", "--tenant", "acme", "--stream", "live").stdout, "the tap has a result")
    nodes = cluster.get_nodes("ingress") + cluster.get_nodes("sink")
    assert all(find_marker(Path(node["data_directory"])) for node in nodes)
    assert any(path.parent.name == "archive" for path in find_marker(cluster.directory))
    cluster.kill("ingress-2", "sink-2")
    sender = cluster.start("send", "--rate-mbit-s", 16, "--chunk-bytes", 50_000, kept_captures[3])

    assert cluster.run("tenant", "delete", "amce", check=False).returncode == ExitCode.BAD_INPUT
    assert "except on ingress-2, sink-2" in cluster.run("tenant", "delete", "acme").stderr
    assert list_tenants(cluster)["acme"]["pending_nodes"] == ["ingress-2", "sink-2"]
    stopped_directories = [Path(cluster.get_node(name)["data_directory"]) for name in ("ingress-2", "sink-2")]
    assert all(any(map(path.is_relative_to, stopped_directories)) for path in find_marker(cluster.directory))

    cluster.up()
    wait_until(lambda: list_tenants(cluster)["acme"]["state"] == "deleted", "the returned nodes have erased it")
    assert find_marker(cluster.directory) == []
    tap.send_signal(signal.SIGKILL)
    assert "customer" not in cluster.run("consumer", "list").stdout
    assert "acme" not in cluster.run("stream", "list").stdout
    assert query_packets(cluster, "--tenant", "acme").records == []
    for old_or_new_file in (client_file, cluster.issue_credential("tap", "acme")):
        refusal = run_eagerpipe("send", "--cluster", old_or_new_file, deleted_capture, check=False)
        assert refusal.returncode == ExitCode.ACCESS_DENIED and "tenant acme is deleted" in refusal.stderr
    assert cluster.run("tenant", "set", "acme", check=False).returncode == ExitCode.BAD_INPUT

    assert sender.wait() == 0
    cluster.down()
    cluster.up()
    result = cluster.run("results", "--all-tenants", "--wait-streams", len(kept_captures))
    assert result.stderr == ""
    events = parse_lines(result.stdout)
    assert {event["tenant"] for event in events} == {"default"}
    for capture in kept_captures:
        expected_events = analyze(capture, "--chunk-bytes", 50_000)
        assert [event for event in events if event["stream_name"] == capture.name] == expected_events
        assert fetch_records(cluster, "--stream", capture.name) == list_records(capture.read_bytes())
    assert (cluster.directory / "logs/ingress-0.log").read_text().count("has erased") == 1, "a restart erased again"
