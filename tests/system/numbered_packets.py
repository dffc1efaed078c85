"""Captures in which every packet is a DNS query with its own name, so that results show each loss and duplicate."""

import json
import struct
from collections import Counter
from dataclasses import dataclass

from conftest import Cluster, parse_lines, wait_until

PCAP_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
PCAPNG_HEADER = struct.pack("<IIIHHqI", 0x0A0D0D0A, 28, 0x1A2B3C4D, 1, 0, -1, 28) + struct.pack(
    "<IIHHII", 1, 20, 101, 0, 65535, 20
)
# The key in Delivery.counts of repeated packets that the analysis took for a mirror's copies, and gave no event.
MERGED_DUPLICATES = "<merged duplicates>"


def build_record(name: str, time_s: int = 1_700_000_000, is_pcapng: bool = False) -> bytes:
    """`name` is one label."""
    query = struct.pack(">6HB", 1, 0x100, 1, 0, 0, 0, len(name)) + name.encode() + b"\0\0\1\0\1"
    addresses = bytes([10, 0, 0, 1, 10, 0, 0, 2])
    packet = struct.pack(">BBHIBBH", 0x45, 0, 28 + len(query), 0, 64, 17, 0) + addresses
    packet += struct.pack(">4H", 40_000, 53, 8 + len(query), 0) + query
    if not is_pcapng:
        return struct.pack("<4I", time_s, 0, len(packet), len(packet)) + packet
    body = struct.pack("<5I", 0, *divmod(time_s * 10**6, 1 << 32), len(packet), len(packet)) + packet
    body += bytes(-len(body) % 4)
    return struct.pack("<II", 6, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def make_names(prefix: str, count: int) -> list[str]:
    return [f"{prefix}-{index}" for index in range(count)]


def build_records(names: list[str]) -> bytes:
    return b"".join(map(build_record, names))


def build_capture(names: list[str]) -> bytes:
    return PCAP_HEADER + build_records(names)


@dataclass
class Delivery:
    # In the order of the generations, and of their results.
    counts: Counter[str]
    dropped_count: int
    error_messages: list[str]


def read_delivery(cluster: Cluster, stream_name: str | None = None) -> Delivery:
    """Waits until each accepted chunk of the stream, or of all, has its result."""

    def has_all_results() -> bool:
        streams = json.loads(cluster.run("stream", "list", "--format", "json").stdout)
        return all(s["result_count"] == s["accepted_count"] for s in streams if stream_name in (None, s["name"]))

    wait_until(has_all_results, "each accepted chunk has its result")
    events = parse_lines(
        cluster.run("results", "--all-tenants", *(["--stream", stream_name] * bool(stream_name))).stdout
    )
    events.sort(key=lambda event: event["generation"])
    counts = Counter(event["dns"]["rrname"] for event in events if event["event_type"] == "dns")
    chunks = [event["chunk"] for event in events if event["event_type"] == "chunk"]
    decoded_count = sum(chunk["packet_count"] - chunk["undecoded_packet_count"] for chunk in chunks)
    if decoded_count > counts.total():
        counts[MERGED_DUPLICATES] = decoded_count - counts.total()
    return Delivery(
        counts,
        sum(chunk["dropped_packet_count"] for chunk in chunks),
        [event["error"]["message"] for event in events if event["event_type"] == "error"],
    )


def wait_for_query(cluster: Cluster, name: str) -> None:
    wait_until(lambda: f'"{name}"' in cluster.run("results", "--all-tenants").stdout, f"query {name} has its result")


def check_delivery(cluster: Cluster, names: list[str], dropped_count: int = 0, error_count: int = 0) -> None:
    """Exactly the queries of `names` must have arrived, each once."""
    delivery = read_delivery(cluster)
    assert delivery.counts == dict.fromkeys(names, 1)
    assert (delivery.dropped_count, len(delivery.error_messages)) == (dropped_count, error_count), (
        f"{delivery.dropped_count} dropped, errors {delivery.error_messages}"
    )


def check_ordered_delivery(cluster: Cluster, names: list[str]) -> None:
    check_delivery(cluster, names)
    assert list(read_delivery(cluster).counts) == names
