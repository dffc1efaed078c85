"""A directory's file is overwritten in place, as by `rsync --inplace`. The tap waits for its writer."""

import os
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster
from numbered_packets import (
    PCAP_HEADER,
    PCAPNG_HEADER,
    build_record,
    check_delivery,
    make_names,
    read_delivery,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER
from test_tap_directory import build_cycle, build_padded_capture, overwrite_in_place

WAIT_MESSAGE = "is being overwritten in place"


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    (tmp_path / "captures").mkdir()
    (tmp_path / "captures/ring0").touch()
    return tmp_path / "captures/ring0"


def send_during_overwrite(cluster: Cluster, path: Path) -> str:
    """Returns stderr."""
    result = cluster.run("send", path.parent, check=False)
    assert (result.returncode, WAIT_MESSAGE in result.stderr) == (1, True), result.stderr
    return result.stderr


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("is_pcapng", [False, True])
def test_each_cycle_is_sent_once(cluster: Cluster, path: Path, is_followed: bool, is_pcapng: bool) -> None:
    names, tap = [], None
    if is_followed:
        tap = cluster.start(
            "send", "--follow", "--flush-interval-ms", 20, path.parent, stderr=subprocess.PIPE, text=True
        )
    for cycle, packet_count in enumerate((2000, 2000, 1500)):
        names += make_names(f"cycle{cycle}", packet_count)
        records = [build_record(name, 1_700_000_000 + 60 * cycle, is_pcapng) for name in names[-packet_count:]]
        content = (PCAPNG_HEADER if is_pcapng else PCAP_HEADER) + b"".join(records)
        with path.open("r+b", buffering=0) as file:
            file.write(content[: len(content) // 3])
            if cycle > 0:
                assert any(WAIT_MESSAGE in line for line in tap.stderr) if tap else send_during_overwrite(cluster, path)
            file.write(content[file.tell() :])
            file.truncate()
        wait_for_query(cluster, names[-1]) if tap else cluster.run("send", path.parent)
    if tap:
        tap.terminate()
        assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


def test_writer_pauses_within_the_last_packet(cluster: Cluster, path: Path) -> None:
    """Only the open file shows that the last packet's name is not "ned-9"."""
    old_names, names = make_names("old", 10), make_names("new", 10)
    path.write_bytes(build_cycle(0, old_names))
    cluster.run("send", path.parent)
    content = build_cycle(1, names)
    with path.open("r+b", buffering=0) as file:
        file.write(content[: content.index(b"w-9")])
        send_during_overwrite(cluster, path)
        file.write(content[file.tell() :])
    cluster.run("send", path.parent)
    check_delivery(cluster, old_names + names)


@pytest.mark.parametrize("preallocated_bytes", [0, 10_000])
def test_writer_pauses_within_the_old_last_packet(cluster: Cluster, path: Path, preallocated_bytes: int) -> None:
    old_names, names = make_names("old", 10), make_names("new", 12)
    path.write_bytes(build_cycle(0, old_names, b"x" * 200).ljust(preallocated_bytes, b"\0"))
    cluster.run("send", path.parent, check=False)
    content = build_cycle(1, names, b"y" * 207)
    with path.open("r+b", buffering=0) as file:
        # The ninth new record ends within the last old one.
        file.write(build_cycle(1, names[:9], b"y" * 207))
        send_during_overwrite(cluster, path)
        file.write(content[file.tell() :])
    cluster.run("send", path.parent, check=False)
    check_delivery(cluster, old_names + names)


def test_writer_that_closes_before_the_last_block_repeats_no_packet(cluster: Cluster, path: Path) -> None:
    cycles = [make_names(f"cycle{cycle}", 10) for cycle in range(2)]
    for cycle, names in enumerate(cycles):
        content = PCAPNG_HEADER + b"".join(build_record(name, 1_700_000_000 + cycle, True) for name in names)
        for statistics in (b"", struct.pack("<6I", 5, 24, 0, 1, cycle, 24)):
            overwrite_in_place(path, content + statistics)
            cluster.run("send", path.parent, check=False)
    check_delivery(cluster, cycles[0] + cycles[1])


@pytest.mark.parametrize("cycle_numbers", [(5, 9, 1, 10), (0, 0, 0, 0)], ids=["clock_steps", "stopped_clock"])
def test_shorter_cycles_without_truncation_are_counted(cluster: Cluster, path: Path, cycle_numbers: list[int]) -> None:
    cycles = [make_names(f"cycle{index}", count) for index, count in enumerate((10, 8, 6, 10))]
    messages = []
    for number, names in zip(cycle_numbers, cycles, strict=True):
        overwrite_in_place(path, build_padded_capture(names, [1_700_000_000 + 1000 * number] * len(names), b""))
        messages.append(cluster.run("send", path.parent, check=False).stderr)
    assert ["at least 1 packets" in message for message in messages] == [False, False, True, True]
    check_delivery(cluster, cycles[0] + cycles[3], dropped_count=2)


def test_shorter_cycle_is_sent_after_its_truncation(cluster: Cluster, path: Path) -> None:
    old_names, names = make_names("old", 10), make_names("new", 5)
    path.write_bytes(build_cycle(0, old_names))
    cluster.run("send", path.parent)
    overwrite_in_place(path, build_cycle(1, names))
    send_during_overwrite(cluster, path)
    os.truncate(path, len(build_cycle(1, names)))
    cluster.run("send", path.parent)
    check_delivery(cluster, old_names + names)


def test_unread_growth_of_the_old_capture_is_counted(cluster: Cluster, path: Path) -> None:
    old_names, names = make_names("old", 20), make_names("new", 30)
    path.write_bytes(build_cycle(0, old_names[:10]))
    cluster.run("send", path.parent)
    overwrite_in_place(path, build_cycle(0, old_names))
    overwrite_in_place(path, build_cycle(1, names[:5]))
    assert "at least 1 packets" in send_during_overwrite(cluster, path)
    overwrite_in_place(path, build_cycle(1, names))
    cluster.run("send", path.parent)
    check_delivery(cluster, old_names[:10] + names, dropped_count=1)


def test_overwrite_of_a_partly_sent_file_repeats_nothing_after_a_kill(cluster: Cluster, path: Path) -> None:
    old_names, names = make_names("old", 2000), make_names("new", 2000)
    path.write_bytes(build_cycle(0, old_names, b"x" * 1000))
    tap = cluster.start("send", "--spool-bytes", 200_000, "--chunk-bytes", 20_000, "--rate-mbit-s", 0.2, path.parent)
    wait_for_query(cluster, old_names[0])
    tap.kill()
    tap.wait()
    overwrite_in_place(path, build_cycle(10, names[:13], b"x" * 1000))
    send_during_overwrite(cluster, path)
    overwrite_in_place(path, build_cycle(10, names, b"x" * 1000))
    cluster.run("send", path.parent)
    delivery = read_delivery(cluster)
    assert set(delivery.counts.values()) == {1} and delivery.counts.keys() >= set(names)
    assert delivery.counts.total() == 4000 or delivery.dropped_count > 0


@pytest.mark.parametrize("packet_count", [10, 100])
@pytest.mark.parametrize("order", ["monotonic", "clock_step", "reordered"])
def test_file_that_is_first_read_during_an_overwrite(
    cluster: Cluster, path: Path, order: str, packet_count: int
) -> None:
    old_names, names = make_names("old", packet_count), make_names("new", packet_count)
    offsets_s = [2, 0, 1, *range(3, packet_count)] if order == "reordered" else list(range(packet_count))
    times_s = [1_700_001_000 + offset_s for offset_s in offsets_s]
    path.write_bytes(build_cycle(2 if order == "clock_step" else 0, old_names, b"x" * 100))
    for count in (3, 6, packet_count):
        overwrite_in_place(path, build_padded_capture(names[:count], times_s[:count], b"y" * 100))
        send_during_overwrite(cluster, path) if count == 6 else cluster.run("send", path.parent)
    check_delivery(cluster, old_names[3:] + names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without the old capture, its bytes look like new ones")
def test_first_read_within_a_packet_adds_no_mixed_one(cluster: Cluster, path: Path) -> None:
    old_names, names = make_names("old", 10), make_names("new", 10)
    path.write_bytes(build_cycle(0, old_names, b"x" * 100))
    overwrite_in_place(path, build_cycle(10, names[:5], b"y" * 100)[:-50])
    cluster.run("send", path.parent)
    overwrite_in_place(path, build_cycle(10, names, b"y" * 100))
    if "has changed in place" not in cluster.run("send", path.parent).stderr:
        pytest.fail("the tap does not report the change")
    check_delivery(cluster, old_names[5:] + names)


EDITS = {
    "early": (b"query-10\0", b"edits-10\0"),
    "late": (b"query-100\0", b"edits-100\0"),
    "first_time": tuple(time_s.to_bytes(4, "little") for time_s in (1_700_000_000, 1_699_999_999)),
}


@pytest.mark.parametrize("edit", EDITS)
def test_edited_copy_is_sent_and_reported_and_counts_no_drop(cluster: Cluster, path: Path, edit: str) -> None:
    """It has the inode and the size of a sent file."""
    content = build_cycle(0, make_names("query", 200))
    path.write_bytes(content)
    cluster.run("send", path.parent)
    path.write_bytes(content.replace(*EDITS[edit], 1))
    assert "has changed in place" in cluster.run("send", path.parent).stderr
    assert cluster.run("send", path.parent).stderr == ""
    delivery = read_delivery(cluster)
    edited_name = "query-0" if edit == "first_time" else EDITS[edit][1][:-1].decode()
    assert (delivery.counts[edited_name], delivery.dropped_count) == (2 if edit == "first_time" else 1, 0)
