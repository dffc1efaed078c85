"""An upgrade that cannot compare a stream's replay with its results is refused before it changes any data.

Run as a program with the build of 0.2.0, this module writes its archives into a directory; see docs/testing.md.
"""

import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any

import eagerpipe
from conftest import SOURCE_DIRECTORY, TIMEOUT_S, Cluster, wait_until
from node_processes import start_node, wipe_disks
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
from test_open_stream_upgrade import NAMES, STORED_COUNT, send_queries

ARCHIVE_DIRECTORY = SOURCE_DIRECTORY / "tests/stored_data"
REFUSED_ARCHIVE = "0.2.0-deleted-results.tar.xz"
RESTARTED_ARCHIVE = "0.2.0-deleted-results-restarted.tar.xz"
RAISED_LIMIT_ARCHIVE = "0.2.0-raised-log-limit.tar.xz"
LARGE_STATE_NAMES = make_names("flow", 24_000)
RAISED_LIMIT_CONFIG = CONFIG.replace(str(16 << 20), str(64 << 20))


def read_node_files(directory: Path) -> dict[Path, bytes]:
    paths = [path for path in directory.glob("data/[cis]*/**/*") if path.is_file()]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def finish_stream(cluster: Cluster, directory: Path) -> list[dict[str, Any]]:
    """Returns the events that the archive's export has not had."""
    send_queries(cluster, range(STORED_COUNT, len(NAMES)))
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    return export_results(cluster, "archive", directory / "export")


def test_refusal_changes_no_data_and_ends_at_a_recovery(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    directory = tmp_path / "archive"
    with restore_archive(ARCHIVE_DIRECTORY / REFUSED_ARCHIVE, cluster, directory, "disks", should_start=False):
        up = cluster.start("up", "--detach", stderr=subprocess.PIPE, text=True)
        assert "for 1 open streams, the sink has deleted results" in up.stderr.readline()
        problem = cluster.request("controller-0", "/controller/status", {})["problems"][0]
        assert "run the previous release again" in problem
        assert "raise log.limit_bytes" in problem
        archived_files = read_node_files(directory / "cluster")
        assert any("segment" in path.name for path in archived_files)
        assert archived_files.items() <= read_node_files(cluster.directory).items()

        wait_until(
            lambda: cluster.run("cluster", "recover", "--accept-data-loss", check=False).returncode == 0, "recovery"
        )
        assert up.wait(TIMEOUT_S) == 0
    (error,) = (event["error"] for event in finish_stream(cluster, directory) if event["event_type"] == "error")
    assert "were deleted before they could be compared" in error["message"]


def test_holder_with_a_new_disk_does_not_end_the_wait_for_the_other(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    archive_path = ARCHIVE_DIRECTORY / REFUSED_ARCHIVE
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks", should_start=False):
        wipe_disks(cluster, ["sink-0"])
        for name in set(list_node_names(cluster)) - {"sink-1"}:
            start_node(cluster, name)
        log_path = cluster.directory / "logs/controller-0.log"
        wait_until(lambda: "a node has map version" in log_path.read_text(), "the leader has the old map")
        time.sleep(4)  # Longer than the leader waits for a second holder.
        start_node(cluster, "sink-1")
        wait_until(lambda: "the upgrade is refused" in log_path.read_text(), "the leader refuses", timeout_s=20)


def test_upgrade_after_the_named_step_has_each_event_once(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    with restore_archive(ARCHIVE_DIRECTORY / RESTARTED_ARCHIVE, cluster, tmp_path / "archive", "disks") as manifest:
        cluster.wait_until_healthy()
    events = manifest["events"] + finish_stream(cluster, tmp_path / "archive")
    assert list_query_names(events) == NAMES
    assert "error" not in {event["event_type"] for event in events}


def list_query_names(events: list[dict[str, Any]]) -> list[str]:
    return [event["dns"]["rrname"] for event in events if event["event_type"] == "dns"]


def test_upgrade_after_a_raised_log_limit_has_each_event_once(start_cluster, tmp_path):
    cluster = start_cluster(RAISED_LIMIT_CONFIG)
    with restore_archive(ARCHIVE_DIRECTORY / RAISED_LIMIT_ARCHIVE, cluster, tmp_path / "archive", "disks") as manifest:
        cluster.wait_until_healthy()
    cluster.run("stream", "close", "large")
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    events = export_results(cluster, "archive", tmp_path / "archive/export")
    assert sorted(manifest["query_names"] + list_query_names(events)) == sorted([*LARGE_STATE_NAMES, "first", "last"])
    assert sum(event["event_type"] == "flow" for event in events) == len(LARGE_STATE_NAMES) + 1
    assert "error" not in {event["event_type"] for event in events}


def send_large_state(cluster: Cluster, directory: Path) -> list[str]:
    """Leaves a stream whose state is too large for a checkpoint. Returns the queries of its deleted results."""
    cluster.run("consumer", "create", "archive")
    port_offset = 36  # After the record header and the IP header.
    records = [bytearray(build_record(name)) for name in LARGE_STATE_NAMES]
    for index, record in enumerate(records):
        record[port_offset : port_offset + 2] = (10_000 + index).to_bytes(2)
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "large") as tap:
        tap.send_chunk(PCAP_HEADER + build_record("first"))
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 1, "the first chunk has a checkpoint")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "large") as tap:
        tap.send_chunk(b"".join(records))
        tap.send_chunk(build_record("last", 1_700_000_015))
    exporter = cluster.start("export", "--consumer", "archive", "--to", directory / "export")
    wait_until(lambda: list_streams(cluster)[0]["result_count"] == 3, "each chunk has its result")
    exporter.terminate()
    assert exporter.wait(TIMEOUT_S) == 0
    names = list_query_names(export_results(cluster, "archive", directory / "export"))
    wait_until(lambda: not cluster.run("results", check=False).stdout, "the results are deleted")
    return names


def raise_log_limit(cluster: Cluster) -> None:
    """The nodes must be stopped. They are again afterwards."""
    for path in cluster.directory.glob("config/*.toml"):
        path.write_text(path.read_text().replace(str(16 << 20), str(64 << 20)))
    cluster.up()
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 3, "a checkpoint", timeout_s=60)
    cluster.kill(*list_node_names(cluster))


def write_raised_log_limit(cluster: Cluster, directory: Path) -> None:
    """Does all that the refusal says."""
    manifest = {"query_names": send_large_state(cluster, directory), "addresses": []}
    manifest["cluster_id"] = cluster.request("controller-0", "/summary")["cluster_id"]
    cluster.kill(*list_node_names(cluster))
    cluster.up()
    time.sleep(60)
    assert list_streams(cluster)[0]["checkpoint_count"] == 1, "the stream needs no larger log"
    cluster.kill(*list_node_names(cluster))
    raise_log_limit(cluster)
    store_nodes(cluster, directory, manifest)


def write_deleted_results(cluster: Cluster, directory: Path, should_restart: bool) -> None:
    """With `should_restart`, it then does what the refusal says."""
    cluster.run("consumer", "create", "archive")
    send_queries(cluster, range(1))
    wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == 1, "the first chunk has a checkpoint")
    send_queries(cluster, range(1, STORED_COUNT))
    wait_until(lambda: list_streams(cluster)[0]["result_count"] == STORED_COUNT, "each chunk has its result")
    manifest = {"events": export_results(cluster, "archive", directory / "export"), "addresses": []}
    manifest["cluster_id"] = cluster.request("controller-0", "/summary")["cluster_id"]
    wait_until(lambda: not cluster.run("results", check=False).stdout, "the results are deleted")
    assert list_streams(cluster)[0]["checkpoint_count"] == 1, "nothing is left to replay; run this again"
    cluster.kill(*list_node_names(cluster))
    if should_restart:
        cluster.up()
        wait_until(lambda: list_streams(cluster)[0]["checkpoint_count"] == STORED_COUNT, "a checkpoint", timeout_s=60)
        cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    for name in (REFUSED_ARCHIVE, RESTARTED_ARCHIVE):
        write_data = partial(write_deleted_results, should_restart=name == RESTARTED_ARCHIVE)
        write_archive(Path(sys.argv[1], name), write_data, "--set", "sink.retention_s=0")
    write_archive(Path(sys.argv[1], RAISED_LIMIT_ARCHIVE), write_raised_log_limit, "--set", "sink.retention_s=0")
