"""Sends directories whose files change, through real clusters. test_tap_property.py combines such changes at random."""

import gzip
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import SOURCE_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, wait_until
from file_faults import wait_until_stopped
from numbered_packets import (
    MERGED_DUPLICATES,
    PCAP_HEADER,
    PCAPNG_HEADER,
    build_capture,
    build_record,
    build_records,
    check_delivery,
    make_names,
    read_delivery,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def test_growing_late_and_last_files_are_sent_without_a_newer_one(cluster: Cluster, directory: Path) -> None:
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    with (directory / "growing.pcap").open("wb", buffering=0) as file:
        file.write(build_capture(["first", "second"])[:-5])
        wait_for_query(cluster, "first")
        (directory / "late.pcap").write_bytes(build_capture(["late"]))
        os.utime(directory / "late.pcap", (1, 1))
        wait_for_query(cluster, "late")
        file.write(build_records(["second"])[-5:] + build_records(["last"]))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, ["first", "late", "second", "last"])


def test_reruns_send_only_what_is_new(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = make_names("a", 100)
    (directory / "a.pcap").write_bytes(build_capture(names[:70]))
    cluster.run("send", directory)
    namesake = tmp_path / "other" / directory.name
    namesake.mkdir(parents=True)
    # It starts with the same packet, and is shorter.
    (namesake / "a.pcap").write_bytes(build_capture(["a-0", "other"]))
    cluster.run("send", namesake)
    (directory / "a.pcap").unlink()
    (directory / "a.pcap.gz").write_bytes(gzip.compress(build_capture(names)))
    (directory / "b.pcap").write_bytes(build_capture(["b"]))
    for path in (directory, namesake, directory):
        cluster.run("send", path)
    assert read_delivery(cluster).counts == dict.fromkeys([*names, "other", "b"], 1) | {"a-0": 2}
    assert {event["generation"] for event in cluster.read_results(3)} == {0, 1, 2}


def test_rerun_on_another_host_sends_only_what_is_new(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    for index in range(3):
        (directory / f"{index // 2}.pcap").write_bytes(build_capture(make_names(f"file{index // 2}", 100)))
        cluster.run("send", "--spool-directory", tmp_path / f"host{index}", directory)
    check_delivery(cluster, make_names("file0", 100) + make_names("file1", 100))


def test_shorter_file_is_sent_only_if_its_end_differs(cluster: Cluster, directory: Path) -> None:
    names = make_names("a", 1000)
    for index, content in enumerate((names, names[:700], [*names[:600], "other"], [*names[:600], "other"])):
        (directory / f"{index}.pcap").write_bytes(build_capture(content))
        cluster.run("send", directory)
    (directory / "0.pcap").unlink()
    result = cluster.run("send", directory, check=False)
    assert (result.returncode, result.stderr.count("is not sent")) == (ExitCode.BAD_INPUT, 1)
    expected = dict.fromkeys([*names, "other"], 1) | dict.fromkeys(names[:600], 2)
    assert read_delivery(cluster).counts == expected


def test_followed_directory_without_its_ledger_repeats_nothing(
    cluster: Cluster, directory: Path, tmp_path: Path
) -> None:
    for index, spool_name in enumerate(("first", "first", "second", "third")):
        for path in directory.iterdir() if spool_name == "third" else []:
            path.unlink()
        (directory / f"{index}.pcap").write_bytes(build_capture([f"file{index}"]))
        options = ("--follow", "--flush-interval-ms", 20, "--spool-directory", tmp_path / spool_name)
        tap = cluster.start("send", *options, directory, stderr=subprocess.PIPE, text=True)
        wait_for_query(cluster, f"file{index}")
        tap.terminate()
        assert "has no ledger" not in tap.communicate(timeout=TIMEOUT_S)[1]
    check_delivery(cluster, [f"file{index}" for index in range(4)])


def test_ring_that_came_round_without_a_tap_is_reported(cluster: Cluster, directory: Path) -> None:
    for cycle in (0, 2):
        for index in range(2):
            (directory / f"ring{index}").write_bytes(build_capture([f"cycle{cycle}-{index}"]))
        tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory, stderr=subprocess.PIPE, text=True)
        wait_for_query(cluster, f"cycle{cycle}-1")
        tap.terminate()
        stderr = tap.communicate(timeout=TIMEOUT_S)[1]
    assert (tap.returncode, "at least 1 packets are dropped" in stderr) == (1, True)
    check_delivery(cluster, ["cycle0-0", "cycle0-1", "cycle2-0", "cycle2-1"], dropped_count=1)


def test_truncated_last_record_is_counted_once(cluster: Cluster, directory: Path) -> None:
    (directory / "a.pcap").write_bytes(build_capture(["cut"])[:-1])
    for _ in range(2):
        assert "truncated capture" in cluster.run("send", directory, check=False).stderr
    check_delivery(cluster, [])
    (directory / "b.pcap").write_bytes(build_capture(["next"]))
    (directory / "a.pcap").unlink()
    for _ in range(2):
        cluster.run("send", directory)
    check_delivery(cluster, ["next"], dropped_count=1)


def test_old_files_are_not_read_again(cluster: Cluster, directory: Path) -> None:
    names = make_names("old", 10_000)
    for name in names:
        (directory / f"{name}.pcap").write_bytes(build_capture([name]))
    cluster.run("send", directory)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    for name in ("new-0", "new-1"):
        (directory / f"{name}.pcap").write_bytes(build_capture([name]))
        wait_for_query(cluster, name)
    counters = dict(line.split(": ") for line in Path(f"/proc/{tap.pid}/io").read_text().splitlines())
    assert int(counters["syscr"]) < len(names) / 2
    check_delivery(cluster, [*names, "new-0", "new-1"])


def test_stop_with_a_backlog_sends_every_file(cluster: Cluster, directory: Path) -> None:
    names = make_names("backlog", 6000)
    for index in range(0, len(names), 1000):
        (directory / f"{index}.pcap").write_bytes(build_capture(names[index : index + 1000]))
    tap = cluster.start("send", "--follow", "--spool-bytes", 65_536, "--rate-mbit-s", 2, directory)
    wait_for_query(cluster, names[0])
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("tcpdump"), reason="capturing needs tcpdump and CAP_NET_RAW")
def test_tcpdump_with_compression(cluster: Cluster, directory: Path) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
        command = ["tcpdump", "-i", "lo", "-Z", "root", "-B", "32768", "-c", "600", "-C", "1", "-z", "gzip", "-w"]
        command += [str(directory / "part"), f"udp and src host 127.0.0.1 and port {receiver.getsockname()[1]}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tcpdump:
            assert tcpdump.stderr is not None and b"listening on lo" in tcpdump.stderr.readline()
            for _ in range(600):
                receiver.sendto(os.urandom(6000), receiver.getsockname())
            assert tcpdump.wait(TIMEOUT_S) == 0
    wait_until(
        lambda: sorted(path.suffix for path in directory.iterdir()) == ["", ".gz", ".gz", ".gz"], "gzip has ended"
    )
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    chunks = [event["chunk"] for event in cluster.read_results(1, "--event-type", "chunk")]
    assert [sum(chunk[key] for chunk in chunks) for key in ("packet_count", "dropped_packet_count")] == [600, 0]


def test_empty_file_that_is_flushed_and_moved_away_is_sent(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    (directory / "buffered.pcap").touch()
    (directory / "marker.pcap").write_bytes(build_capture(["marker"]))
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, "marker")
    tap.send_signal(signal.SIGSTOP)
    wait_until_stopped(tap.pid)
    (directory / "buffered.pcap").write_bytes(build_capture(["buffered"]))
    (directory / "buffered.pcap").rename(tmp_path / "archived.pcap")
    tap.send_signal(signal.SIGCONT)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, ["marker", "buffered"])


@pytest.mark.parametrize("is_pcapng", [False, True])
def test_packets_after_damage_are_sent(cluster: Cluster, directory: Path, is_pcapng: bool) -> None:
    names = make_names("query", 6000)
    records = [bytearray(build_record(name, is_pcapng=is_pcapng)) for name in names]
    length_offset = 4 if is_pcapng else 8
    records[100][length_offset + 3] = 0x7F
    records[2000][length_offset + 1] = 0x10
    records[5000] = bytearray(len(records[5000]))
    header = PCAPNG_HEADER if is_pcapng else PCAP_HEADER
    for count in (101, 6000, 6000):
        (directory / "a.pcap").write_bytes(header + b"".join(records[:count]))
        assert cluster.run("send", directory, check=False).returncode == ExitCode.BAD_INPUT
    check_delivery(cluster, [name for index, name in enumerate(names) if index not in (100, 2000, 5000)], 3)


def test_preallocated_file_is_sent_as_it_is_filled(cluster: Cluster, directory: Path) -> None:
    names = make_names("query", 100)
    (directory / "a.pcap").write_bytes(bytes(100_000))
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    for count, partial_bytes in ((10, 0), (20, 4), (30, 30), (100, 0)):
        tap.send_signal(signal.SIGSTOP)
        wait_until_stopped(tap.pid)
        with (directory / "a.pcap").open("r+b") as file:
            file.write(build_capture(names)[: len(build_capture(names[:count])) + partial_bytes])
        tap.send_signal(signal.SIGCONT)
        wait_for_query(cluster, names[count - 1])
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


@pytest.mark.parametrize("file_format", ["pcap", "pcapng", "gzip"])
def test_preallocated_file_of_a_buffering_writer(cluster: Cluster, directory: Path, file_format: str) -> None:
    names = make_names("query", 3000)
    is_pcapng = file_format == "pcapng"
    records = [build_record(name, is_pcapng=is_pcapng) for name in names]
    content = (PCAPNG_HEADER if is_pcapng else PCAP_HEADER) + b"".join(records)
    content = gzip.compress(content) if file_format == "gzip" else content
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    with (directory / "capture").open("wb", buffering=0) as file:
        file.truncate(1 << 20)
        for part in range(5):
            file.write(content[file.tell() : len(content) * (part + 1) // 5 + 3])
            wait_for_query(cluster, names[part * 600 + 300])
        wait_for_query(cluster, names[-1])
        file.truncate()
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


def build_padded_capture(names: list[str], times_s: list[int], padding: bytes) -> bytes:
    packets = [build_record(name)[16:] + padding for name in names]
    records = (struct.pack("<4I", time_s, 0, len(p), len(p)) + p for time_s, p in zip(times_s, packets, strict=True))
    return PCAP_HEADER + b"".join(records)


@pytest.mark.parametrize("early_index", [1, 50])
def test_truncated_file_with_an_equal_end_is_sent_whole(cluster: Cluster, directory: Path, early_index: int) -> None:
    """Its clock steps back to the time of the old capture."""
    cycles = [make_names("cycle0", 100), make_names("cycle1", 100)]
    times_s = [[1_700_000_100] * 100, [1_700_003_600] * early_index + [1_700_000_000] * (100 - early_index)]
    for names, cycle_times_s in zip(cycles, times_s, strict=True):
        (directory / "ring0").write_bytes(build_padded_capture(names, cycle_times_s, b"padding" * 10))
        cluster.run("send", directory)
    check_delivery(cluster, cycles[0] + cycles[1])


def test_file_whose_last_packets_are_out_of_order_is_overwritten_in_place(cluster: Cluster, directory: Path) -> None:
    path, old_names, names = directory / "ring0", make_names("old", 200), make_names("new", 200)
    path.write_bytes(build_padded_capture(old_names, [1_700_000_000] * 198 + [1_700_000_002, 1_700_000_001], b""))
    cluster.run("send", directory)
    for count in (100, 200):
        with path.open("r+b") as file:
            file.write(build_padded_capture(names[:count], [1_700_000_060] * count, b""))
        cluster.run("send", directory, check=count == 200)
    check_delivery(cluster, old_names + names)


def test_file_overwritten_in_place_within_a_microsecond(cluster: Cluster, directory: Path) -> None:
    path, old_names, names = directory / "ring0", make_names("old", 200), make_names("new", 200)
    path.write_bytes(build_capture(old_names))
    cluster.run("send", directory)
    for count in (100, 200):
        with path.open("r+b") as file:
            file.write(build_capture(names[:count]))
        cluster.run("send", directory, check=False)
    assert sorted(read_delivery(cluster).counts.elements()) == sorted(old_names + names)


def overwrite_in_place(path: Path, content: bytes) -> None:
    with path.open("r+b") as file:
        file.write(content)


def test_truncated_file_with_the_same_traffic_is_sent_whole(cluster: Cluster, directory: Path) -> None:
    names = make_names("query", 10)
    for time_s in (1_700_000_000, 1_700_000_060):
        (directory / "ring0").write_bytes(build_padded_capture(names, [time_s] * 10, b""))
        cluster.run("send", directory)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 2)


def build_cycle(cycle: int, names: list[str], padding: bytes = b"") -> bytes:
    return build_padded_capture(names, [1_700_000_000 + 1000 * cycle + index for index in range(len(names))], padding)


def test_edited_copy_with_the_old_times_and_last_packet_is_sent_whole(cluster: Cluster, directory: Path) -> None:
    for prefix in ("old", "new"):
        (directory / "capture").write_bytes(build_cycle(0, [*make_names(prefix, 10), "last"]))
        cluster.run("send", directory)
    assert read_delivery(cluster).counts == dict.fromkeys(make_names("old", 10) + make_names("new", 10), 1) | {
        "last": 2
    }


def test_preallocated_ring_counts_each_packet_that_it_withholds(cluster: Cluster, directory: Path) -> None:
    cycles = [make_names(f"cycle{cycle}", 10) for cycle in range(3)]
    for cycle, names in enumerate(cycles):
        (directory / "ring0").write_bytes(build_cycle(cycle, names, bytes(6)).ljust(10_000, b"\0"))
        cluster.run("send", directory, check=False)
    check_delivery(cluster, [name for names in cycles for name in names[:-1]], dropped_count=2)


def test_ring_that_is_first_read_after_a_write_into_an_old_header(cluster: Cluster, directory: Path) -> None:
    path, old_names = directory / "ring0", make_names("old", 10)
    path.write_bytes(build_cycle(0, old_names))
    overwrite_in_place(path, build_cycle(1, ["new-0"], b"xxxx"))
    cluster.run("send", directory, check=False)
    assert set(old_names[2:]) <= read_delivery(cluster).counts.keys()


def test_ring_whose_header_changes_before_its_packets(cluster: Cluster, directory: Path) -> None:
    path, names = directory / "ring0", make_names("old", 10)
    path.write_bytes(build_cycle(0, names))
    cluster.run("send", directory)
    overwrite_in_place(path, PCAP_HEADER[:16] + (60_000).to_bytes(4, "little"))
    cluster.run("send", directory, check=False)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def test_captures_that_are_concatenated_out_of_order_are_sent_once(cluster: Cluster, directory: Path) -> None:
    path, names = directory / "joined", make_names("query", 400)
    for count in (200, 200, 400):
        path.write_bytes(build_cycle(1, names[:100]) + build_cycle(0, names[100:count]))
        cluster.run("send", directory)
    (directory / "joined.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()
    cluster.run("send", directory)
    check_delivery(cluster, names)


@pytest.mark.parametrize("change", ["repair", "extension", "edit"])
def test_changed_copy_of_concatenated_captures_is_sent(cluster: Cluster, directory: Path, change: str) -> None:
    path, names = directory / "joined", make_names("query", 2100)
    content = old_content = build_cycle(5, names[:100]) + build_cycle(0, names[100:])
    if change == "repair":
        old_content = content[:4096] + bytes(65_536) + content[69_632:]
    elif change == "extension":
        content = content.replace(b"query-99\0", b"edits-99\0") + build_cycle(6, ["appended"])
        names += ["edits-99", "appended"]
    else:
        content = content.replace(b"query-100\0", b"edits-100\0")
        names += ["edits-100"]
    for version in (old_content, content):
        path.write_bytes(version)
        cluster.run("send", directory, check=False)
    assert read_delivery(cluster).counts.keys() - {MERGED_DUPLICATES} == set(names)
    cluster.run("send", directory)


@pytest.mark.parametrize(("header", "field_offset"), [(PCAP_HEADER, 20), (PCAPNG_HEADER, 36)], ids=["pcap", "pcapng"])
def test_file_with_a_corrected_link_type_is_sent_again(
    cluster: Cluster, directory: Path, header: bytes, field_offset: int
) -> None:
    names = make_names("query", 10)
    records = b"".join(
        build_record(name, 1_700_000_000 + index, header == PCAPNG_HEADER) for index, name in enumerate(names)
    )
    for version in (header[:field_offset] + b"\1" + header[field_offset + 1 :], header):
        (directory / "capture").write_bytes(version + records)
        cluster.run("send", directory)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def build_pcapng_header(link_types: list[int], section_option: bytes = b"") -> bytes:
    size = 28 + len(section_option)
    section = struct.pack("<IIIHHq", 0x0A0D0D0A, size, 0x1A2B3C4D, 1, 0, -1) + section_option + struct.pack("<I", size)
    return section + b"".join(struct.pack("<IIHHII", 1, 20, link_type, 0, 65535, 20) for link_type in link_types)


def build_pcap_header(link_type: int, snapshot_bytes: int = 65535) -> bytes:
    return PCAP_HEADER[:16] + struct.pack("<II", snapshot_bytes, link_type)


NAME_BLOCK = struct.pack("<4I", 4, 16, 0, 16)
APPLICATION_OPTION = struct.pack("<HH8sI", 4, 7, b"Editcap", 0)
# The packets have link type 101, so those after a header with link type 1 give no query.
HEADER_VERSIONS = {
    "link_type": (build_pcap_header(1), build_pcap_header(101)),
    "snapshot_length": (build_pcap_header(101), build_pcap_header(101, 262_144)),
    "link_type_and_snapshot_length": (build_pcap_header(1), build_pcap_header(101, 262_144)),
    "link_type_and_option": (build_pcapng_header([1]), build_pcapng_header([101], APPLICATION_OPTION)),
    "link_type_before_a_name_block": (build_pcapng_header([1]) + NAME_BLOCK, build_pcapng_header([101]) + NAME_BLOCK),
    "one_of_two_link_types": (build_pcapng_header([1, 113]), build_pcapng_header([101, 113])),
    "unused_link_type": (build_pcapng_header([101, 1]), build_pcapng_header([101, 113])),
}


@pytest.mark.parametrize("interval_s", [0, 1])
@pytest.mark.parametrize("change", HEADER_VERSIONS)
def test_changed_header_sends_the_packets_again_only_with_another_link_type(
    cluster: Cluster, directory: Path, change: str, interval_s: int
) -> None:
    names = make_names("query", 10)
    for header in HEADER_VERSIONS[change]:
        is_pcapng = header[:4] == PCAPNG_HEADER[:4]
        records = (
            build_record(name, 1_700_000_000 + index * interval_s, is_pcapng) for index, name in enumerate(names)
        )
        (directory / "capture").write_bytes(header + b"".join(records))
        cluster.run("send", directory)
    cluster.run("send", directory)
    delivery = read_delivery(cluster)
    assert (delivery.counts, delivery.dropped_count) == (dict.fromkeys(names, 1), 0)


def test_clock_step_within_a_capture_that_overwrites_a_sent_one(cluster: Cluster, directory: Path) -> None:
    path, old_names, names = directory / "ring0", make_names("old", 100), make_names("new", 100)
    path.write_bytes(build_cycle(0, old_names))
    cluster.run("send", directory)
    content = build_cycle(2, names[:10]) + build_cycle(1, names[10:])[len(PCAP_HEADER) :]
    for size in (len(content) // 2, len(content)):
        overwrite_in_place(path, content[:size])
        cluster.run("send", directory, check=size == len(content))
    check_delivery(cluster, old_names + names)


def test_wrong_block_length_costs_only_its_own_packet(cluster: Cluster, directory: Path) -> None:
    names = make_names("query", 100)
    blocks = [bytearray(build_record(name, is_pcapng=True)) for name in names]
    blocks[10][6] = 0x40
    (directory / "0.pcapng").write_bytes(PCAPNG_HEADER + b"".join(blocks))
    assert cluster.run("send", directory, check=False).returncode == ExitCode.BAD_INPUT
    check_delivery(cluster, names[:10] + names[11:], dropped_count=1)


def test_file_of_zero_payloads_is_sent_after_its_removal(cluster: Cluster, directory: Path) -> None:
    path, names = directory / "0.pcap", make_names("query", 10)
    content = build_cycle(0, names, bytes(9000))
    path.write_bytes(content[:15_000])
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, names[0])
    tap.send_signal(signal.SIGSTOP)
    wait_until_stopped(tap.pid)
    with path.open("ab") as file:
        file.write(content[15_000:])
    path.unlink()
    tap.send_signal(signal.SIGCONT)
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


def test_growing_file_of_zero_payloads_is_read_once(cluster: Cluster, directory: Path) -> None:
    names = make_names("query", 200)
    content = build_cycle(0, names, bytes(30_000))
    (directory / "0.pcap").write_bytes(content[:-40_000])
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)

    def count_read_bytes(name: str) -> int:
        wait_for_query(cluster, name)
        return int(Path(f"/proc/{tap.pid}/io").read_text().split()[1])

    start_bytes = count_read_bytes(names[-3])
    with (directory / "0.pcap").open("ab") as file:
        file.write(content[-40_000:-10_000])
    assert count_read_bytes(names[-2]) - start_bytes < len(content) // 2


@pytest.mark.parametrize("is_completed", [False, True])
def test_pauses_within_a_packet_beyond_the_preallocation(cluster: Cluster, directory: Path, is_completed: bool) -> None:
    path, names, markers = directory / "capture", make_names("query", 10), make_names("marker", 3)
    content = build_cycle(0, names, b"x" * 1400)
    path.write_bytes(content[:7900].ljust(8192, b"\0"))
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, names[4])
    overwrite_in_place(path, content[:8100])
    # Each marker needs another listing.
    for marker in markers:
        (directory / marker).write_bytes(build_capture([marker]))
        wait_for_query(cluster, marker)
    if is_completed:
        overwrite_in_place(path, content)
    else:
        path.unlink()
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names[: 10 if is_completed else 5] + markers, dropped_count=int(not is_completed))


def install_released_cursor(directory: Path, *file_names: str) -> tuple[str | Path, ...]:
    """Writes files with one modification time and one query each. Version 0.1.0 stopped at the end of `part0`, after
    the last change of any. Returns the arguments that send them."""
    archive = directory.parent / "archive"
    shutil.unpack_archive(SOURCE_DIRECTORY / "tests/stored_data/0.1.0.tar.xz", archive)
    for name in file_names:
        (directory / name).write_bytes(build_capture([name]))
        os.utime(directory / name, (1_700_000_000,) * 2)
    next(archive.rglob("cursor-v1")).touch()
    time.sleep(0.02)  # Longer than the granularity of change times.
    return "send", "--stream", "rotation", "--spool-directory", archive / "spool", directory


def compress_file(path: Path, suffix: str = ".gz") -> None:
    """Keeps the modification time, as `gzip` does. The tap detects the format by the content, whatever `suffix` is."""
    status, compressed_path = path.stat(), path.with_name(path.name + suffix)
    compressed_path.write_bytes(gzip.compress(path.read_bytes()))
    os.utime(compressed_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    path.unlink()


@pytest.mark.parametrize("suffix", [".gz", ".zst"])
def test_compressed_file_of_a_released_cursor_is_not_repeated(cluster: Cluster, directory: Path, suffix: str) -> None:
    # The unsent file sorts between the old name and the new one.
    arguments = install_released_cursor(directory, "older", "part0", "part0-unsent")
    compress_file(directory / "part0", suffix)
    cluster.run(*arguments)
    assert read_delivery(cluster, "rotation").counts == {"part0-unsent": 1}


@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("unsent_name", ["part0.1", "part0.pcap"])
def test_unsent_file_is_not_taken_for_that_of_a_released_cursor(
    cluster: Cluster, directory: Path, unsent_name: str, is_compressed: bool
) -> None:
    arguments = install_released_cursor(directory, "part0", unsent_name)
    if is_compressed:
        compress_file(directory / "part0")
        compress_file(directory / unsent_name)
    else:
        (directory / "part0").unlink()
        (directory / unsent_name).chmod(0o640)
    cluster.run(*arguments)
    assert read_delivery(cluster, "rotation").counts == {unsent_name: 1}


@pytest.mark.parametrize("name", ["part0.pcap", "part0"], ids=["renamed", "modified"])
def test_changed_file_of_a_released_cursor_is_reported(cluster: Cluster, directory: Path, name: str) -> None:
    arguments = install_released_cursor(directory, "part0")
    (directory / "part0").rename(directory / name)
    if name == "part0":
        (directory / name).touch()
    assert f'{name}" is sent from its start' in cluster.run(*arguments).stderr
    assert "is sent from its start" not in cluster.run(*arguments).stderr


def test_removed_file_of_a_released_cursor_is_reported(cluster: Cluster, directory: Path) -> None:
    # An unchanged file is not the cursor's, whatever its name.
    arguments = install_released_cursor(directory, "older", "part0", "part0.1", "part0.gz")
    (directory / "part0").unlink()
    assert "may be repeated" in cluster.run(*arguments).stderr
    assert "may be repeated" not in cluster.run(*arguments).stderr
    (directory / "older").chmod(0o640)  # The tap verifies the sent file again.
    assert "may be repeated" not in cluster.run(*arguments).stderr
    counts = read_delivery(cluster, "rotation").counts
    assert counts["part0.1"] == counts["part0.gz"] == 1
