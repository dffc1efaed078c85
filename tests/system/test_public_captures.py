"""Checks `analyze` on the public capture corpus, which is not part of the repository."""

import shutil
import subprocess
from collections import Counter
from datetime import datetime

import pytest
from conftest import PROGRAM, parse_lines, run_eagerpipe
from public_captures import PUBLIC_CAPTURES, check_expected_values, skip_without_corpus

# The stage clamps timestamps to the year 2116. One capture has packets of the year 586524.
MAX_TIME_US = 2**62 // 1000

pytestmark = skip_without_corpus


def analyze_capture(capture, *options):
    return parse_lines(run_eagerpipe("analyze", *options, capture).stdout)


def remove_chunk_positions(events):
    return [event | {"sequence": 0, "event_index": 0} for event in events if event["event_type"] != "chunk"]


@pytest.mark.parametrize("chunk_bytes", [1, 65_536, 4_000_000])
def test_results_match_expected_values(chunk_bytes):
    check_expected_values("--command", f"{PROGRAM} analyze --chunk-bytes {chunk_bytes} {{}}")


def test_events_do_not_depend_on_chunk_size_or_payload_filter(tmp_path):
    config = tmp_path / "unfiltered.toml"
    stages = ['"reassembly"\nsettings.forward_payload = "all"', '"decode"', '"feature_extraction"', '"classification"']
    config.write_text("".join(f"[[pipeline.stages]]\ntype = {stage}\n" for stage in stages))
    for capture in PUBLIC_CAPTURES:
        expected = remove_chunk_positions(analyze_capture(capture))
        assert remove_chunk_positions(analyze_capture(capture, "--chunk-bytes", "3000")) == expected, capture.name
        assert remove_chunk_positions(analyze_capture(capture, "--config", config)) == expected, capture.name


def parse_microseconds(timestamp):
    time = datetime.strptime(timestamp, "%Y-%m-%dT%H:%M:%S.%f%z")
    return int(time.replace(microsecond=0).timestamp()) * 10**6 + time.microsecond


@pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")
@pytest.mark.parametrize("capture", PUBLIC_CAPTURES, ids=lambda capture: capture.name)
def test_flow_times_and_icmp_counts_match_tshark(capture):
    fields = ["-e", "frame.time_epoch", "-e", "frame.protocols", "-e", "communityid"]
    command = ["tshark", "-n", "-r", capture, "--enable-protocol", "communityid", "-T", "fields", *fields]
    output = subprocess.check_output(command, text=True)
    times_us, icmp_counts = {}, Counter()
    for time, protocols, community_id in (line.split("\t") for line in output.splitlines()):
        # Simple packet blocks have no timestamp.
        time_us = min(int(time.replace(".", "")[:-3]), MAX_TIME_US) if time else None
        times_us.setdefault(community_id, []).append(time_us)
        if {"icmp", "icmpv6"} & set(protocols.split(":")):
            icmp_counts[community_id] += 1

    flows = [event for event in analyze_capture(capture) if event["event_type"] == "flow"]
    reported_icmp_counts = Counter()
    for flow in flows:
        if "ICMP" in flow["proto"]:
            reported_icmp_counts[flow["community_id"]] += flow["flow"]["pkts_toserver"] + flow["flow"]["pkts_toclient"]
    assert reported_icmp_counts == icmp_counts

    for community_id in {flow.get("community_id") for flow in flows} & times_us.keys():
        if None not in (expected := times_us[community_id]):
            parts = [flow["flow"] for flow in flows if flow.get("community_id") == community_id]
            assert min(parse_microseconds(part["start"]) for part in parts) == min(expected)
            assert max(parse_microseconds(part["end"]) for part in parts) == max(expected)
