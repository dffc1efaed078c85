"""Sends streams in lanes, and compares their results with those of `analyze --lanes`."""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until

LANE_OPTIONS = ("--lanes", 4, "--chunk-bytes", 200_000)
ROLES = ("ingress", "reassembly", "decode", "feature_extraction", "classification", "sink")


@pytest.fixture
def uplink(tmp_path: Path) -> Path:
    path = tmp_path / "uplink.pcap"
    run_eagerpipe("generate", "--bytes", "20MB", "--rate-mbit-s", 2, path)
    return path


def describe_stream(cluster: Cluster, name: str) -> dict[str, Any]:
    """Returns the name's latest generation, or nothing."""
    result = cluster.run("stream", "describe", name, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}


def wait_for_accepted_bytes(cluster: Cluster, name: str, byte_count: int) -> None:
    wait_until(lambda: describe_stream(cluster, name).get("accepted_bytes", 0) >= byte_count, "bytes are accepted")


def count_packets(events: list[dict[str, Any]]) -> tuple[int, int]:
    """Returns the packets of the `chunk` events, and those of the `flow` events."""
    flows = [event["flow"] for event in events if event["event_type"] == "flow"]
    return (
        sum(event["chunk"]["packet_count"] for event in events if event["event_type"] == "chunk"),
        sum(flow["pkts_toserver"] + flow["pkts_toclient"] for flow in flows),
    )


def test_file_equals_analyze_after_a_killed_tap_and_a_failure_in_every_role(cluster: Cluster, uplink: Path) -> None:
    tap = cluster.start("send", *LANE_OPTIONS, "--rate-mbit-s", 40, uplink)
    wait_for_accepted_bytes(cluster, uplink.name, 1_000_000)
    tap.kill()
    tap = cluster.start("send", *LANE_OPTIONS, "--rate-mbit-s", 60, uplink)
    wait_for_accepted_bytes(cluster, uplink.name, 6_000_000)
    cluster.kill(*(f"{role}-0" for role in ROLES))
    assert tap.wait(timeout=60) == 0

    cluster.run("send", "--lanes", 2, uplink)
    assert cluster.run("results", "--wait-streams", 1).stdout == run_eagerpipe("analyze", *LANE_OPTIONS, uplink).stdout
    assert describe_stream(cluster, uplink.name)["generation"] == 0


def test_pipe_of_a_killed_tap_loses_and_repeats_no_packet(cluster: Cluster, uplink: Path) -> None:
    arguments = ("send", *LANE_OPTIONS, "--stream", "pipe", "--flush-interval-ms", 20, "-")
    tap = cluster.start(*arguments, "--rate-mbit-s", 20, stdin=subprocess.PIPE)
    assert tap.stdin is not None
    tap.stdin.write(uplink.read_bytes()[:10_000_000])
    wait_for_accepted_bytes(cluster, "pipe", 1_000_000)
    tap.kill()
    tap.wait()
    cluster.run(*arguments, input=uplink.read_bytes(), text=False)

    events = cluster.read_results(describe_stream(cluster, "pipe")["generation"] + 1)
    assert count_packets(events) == count_packets(parse_lines(run_eagerpipe("analyze", uplink).stdout))


def test_other_lane_count_continues_in_the_next_generation(cluster: Cluster, uplink: Path) -> None:
    tap = cluster.start("send", *LANE_OPTIONS, "--rate-mbit-s", 20, uplink)
    wait_for_accepted_bytes(cluster, uplink.name, 1_000_000)
    tap.send_signal(signal.SIGKILL)
    tap.wait()
    cluster.run("send", uplink)

    events = cluster.read_results(2)
    assert {event["generation"] for event in events} == {0, 1}
    assert count_packets(events) == count_packets(parse_lines(run_eagerpipe("analyze", uplink).stdout))
    cluster.wait_until_healthy()


def test_lanes_need_chunks_within_their_limit(uplink: Path) -> None:
    result = run_eagerpipe("analyze", "--lanes", 2, "--chunk-bytes", "32MB", uplink, check=False)
    assert result.returncode == ExitCode.USAGE
    assert "exceeds the limit of 16777216 with --lanes" in result.stderr
