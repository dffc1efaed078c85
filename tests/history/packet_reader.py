"""Runs `eagerpipe packets` for open and ended streams, and appends how each answer relates to the input."""

import json
import random
import struct
import time
from functools import cache
from pathlib import Path

from capture_records import Record as Packet
from capture_records import list_records, read_records
from history import Record, append_record, is_stopping, read_history_file

from cluster import ADMIN_FILE, Cluster

UDP_PROTOCOL = 17


@cache
def load_packets(capture: str) -> dict[int, Packet]:
    return read_records(Path(f"data/{capture}.pcap").read_bytes())


def is_udp(packet: Packet) -> bool:
    protocol_offset = {0x0800: 23, 0x86DD: 20}.get(struct.unpack_from(">H", packet.data, 12)[0])
    return protocol_offset is not None and packet.data[protocol_offset] == UDP_PROTOCOL


def compare_packets(actual: list[Packet], selected: dict[int, Packet], manifest: Record) -> Record:
    """Matches `actual` as a subsequence of `selected`. Positions are offsets in the capture."""
    matched_count, end_offset, absent_offsets = 0, 0, []
    for offset, packet in selected.items():
        if matched_count < len(actual) and actual[matched_count] == packet:
            matched_count, end_offset = matched_count + 1, offset + 1
        else:
            absent_offsets.append(offset)
    ranges = [(missing["first_offset"], missing["end_offset"] or 2**64) for missing in manifest.get("missing", [])]
    unnamed_offsets = (offset for offset in absent_offsets if not any(start <= offset < end for start, end in ranges))
    return {
        "packet_count": len(actual),
        "is_subsequence": matched_count == len(actual),
        "end_offset": end_offset,
        "first_absent_offset": next(iter(absent_offsets), None),
        "first_unnamed_offset": next(unnamed_offsets, None),
    }


def query_stream(cluster: Cluster, client_file: str, stream: Record, method: str) -> None:
    output, manifest_path, events_path = (Path(f"data/query.{suffix}") for suffix in ("pcapng", "json", "jsonl"))
    selected, fields = load_packets(stream["capture"]), {}
    options = ["--stream", stream["stream"]]
    if method == "filter":
        options += ["--filter", "udp"]
        selected = {offset: packet for offset, packet in selected.items() if is_udp(packet)}
    elif method == "events":
        arguments = ["results", *options, "--event-type=flow", "--timeout-s=3"]
        lines = cluster.run_command(*arguments, client_file=client_file).stdout.splitlines(keepends=True)
        if not (lines := random.sample(lines, min(len(lines), 5))):
            return
        events_path.write_text("".join(lines))
        options = ["--events", events_path]
        flows = {event["flow_id"]: event["flow"] for event in map(json.loads, lines)}.values()
        fields["flow_packet_count"] = sum(flow["pkts_toserver"] + flow["pkts_toclient"] for flow in flows)
    for path in (output, manifest_path):
        path.unlink(missing_ok=True)
    start_time = time.time()
    options += ["--output", output, "--manifest", manifest_path, "--timeout-s=5"]
    result = cluster.run_command("packets", *options, client_file=client_file)
    manifest = json.loads(manifest_path.read_text() or "{}") if manifest_path.exists() else {}
    actual = list_records(output.read_bytes()) if output.exists() and output.stat().st_size else []
    append_record(
        "packets",
        stream=stream["stream"],
        method=method,
        client_file=client_file,
        start_time=start_time,
        status=result.returncode,
        stderr=result.stderr[-500:],
        reasons=sorted({missing["reason"] for missing in manifest.get("missing", [])}),
        problems=manifest.get("problems", ["no manifest"]),
        **compare_packets(actual, selected, manifest),
        **fields,
    )


def list_started_streams() -> list[Record]:
    """A directory's offsets include its files' headers, so they are not those of the capture."""
    records = read_history_file(Path("history/taps.jsonl"))
    return [record for record in records if record["type"] == "start" and record["kind"] != "directory"]


def query_during_faults(cluster: Cluster, client_files: list[str]) -> None:
    while not is_stopping():
        time.sleep(0.3)
        # The latest stream of each tap is open, and its predecessor has rarely lost two disks.
        streams_by_tap = {}
        for stream in list_started_streams():
            streams_by_tap.setdefault(stream["stream"].partition("-")[0], []).append(stream)
        if streams_by_tap:
            stream = random.choice(random.choice(list(streams_by_tap.values()))[-2:])
            query_stream(cluster, random.choice(client_files), stream, random.choice(["stream", "filter", "events"]))


def query_after_faults(cluster: Cluster, duration_s: float) -> None:
    deadline = time.monotonic() + duration_s
    for stream in sorted(list_started_streams(), key=lambda stream: (stream["capture"] == "short") + random.random()):
        if time.monotonic() < deadline:
            query_stream(cluster, ADMIN_FILE, stream, "stream")
