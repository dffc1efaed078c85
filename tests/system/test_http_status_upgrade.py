"""The status of an HTTP exchange without a SYN, whose flow is in a checkpoint at the upgrade.

Run as a program with the build of 0.2.0, this module writes its archive; see docs/testing.md.
"""

import struct
import sys
from pathlib import Path

import pytest
from conftest import SOURCE_DIRECTORY, Cluster, wait_until
from numbered_packets import PCAP_HEADER
from stored_data import CONFIG, list_node_names, list_streams, restore_archive, store_nodes, write_archive
from test_continued_flow_upgrade import build_exchange, build_record, send_chunk
from test_known_issues_streams import mark_known_issue


def build_datagram(time_s: int) -> bytes:
    return build_record(True, 17, struct.pack(">4H", 40_000, 9, 8, 0), time_s=time_s)


def store_exchange(cluster: Cluster) -> None:
    """The capture begins 10 s before the request, so no earlier request is outstanding."""
    send_chunk(cluster, PCAP_HEADER + build_datagram(-10) + b"".join(build_exchange(0)), is_last=False)
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 1, "the chunk has a checkpoint")


def finish_stream(cluster: Cluster) -> list[int | None]:
    """Returns the status of each `http` event."""
    send_chunk(cluster, build_datagram(10), is_last=True)
    return [event["http"].get("status") for event in cluster.read_results(1) if event["event_type"] == "http"]


def test_status_survives_a_checkpoint(start_cluster):
    cluster = start_cluster(CONFIG)
    store_exchange(cluster)
    cluster.down()
    cluster.up()
    assert finish_stream(cluster) == [204]


@mark_known_issue("a snapshot of 0.2.0 does not say whether the capture began before the flow")
def test_status_survives_a_checkpoint_of_a_release(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    archive_path = SOURCE_DIRECTORY / "tests/stored_data/0.2.0-http-without-syn.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks"):
        cluster.wait_until_healthy()
    statuses = finish_stream(cluster)
    if statuses == [None]:
        pytest.fail("the `http` event has no status")
    assert statuses == [204]


def write_open_stream(cluster: Cluster, directory: Path) -> None:
    store_exchange(cluster)
    manifest = {"cluster_id": cluster.request("controller-0", "/summary")["cluster_id"], "addresses": []}
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_open_stream)
