"""This build continues from the data that each release stored."""

from typing import Any

import eagerpipe
import pytest
from conftest import SOURCE_DIRECTORY, TIMEOUT_S, Cluster
from stored_data import (
    CONFIG,
    export_results,
    list_accepted_positions,
    restore_archive,
    send_rotated_files,
    start_pipe_tap,
)
from stream_results import analyze, generate_capture, get_chunks, group_by_stream, remove_positions

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"]


def count_unread_bytes(cluster: Cluster, consumer_name: str) -> int:
    sinks = [node for node in cluster.get_status()["nodes"] if node["role"] == "sink"]
    consumers = [entry for node in sinks for shard in node["status"]["shards"] for entry in shard["role"]["consumers"]]
    return sum(consumer["unread_bytes"] for consumer in consumers if consumer["name"] == consumer_name)


def select_released_fields(event: dict[str, Any]) -> dict[str, Any]:
    """Removes the timestamp, and the fields of a TLS server, which the releases lack."""
    event = {key: value for key, value in event.items() if key != "timestamp"}
    if "tls" in event:
        event["tls"] = {key: value for key, value in event["tls"].items() if key not in ("version", "ja3s")}
    return event


@pytest.mark.parametrize("map_source", ["etcd", "disks"])
@pytest.mark.parametrize("release", RELEASES)
def test_continues_from_stored_data(start_cluster, tmp_path, release, map_source):
    cluster = start_cluster(CONFIG)
    directory = tmp_path / "archive"
    capture, new_capture = directory / "capture.pcap", generate_capture(tmp_path / "new.pcap", 10_000)
    archive_path = SOURCE_DIRECTORY / f"tests/stored_data/{release}.tar.xz"
    with restore_archive(archive_path, cluster, directory, map_source) as manifest:
        cluster.wait_until_healthy()
        assert cluster.request("controller-0", "/summary")["consumers"] == manifest["consumers"]
        assert list_accepted_positions(cluster) == manifest["accepted_positions"]
        # Only the first of these consumers has cursors in the sink.
        assert count_unread_bytes(cluster, "sink-cursors") < count_unread_bytes(cluster, "file-cursors")

    if map_source == "etcd":
        cluster.run("secret", "rotate", "--overlap-s", 0)
    cluster.run("send", "--stream", "finished", capture)
    for name, chunk_bytes in manifest["chunk_sizes"].items():
        cluster.run("send", "--stream", name, "--chunk-bytes", chunk_bytes, capture)
    tap = start_pipe_tap(cluster, directory, TIMEOUT_S)
    tap.communicate(new_capture.read_bytes(), TIMEOUT_S)
    assert tap.returncode == 0
    send_rotated_files(cluster, directory, [capture.read_bytes(), new_capture.read_bytes()])
    live_inputs = {("pipe", 0): capture, ("pipe", 1): new_capture, ("rotation", 1): new_capture}
    stored_streams = group_by_stream(manifest["events"])
    streams = group_by_stream(cluster.read_results(len(stored_streams) + len(live_inputs)))
    for result in eagerpipe.read_results(eagerpipe.Cluster(cluster.directory)):
        chunk_event = result.parse_events()[-1]
        assert (result.sequence, result.is_last) == (chunk_event["sequence"], chunk_event["chunk"]["is_last"])

    # A new destination gets every result, and the stored one has exactly the stored results.
    assert group_by_stream(export_results(cluster, "sink-cursors", tmp_path / "export")) == streams
    new_streams = group_by_stream(export_results(cluster, "file-cursors", directory / "export"))
    assert streams == {key: stored_streams.get(key, []) + new_streams.get(key, []) for key in streams}

    for name, chunk_bytes in manifest["chunk_sizes"].items():
        expected = analyze(capture, "--stream", name, "--chunk-bytes", chunk_bytes)
        stored, new = stored_streams[name, 0], new_streams.pop((name, 0))
        assert get_chunks(stored + new) == get_chunks(expected)
        # The release could emit an event one chunk earlier, and gave a flow the time of the packet after its timeout.
        stored, new, expected = map(remove_positions, (stored, new, expected))
        assert new == expected[len(stored) :]
        assert list(map(select_released_fields, stored)) == list(map(select_released_fields, expected[: len(stored)]))
    for (name, generation), path in live_inputs.items():
        expected = analyze(path, "--stream", name)
        assert remove_positions(new_streams.pop((name, generation))) == remove_positions(expected)
    assert new_streams == {}
