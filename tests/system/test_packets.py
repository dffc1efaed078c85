"""`eagerpipe packets` returns the original records, and names what it lacks."""

import hashlib
import os
import pty
import re
import struct
import subprocess
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import eagerpipe
import pytest
from capture_records import list_records, read_records
from conftest import Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from node_processes import start_node
from numbered_packets import PCAP_HEADER, PCAPNG_HEADER, build_record
from packet_queries import (
    check_flow_records,
    create_config,
    fetch_records,
    make_alert,
    query_packets,
    select_events,
)

StartCluster = Callable[..., Cluster]
ALERTING_PIPELINE = """
[[pipeline.stages]]
type = "reassembly"
[[pipeline.stages]]
type = "decode"
[[pipeline.stages]]
type = "feature_extraction"
[[pipeline.stages]]
type = "classification"
settings.rules = '''
alert = [
  { signature_id = 1, signature = "Any server name", event = "tls", when.sni.contains = "" },
  { signature_id = 2, signature = "Any web flow", when.app_proto = "http" },
]'''
"""


@pytest.fixture
def large_capture(tmp_path: Path) -> Path:
    """It exceeds the log, and spans 800 s."""
    path = tmp_path / "large.pcap"
    run_eagerpipe("generate", "--bytes", 30_000_000, "--rate-mbit-s", 0.3, path)
    return path


def format_time(time_ns: int) -> str:
    return datetime.fromtimestamp(time_ns // 10**9, UTC).isoformat()


def get_archive_statuses(cluster: Cluster) -> list[dict]:
    return [cluster.request(node["name"], "/status")["archive"] for node in cluster.get_nodes("ingress")]


@pytest.mark.parametrize("lane_count", [1, 3])
def test_events_select_their_whole_flows(start_cluster: StartCluster, large_capture: Path, lane_count: int) -> None:
    cluster = start_cluster(create_config() + ALERTING_PIPELINE)
    cluster.run("send", "--chunk-bytes", 100_000, "--lanes", lane_count, large_capture)
    events = cluster.read_results(1)
    original = read_records(large_capture.read_bytes())
    assert fetch_records(cluster) == list(original.values())
    flows = {flow["flow_id"]: flow for flow in select_events(events, "flow")}
    assert sum(status["segment_count"] for status in get_archive_statuses(cluster)) > 100

    alerts = select_events(events, "alert")
    longest = max(flows.values(), key=lambda flow: flow["flow"]["last_offset"] - flow["flow"]["first_offset"])
    for event in [
        *alerts[:5],
        *select_events(events, "http")[-3:],
        select_events(events, "dns")[0],
        make_alert(longest),
    ]:
        flow = flows[event["flow_id"]]
        records = fetch_records(cluster, events=[event])
        check_flow_records(flow, records, original)
        assert fetch_records(cluster, events=[flow]) == records
    assert fetch_records(cluster, events=map(make_alert, flows.values())) == fetch_records(cluster, events=events)

    answer = query_packets(cluster, events=alerts)
    assert alerts and answer.records == fetch_records(cluster, events=[flows[alert["flow_id"]] for alert in alerts])
    output = {"sha256": hashlib.sha256(answer.capture).hexdigest(), "bytes": len(answer.capture)}
    assert answer.manifest["output"] == output | {"path": "-", "packet_count": len(answer.records)}
    assert answer.manifest["is_complete"] and answer.manifest["missing"] == []
    assert answer.manifest["credential_id"] == cluster.get_client_config()["credentials"]["admin"].split(".")[3]
    assert {flow["flow_id"] for flow in answer.manifest["flows"]} == {alert["flow_id"] for alert in alerts}

    unknown = query_packets(cluster, events=[alerts[0] | {"src_port": 1}])
    assert (unknown.exit_code, unknown.records) == (ExitCode.UNAVAILABLE, [])


def test_times_hosts_and_expression_select_packets(start_cluster: StartCluster, large_capture: Path) -> None:
    cluster = start_cluster(create_config())
    cluster.run("send", "--stream", "hq", "--chunk-bytes", 100_000, large_capture)
    original = list_records(large_capture.read_bytes())
    assert fetch_records(cluster, "--stream", "hq") == original

    since_ns, until_ns = (original[len(original) * third // 3].time_ns // 10**9 * 10**9 for third in (1, 2))
    times = ("--since", format_time(since_ns), "--until", format_time(until_ns))
    window = [record for record in original if since_ns <= record.time_ns < until_ns]
    assert fetch_records(cluster, *times) == window

    ipv4 = [record for record in window if record.data[12:15] == b"\x08\x00\x45"]
    prefix = ipv4[0].data[26:29]
    expected = [
        record
        for record in ipv4
        if prefix in (record.data[26:29], record.data[30:33]) and 443 in struct.unpack_from(">HH", record.data, 34)
    ]
    network = ".".join(map(str, prefix)) + ".0/24"
    assert expected and fetch_records(cluster, *times, "--host", network, "--filter", "port 443") == expected

    now_s = int(time.time())
    records = [build_record(f"age-{age_s}", now_s - age_s, is_pcapng=True) for age_s in (90_000, 10_000, 60)]
    cluster.run("send", "--stream", "recent", "-", input=PCAPNG_HEADER + b"".join(records), text=False)
    assert len(fetch_records(cluster, "--since", "2h")) == 1
    recent = query_packets(cluster, "--stream", "recent", "--since", "1d").capture
    queries = select_events(parse_lines(run_eagerpipe("analyze", "-", input=recent, text=False).stdout.decode()), "dns")
    assert [query["dns"]["rrname"] for query in queries] == ["age-10000", "age-60"]

    controller, terminal = pty.openpty()
    cluster.run("packets", "--output", os.devnull, capture_output=False, stderr=terminal)
    assert b"packets written" in os.read(controller, 4096)
    refused = cluster.run("packets", capture_output=False, stdout=terminal, stderr=subprocess.DEVNULL, check=False)
    assert refused.returncode == ExitCode.USAGE
    os.close(controller)
    os.close(terminal)


def test_bad_input_is_refused_before_the_output_is_replaced(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(create_config(limit_bytes=0))
    output = tmp_path / "evidence.pcapng"
    output.write_text("earlier")
    for arguments, events, exit_code, message in (
        (["--host", "10.1.0.0/33"], "", ExitCode.USAGE, "10.1.0.0/33"),
        (["--filter", "port and"], "", ExitCode.USAGE, "syntax error"),
        (["--since", "yesterday"], "", ExitCode.USAGE, "yesterday"),
        (["--manifest", output], "", ExitCode.USAGE, "different files"),
        (["--events", "-"], '{"event_type":"chunk"}\n{"event_type":', ExitCode.BAD_INPUT, "event 2 of stdin"),
        (["--events", "-"], '{"event_type":"alert","flow_id":1}', ExitCode.BAD_INPUT, "no field tenant"),
        ([], "", ExitCode.UNAVAILABLE, "packets.limit_bytes is 0"),
    ):
        result = cluster.run("packets", "--output", output, *arguments, input=events, check=False)
        assert (result.returncode, output.read_text()) == (exit_code, "earlier") and message in result.stderr


def test_credential_reads_only_its_tenant(start_cluster: StartCluster, capture: Path, tmp_path: Path) -> None:
    cluster = start_cluster(create_config())

    tap, consumer, analyst = (cluster.issue_credential(kind, "acme") for kind in ("tap", "consumer", "analyst"))
    run_eagerpipe("send", "--cluster", tap, "--stream", "hq", capture)
    cluster.run("send", "--stream", "hq", "-", input=PCAP_HEADER + build_record("other"), text=False)
    events = parse_lines(run_eagerpipe("results", "--cluster", analyst, "--wait-streams", 1).stdout)
    assert {event["tenant"] for event in events} == {"acme"}
    results = eagerpipe.read_results(eagerpipe.Cluster(analyst), "hq")
    assert [event for result in results for event in result.parse_events()] == events
    answer = query_packets(cluster, client_file=analyst)
    assert answer.records == list_records(capture.read_bytes())
    assert len(fetch_records(cluster, "--all-tenants")) == len(answer.records) + 1

    log = "".join(path.read_text() for path in cluster.directory.glob("logs/ingress-*"))
    pattern = rf'packet read: credential={answer.manifest["credential_id"]} tenant="acme" stream="hq" .* bytes=(\d+)'
    assert sum(map(int, re.findall(pattern, log))) == capture.stat().st_size

    other_flows = select_events(cluster.read_results(1), "flow")
    for denied in (
        query_packets(cluster, client_file=tap),
        query_packets(cluster, client_file=consumer),
        query_packets(cluster, "--tenant", "default", client_file=analyst),
        query_packets(cluster, "--all-tenants", client_file=analyst),
        query_packets(cluster, events=other_flows, client_file=analyst),
    ):
        assert (denied.exit_code, denied.capture) == (ExitCode.ACCESS_DENIED, b""), denied.messages
    assert run_eagerpipe("send", "--cluster", analyst, capture, check=False).returncode == ExitCode.ACCESS_DENIED
    cluster.run("credential", "revoke", answer.manifest["credential_id"])
    wait_until(lambda: query_packets(cluster, client_file=analyst).exit_code == ExitCode.ACCESS_DENIED, "it is revoked")


def test_full_archive_expires_its_oldest_packets(start_cluster: StartCluster, large_capture: Path) -> None:
    cluster = start_cluster(create_config(limit_bytes=4_000_000))
    cluster.run("send", "--chunk-bytes", 100_000, large_capture)
    flows = select_events(cluster.read_results(1), "flow")
    original = read_records(large_capture.read_bytes())

    answer = query_packets(cluster)
    # A node that had the stream only briefly keeps its chunks for longer, so there may be several ranges.
    ranges = [range(missing["first_offset"], missing["end_offset"]) for missing in answer.manifest["missing"]]
    assert {missing["reason"] for missing in answer.manifest["missing"]} == {"expired"}
    assert answer.exit_code == ExitCode.UNAVAILABLE and "expired" in answer.messages
    assert 10_000_000 < ranges[-1].stop < 27_000_000
    assert answer.records == [
        record for offset, record in original.items() if not any(offset in range_ for range_ in ranges)
    ]
    start_time_ns = next(record.time_ns for offset, record in original.items() if offset >= ranges[-1].stop)
    assert fetch_records(cluster, "--since", format_time(start_time_ns + 2 * 10**9))

    longest = max(ranges, key=len)
    first = next(
        flow for flow in flows if flow["flow"]["first_offset"] in longest and flow["flow"]["last_offset"] in longest
    )
    for event in (first, make_alert(first)):
        expired = query_packets(cluster, events=[event])
        assert (expired.exit_code, expired.records) == (ExitCode.UNAVAILABLE, [])
        assert {range_["reason"] for range_ in expired.manifest["missing"]} == {"expired"}
    last = max(flows, key=lambda flow: flow["flow"]["first_offset"])
    check_flow_records(last, fetch_records(cluster, events=[make_alert(last)]), original)

    for node, status in zip(cluster.get_nodes("ingress"), get_archive_statuses(cluster), strict=True):
        files = Path(node["data_directory"]).glob("log/0/archive/*")
        assert status["used_bytes"] <= 4_000_000 and sum(path.stat().st_size for path in files) < 4_300_000
    assert re.search(r"packets on ingress-0: the last \d+ s, .* of 4.0 MB", cluster.run("status").stdout)
    assert "\neagerpipe_archive_reach_seconds " in cluster.request("ingress-0", "/metrics")


def test_retention_expires_packets_of_an_idle_cluster(start_cluster: StartCluster, large_capture: Path) -> None:
    cluster = start_cluster(create_config(ingress="packets.retention_s = 2"))
    cluster.run("send", large_capture)
    wait_until(lambda: not any(status["used_bytes"] for status in get_archive_statuses(cluster)), "all has expired")
    answer = query_packets(cluster)
    assert (answer.exit_code, answer.records) == (ExitCode.UNAVAILABLE, [])
    assert [(range_["reason"], range_["end_offset"]) for range_ in answer.manifest["missing"]] == [("expired", 30e6)]


def test_manifest_lists_dropped_packets(start_cluster: StartCluster) -> None:
    cluster = start_cluster(create_config())
    statistics = struct.pack("<III8xHHQ4xI", 5, 40, 0, 5, 8, 7, 40)
    capture = PCAPNG_HEADER + build_record("before", is_pcapng=True) + statistics
    cluster.run("send", "--stream", "lossy", "-", input=capture, text=False)
    answer = query_packets(cluster)
    assert (answer.exit_code, [drop["packet_count"] for drop in answer.manifest["dropped"]]) == (0, [7])
    assert "dropped 7 packets" in answer.messages and answer.manifest["is_complete"]


def test_concurrent_queries_wait_and_none_fails(start_cluster: StartCluster, capture: Path, tmp_path: Path) -> None:
    cluster = start_cluster(create_config())
    cluster.run("send", "--chunk-bytes", 20_000, capture)
    paths = [tmp_path / f"{index}.pcapng" for index in range(24)]
    queries = [cluster.start("packets", "--output", path, stderr=subprocess.DEVNULL) for path in paths]
    assert {query.wait(timeout=60) for query in queries} == {0}
    assert len({path.read_bytes() for path in paths}) == 1


def test_node_without_an_archive_makes_the_answer_incomplete(start_cluster: StartCluster, capture: Path) -> None:
    cluster = start_cluster(create_config())
    cluster.run("send", "--stream", "before", capture)
    cluster.kill("ingress-0")
    start_node(cluster, "ingress-0", "packets.limit_bytes=0")
    cluster.wait_until_healthy()
    answer = query_packets(cluster)
    assert (answer.exit_code, answer.records) == (ExitCode.UNAVAILABLE, list_records(capture.read_bytes()))
    assert answer.manifest["unavailable_nodes"] == ["ingress-0"] and "packets.limit_bytes is 0" in answer.messages
