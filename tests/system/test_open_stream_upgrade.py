"""A stream that is open during an upgrade has each event once, although the releases write them in other chunks.

Run as a program with a release's build, this module writes that release's archive; see docs/testing.md.
"""

import sys
from pathlib import Path

import eagerpipe
import pytest
from conftest import SOURCE_DIRECTORY, Cluster, wait_until
from numbered_packets import PCAP_HEADER, build_record, make_names
from stored_data import (
    CONFIG,
    export_results,
    list_node_names,
    list_streams,
    restore_archive,
    store_nodes,
    write_archive,
)

NAMES = make_names("quiet", 8)
STORED_COUNT = 4


def send_queries(cluster: Cluster, indexes: range) -> None:
    """Each chunk has one query, 15 s after the previous one. Since 0.2.0, its event is in the next chunk."""
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "quiet") as tap:
        for index in indexes:
            record = build_record(NAMES[index], 1_700_000_000 + 15 * index)
            tap.send_chunk(record if index > 0 else PCAP_HEADER + record, index + 1 == len(NAMES))


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_each_query_has_one_event(start_cluster, tmp_path, release):
    # The consumer has committed the stored results, so only their comparison keeps them.
    cluster = start_cluster(CONFIG, "--set", "sink.retention_s=0")
    archive_path = SOURCE_DIRECTORY / f"tests/stored_data/{release}-open-stream.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks") as manifest:
        cluster.wait_until_healthy()
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == STORED_COUNT, "the replay has a checkpoint")
    cluster.kill("sink-0", "sink-1")
    cluster.up()

    send_queries(cluster, range(STORED_COUNT, len(NAMES)))
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    events = manifest["events"] + export_results(cluster, "archive", tmp_path / "archive/export")
    assert [event["dns"]["rrname"] for event in events if event["event_type"] == "dns"] == NAMES
    assert "error" not in {event["event_type"] for event in events}
    assert len({(event["sequence"], event["event_index"]) for event in events}) == len(events)


def write_open_stream(cluster: Cluster, directory: Path) -> None:
    cluster.run("consumer", "create", "archive")
    send_queries(cluster, range(STORED_COUNT))
    wait_until(lambda: list_streams(cluster)[0]["result_count"] == STORED_COUNT, "each chunk has its result")
    manifest = {"events": export_results(cluster, "archive", directory / "export"), "addresses": []}
    manifest["cluster_id"] = cluster.request("controller-0", "/summary")["cluster_id"]
    assert list_streams(cluster)[0]["checkpoint_count"] < STORED_COUNT, "nothing is left to replay; run this again"
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_open_stream)
