"""Each packet of a flow counts once if 0.2.0 has ended that flow and the upgrade's replay continues it.

Run as a program with the build of 0.2.0, this module writes its archive; see docs/testing.md.
"""

import struct
import sys
from pathlib import Path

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


def build_segment(is_from_client: bool, flags: int, sequence: int, acknowledgment: int, payload: bytes = b"") -> bytes:
    order = 1 if is_from_client else -1
    addresses = b"".join([bytes([10, 0, 0, 1]), bytes([10, 0, 0, 2])][::order])
    packet = struct.pack(">BBHIBBH", 0x45, 0, 40 + len(payload), 0, 64, 6, 0) + addresses
    packet += (
        struct.pack(">HHIIBBHI", *(40_000, 80)[::order], sequence, acknowledgment, 0x50, flags, 65535, 0) + payload
    )
    return struct.pack("<4I", 1_700_000_000, 0, len(packet), len(packet)) + packet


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


def send_chunk(cluster: Cluster, content: bytes, is_last: bool) -> None:
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "continued") as tap:
        tap.send_chunk(content, is_last)


def test_each_packet_counts_once(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    archive_path = SOURCE_DIRECTORY / "tests/stored_data/0.2.0-ended-flow.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks") as manifest:
        cluster.wait_until_healthy()
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 1, "the replay has a checkpoint")
    cluster.kill("sink-0", "sink-1")
    cluster.up()

    send_chunk(cluster, b"".join(LATER_RECORDS), is_last=True)
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    events = manifest["events"] + export_results(cluster, "archive", tmp_path / "archive/export")
    stored, rest = (event for event in events if event["event_type"] == "flow")
    counts = [event["flow"][name] for event in (stored, rest) for name in ("pkts_toserver", "pkts_toclient")]
    assert sum(counts) == len(STORED_RECORDS + LATER_RECORDS)
    assert sum(event["flow_payload"]["toserver"]["length"] for event in (stored, rest)) == 2 * len(REQUEST)
    assert rest["flow"]["excluded_flow_ids"] == [stored["flow_id"]] != [rest["flow_id"]]
    assert [event["http"]["status"] for event in events if event["event_type"] == "http"] == [204, 204]


def write_ended_flow(cluster: Cluster, directory: Path) -> None:
    cluster.run("consumer", "create", "archive")
    send_chunk(cluster, PCAP_HEADER + b"".join(STORED_RECORDS), is_last=False)
    wait_until(lambda: list_streams(cluster)[0]["result_count"] == 1, "the chunk has its result")
    manifest = {"events": export_results(cluster, "archive", directory / "export"), "addresses": []}
    manifest["cluster_id"] = cluster.request("controller-0", "/summary")["cluster_id"]
    assert list_streams(cluster)[0]["checkpoint_count"] == 0, "nothing is left to replay; run this again"
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_ended_flow)
