"""The files of a directory overlap in packet time, and their stream has one clock."""

import gzip
import os
import resource
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster
from numbered_packets import PCAPNG_HEADER, build_record, check_delivery, make_names, read_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_directory import build_padded_capture

START_TIME_S = 1_700_000_000


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def write_file(directory: Path, writer: int, index: int, is_copied: bool = False) -> list[str]:
    """Each writer has one flow, with a packet every 10 s. A copy has another modification time."""
    times_s = [START_TIME_S + 130 * writer + 600 * index + 10 * step for step in range(60)]
    names, path = make_names(f"writer{writer}-{index}", 60), directory / f"eth{writer}-{index}.pcap"
    capture = build_padded_capture(names, times_s, b"")
    capture = capture.replace(struct.pack(">2H", 40_000, 53), struct.pack(">2H", 40_000 + writer, 53))
    path.write_bytes(gzip.compress(capture) if is_copied else capture)
    os.utime(path, (1000 - 10 * writer + index if is_copied else times_s[-1],) * 2)
    return names


def count_flows(cluster: Cluster, generation_count: int) -> int:
    return len(cluster.read_results(generation_count, "--event-type", "flow"))


@pytest.mark.parametrize("is_copied", [False, True])
def test_backlog_of_three_writers_splits_no_flow(
    cluster: Cluster, directory: Path, tmp_path: Path, is_copied: bool
) -> None:
    names = [
        name for writer in range(3) for index in range(3) for name in write_file(directory, writer, index, is_copied)
    ]
    assert cluster.run("send", directory).stderr == ""
    cluster.run("send", "--spool-directory", tmp_path / "other-host", directory)
    check_delivery(cluster, names)
    assert count_flows(cluster, 1) == 3


def test_many_overlapping_files_need_few_descriptors(cluster: Cluster, directory: Path) -> None:
    names = []
    for index in range(500):
        names += make_names(f"session{index}", 3)
        times_s = [START_TIME_S + index % 7 + 100 * step for step in range(3)]
        (directory / f"{index}.pcap").write_bytes(build_padded_capture(names[-3:], times_s, b""))
    cluster.run("send", directory, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200)))
    check_delivery(cluster, names)


def test_file_that_arrives_after_an_overlapping_one_is_reported(cluster: Cluster, directory: Path) -> None:
    write_file(directory, 0, 0)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory, stderr=subprocess.PIPE, text=True)
    wait_for_query(cluster, "writer0-0-50")
    write_file(directory, 1, 0)
    assert any("overlaps the packet times" in line for line in tap.stderr)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tap does not wait for another writer's files")
def test_files_of_two_writers_that_arrive_in_turn_split_no_flow(cluster: Cluster, directory: Path) -> None:
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    for index in range(2):
        for writer in range(2):
            wait_for_query(cluster, write_file(directory, writer, index)[50])
    tap.terminate()
    assert count_flows(cluster, 1) == 2


def test_wrong_future_time_does_not_reorder_one_writer(cluster: Cluster, directory: Path) -> None:
    names = make_names("query", 120)
    times_s = [START_TIME_S + 10 * step + 10**6 * (step == 5) for step in range(120)]
    for index in (0, 60):
        (directory / f"{index}.pcap").write_bytes(
            build_padded_capture(names[index : index + 60], times_s[index : index + 60], b"")
        )
    cluster.run("send", directory)
    assert [name for name in read_delivery(cluster).counts if name != names[5]] == names[:5] + names[6:]


def test_drop_counters_of_interleaved_files_count_once(cluster: Cluster, directory: Path) -> None:
    names = []
    for writer in range(2):
        content = PCAPNG_HEADER
        for step in range(1, 4):
            names.append(f"writer{writer}-{step}")
            time_s = START_TIME_S + 100 * step + writer
            content += build_record(names[-1], time_s, is_pcapng=True)
            content += struct.pack("<5IHHQII", 5, 40, 0, *divmod(time_s * 10**6, 1 << 32), 5, 8, 10 * step, 0, 40)
        (directory / f"{writer}.pcapng").write_bytes(content)
    cluster.run("send", directory)
    check_delivery(cluster, names, dropped_count=60)
