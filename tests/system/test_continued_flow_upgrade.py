"""Each packet counts once if the upgrade's replay continues a flow that 0.2.0 has ended, or drops a fragment.

Run as a program with the build of 0.2.0, this module writes its archives into a directory; see docs/testing.md.
"""

import struct
import sys
from functools import partial
from pathlib import Path
from typing import Any

import eagerpipe
from conftest import SOURCE_DIRECTORY, Cluster, wait_until
from numbered_packets import PCAP_HEADER
from stored_data import (
    CONFIG,
    export_results,
    list_node_names,
    list_streams,
    restore_archive,
    store_nodes,
    write_archive,
)

SYN, ACK = 2, 16
REQUEST = b"GET / HTTP/1.1\r\nHost: a.test\r\n\r\n"
RESPONSE = b"HTTP/1.1 204 No Content\r\n\r\n"


def build_record(
    is_from_client: bool, protocol: int, payload: bytes, fragment_field: int = 0, time_s: int = 0
) -> bytes:
    addresses = b"".join([bytes([10, 0, 0, 1]), bytes([10, 0, 0, 2])][:: 1 if is_from_client else -1])
    packet = struct.pack(">BBHIBBH", 0x45, 0, 20 + len(payload), fragment_field, 64, protocol, 0) + addresses + payload
    return struct.pack("<4I", 1_700_000_000 + time_s, 0, len(packet), len(packet)) + packet


def build_segment(is_from_client: bool, flags: int, sequence: int, acknowledgment: int, payload: bytes = b"") -> bytes:
    ports = (40_000, 80)[:: 1 if is_from_client else -1]
    header = struct.pack(">HHIIBBHI", *ports, sequence, acknowledgment, 0x50, flags, 65535, 0)
    return build_record(is_from_client, 6, header + payload)


def build_first_fragment(payload: bytes, time_s: int) -> bytes:
    return build_record(True, 17, struct.pack(">4H", 40_000, 9, 24, 0) + payload, 0x2000, time_s)


def build_exchange(index: int) -> list[bytes]:
    request_sequence, response_sequence = 1001 + index * len(REQUEST), 9001 + index * len(RESPONSE)
    return [
        build_segment(True, ACK, request_sequence, response_sequence, REQUEST),
        build_segment(False, ACK, response_sequence, request_sequence + len(REQUEST), RESPONSE),
    ]


# The client ignores the second SYN-ACK, at which 0.2.0 ends the flow.
STORED_RECORDS = [
    build_segment(True, SYN, 1000, 0),
    build_segment(False, SYN | ACK, 9000, 1001),
    *build_exchange(0),
    build_segment(False, SYN | ACK, 700_000_000, 1001),
]
LATER_RECORDS = build_exchange(1)
# The second datagram has the identification of the first, whose end is lost. 0.2.0 joins all three fragments.
FRAGMENT_RECORDS = [
    build_first_fragment(b"previous", 0),
    build_first_fragment(b"next one", 5),
    build_record(True, 17, bytes(8), 2, 5),
]
ARCHIVE_RECORDS = {"0.2.0-ended-flow.tar.xz": STORED_RECORDS, "0.2.0-stale-fragment.tar.xz": FRAGMENT_RECORDS}


def send_chunk(cluster: Cluster, content: bytes, is_last: bool) -> None:
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "continued") as tap:
        tap.send_chunk(content, is_last)


def finish_upgraded_stream(cluster: Cluster, tmp_path: Path, archive_name: str) -> list[dict[str, Any]]:
    """Returns the events of both releases."""
    archive_path = SOURCE_DIRECTORY / "tests/stored_data" / archive_name
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks") as manifest:
        cluster.wait_until_healthy()
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 1, "the replay has a checkpoint")
    cluster.kill("sink-0", "sink-1")
    cluster.up()

    send_chunk(cluster, b"".join(LATER_RECORDS), is_last=True)
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    return manifest["events"] + export_results(cluster, "archive", tmp_path / "archive/export")


def test_each_packet_counts_once(start_cluster, tmp_path):
    events = finish_upgraded_stream(start_cluster(CONFIG), tmp_path, "0.2.0-ended-flow.tar.xz")
    stored, rest = (event for event in events if event["event_type"] == "flow")
    counts = [event["flow"][name] for event in (stored, rest) for name in ("pkts_toserver", "pkts_toclient")]
    assert sum(counts) == len(STORED_RECORDS + LATER_RECORDS)
    assert sum(event["flow_payload"]["toserver"]["length"] for event in (stored, rest)) == 2 * len(REQUEST)
    assert rest["flow"]["excluded_flow_ids"] == [stored["flow_id"]] != [rest["flow_id"]]
    assert [event["http"]["status"] for event in events if event["event_type"] == "http"] == [204, 204]


def test_fragment_that_only_the_replay_drops_counts_as_undecoded(start_cluster, tmp_path):
    events = finish_upgraded_stream(start_cluster(CONFIG), tmp_path, "0.2.0-stale-fragment.tar.xz")
    flows = [event["flow"] for event in events if event["event_type"] == "flow"]
    assert sum(flow["pkts_toserver"] + flow["pkts_toclient"] for flow in flows) == 2 + len(LATER_RECORDS)
    assert [event["chunk"]["undecoded_packet_count"] for event in events if "chunk" in event] == [0, 1]


def write_open_stream(cluster: Cluster, directory: Path, records: list[bytes]) -> None:
    cluster.run("consumer", "create", "archive")
    send_chunk(cluster, PCAP_HEADER + b"".join(records), is_last=False)
    wait_until(lambda: list_streams(cluster)[0]["result_count"] == 1, "the chunk has its result")
    manifest = {"events": export_results(cluster, "archive", directory / "export"), "addresses": []}
    manifest["cluster_id"] = cluster.request("controller-0", "/summary")["cluster_id"]
    assert list_streams(cluster)[0]["checkpoint_count"] == 0, "nothing is left to replay; run this again"
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    for name, archive_records in ARCHIVE_RECORDS.items():
        write_archive(Path(sys.argv[1], name), partial(write_open_stream, records=archive_records))
