"""An upgrade repeats no event of a result whose first pieces fill the sink, and must be deleted before it can end.

Run as a program with the build of 0.2.0, this module writes its archive; see docs/testing.md.
"""

import sys
from pathlib import Path

import eagerpipe
from conftest import SOURCE_DIRECTORY, TIMEOUT_S, Cluster, parse_lines, wait_until
from numbered_packets import build_capture, make_names
from stored_data import CONFIG, list_node_names, list_streams, restore_archive, store_nodes, write_archive

NAMES = make_names("q", 40_000)


def is_route_suspended(cluster: Cluster) -> bool:
    statuses = [cluster.request(node["name"], "/status") for node in cluster.get_nodes("sink")]
    return any(shard["role"]["suspension_count"] > 0 for status in statuses for shard in status["shards"])


def test_each_query_has_one_event(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    archive_path = SOURCE_DIRECTORY / "tests/stored_data/0.2.0-full-sink.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks"):
        wait_until(lambda: is_route_suspended(cluster), "the replay has found no space")

    output_directory = tmp_path / "export"
    exporter = cluster.start("export", "--consumer", "archive", "--to", output_directory, "--rotate-interval-s", 1)
    wait_until(lambda: list_streams(cluster)[0]["state"] == "finished", "the stream has finished")
    exporter.terminate()
    assert exporter.wait(TIMEOUT_S) == 0
    cluster.run("export", "--consumer", "archive", "--to", output_directory, "--once")

    events = [event for path in output_directory.glob("*.jsonl") for event in parse_lines(path.read_text())]
    assert sorted(event["dns"]["rrname"] for event in events if event["event_type"] == "dns") == sorted(NAMES)
    assert "error" not in {event["event_type"] for event in events}
    assert len({event["event_index"] for event in events}) == len(events)


def write_full_sink(cluster: Cluster, directory: Path) -> None:
    cluster.run("consumer", "create", "archive")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "large") as tap:
        tap.send_chunk(build_capture(NAMES), True)
    wait_until(lambda: is_route_suspended(cluster), "the sink is full")
    manifest = {"addresses": [], "cluster_id": cluster.request("controller-0", "/summary")["cluster_id"]}
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_full_sink)
