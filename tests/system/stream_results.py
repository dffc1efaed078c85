"""Compares a cluster's results with those of `analyze`."""

from collections import defaultdict
from pathlib import Path

from conftest import parse_lines, run_eagerpipe

# One node per stage and few partitions start faster.
SMALL_CLUSTER = (
    "[cluster]\npartition_count = 64\n[nodes]\ncount = 1\n[nodes.ingress]\ncount = 3\n[nodes.sink]\ncount = 3\n"
)


def generate_capture(path: Path, byte_count: int, seed: int = 1, rate_mbit_s: float = 10) -> Path:
    run_eagerpipe("generate", "--bytes", byte_count, "--seed", seed, "--rate-mbit-s", rate_mbit_s, path)
    return path


def analyze(path: Path, *arguments: object) -> list[dict]:
    return parse_lines(run_eagerpipe("analyze", path, *arguments, check=False).stdout)


def group_by_stream(events: list[dict]) -> dict[tuple[str, int], list[dict]]:
    streams = defaultdict(list)
    for event in events:
        streams[event["stream_name"], event["generation"]].append(event)
    return streams


def get_chunks(events: list[dict]) -> list[dict]:
    return [event["chunk"] for event in events if event["event_type"] == "chunk"]


def remove_positions(events: list[dict]) -> list[dict]:
    """Leaves what depends neither on where chunks were cut nor on the generation."""
    position = {"generation": 0, "flow_id": 0, "sequence": 0, "event_index": 0}
    return [event | position for event in events if event["event_type"] != "chunk"]


def split_records(capture: bytes) -> tuple[bytes, list[bytes]]:
    """Returns the header and the records of a little-endian pcap file."""
    records, offset = [], 24
    while offset < len(capture):
        size = 16 + int.from_bytes(capture[offset + 8 : offset + 12], "little")
        records.append(capture[offset : offset + size])
        offset += size
    return capture[:24], records
