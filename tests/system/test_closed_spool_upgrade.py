"""The spool of a followed directory whose tap of 0.1.0 was killed repeatedly, with and without a `stream close`.

Run as a program with the build of 0.1.0, this module writes its archive; see docs/testing.md.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import SOURCE_DIRECTORY, Cluster, parse_lines, wait_until
from numbered_packets import build_capture, make_names, read_delivery
from stored_data import CONFIG, list_node_names, restore_archive, store_nodes, write_archive
from test_known_issues_streams import mark_known_issue

RELEASED_RUN_COUNT = 3


def list_queries(file_index: int) -> list[str]:
    return make_names(f"file{file_index}", 100)


def write_file(input_directory: Path, file_index: int) -> None:
    path = input_directory / f"{file_index}.pcap"
    path.write_bytes(build_capture(list_queries(file_index)))
    os.utime(path, (1_700_000_000 + file_index,) * 2)


def send_file(cluster: Cluster, directory: Path, stream_name: str, file_index: int) -> subprocess.Popen[bytes]:
    """Starts a tap, and returns it once the file's last packet has its result."""
    write_file(directory / stream_name, file_index + 1)  # 0.1.0 reads a file once a newer one exists.
    last_query = list_queries(file_index)[-1]
    options = ("--follow", "--flush-interval-ms", 100, "--spool-directory", directory / "spool")
    tap = cluster.start("send", *options, directory / stream_name)

    def has_last_result() -> bool:
        events = parse_lines(cluster.run("results", "--stream", stream_name).stdout)
        return any(event["dns"]["rrname"] == last_query for event in events if event["event_type"] == "dns")

    wait_until(has_last_result, f"{last_query} has its result")
    return tap


@pytest.mark.parametrize(
    "stream_name", ["open", pytest.param("closed", marks=mark_known_issue("no generation ends in the spool"))]
)
def test_spool_of_a_killed_released_tap_repeats_nothing(start_cluster, tmp_path, stream_name):
    cluster = start_cluster(CONFIG)
    archive_path = SOURCE_DIRECTORY / "tests/stored_data/0.1.0-closed-spool.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks"):
        cluster.wait_until_healthy()
    old_counts = read_delivery(cluster, stream_name).counts
    send_file(cluster, tmp_path / "archive", stream_name, RELEASED_RUN_COUNT)
    counts = read_delivery(cluster, stream_name).counts
    assert all(counts[name] == 1 for name in list_queries(RELEASED_RUN_COUNT))
    if repeated_names := [name for name, count in old_counts.items() if counts[name] > count]:
        pytest.fail(f"{len(repeated_names)} packets are repeated, from {repeated_names[0]} on")


def write_spools(cluster: Cluster, directory: Path) -> None:
    for stream_name in ("open", "closed"):
        (directory / stream_name).mkdir()
        write_file(directory / stream_name, 0)
        for index in range(RELEASED_RUN_COUNT):
            if (stream_name, index) == ("closed", 1):
                cluster.run("stream", "close", stream_name)
            tap = send_file(cluster, directory, stream_name, index)
            time.sleep(2)  # The tap has got every acknowledgment.
            tap.kill()
            tap.wait()
    manifest = {"cluster_id": cluster.request("controller-0", "/summary")["cluster_id"], "addresses": []}
    cluster.kill(*list_node_names(cluster))
    store_nodes(cluster, directory, manifest)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_spools)
