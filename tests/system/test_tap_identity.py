"""`send` skips or releases only input whose content it has compared, and exits 0 only if nothing is left out."""

import gzip
import os
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import SOURCE_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, wait_until
from file_faults import FileFaults, wait_until_stopped
from numbered_packets import (
    PCAP_HEADER,
    PCAPNG_HEADER,
    build_capture,
    build_record,
    build_records,
    check_delivery,
    check_ordered_delivery,
    make_names,
    read_delivery,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER
from test_tap_recovery import Tap, finish_tap, leave_spool, list_segments, start_tap, wait_for_message, write_input

# Its interface descriptions exceed the 4,096 bytes of a stream's head.
LONG_PCAPNG_HEADER = PCAPNG_HEADER + PCAPNG_HEADER[28:] * 300


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


@pytest.fixture
def faults(tmp_path: Path) -> FileFaults:
    return FileFaults(tmp_path / "fault")


def write_capture(directory: Path, index: int, packet_count: int = 100) -> list[str]:
    names, path = make_names(f"file{index}", packet_count), directory / f"{index}.pcap"
    path.write_bytes(build_capture(names))
    os.utime(path, (10**9 + index,) * 2)
    return names


def append_records(path: Path, names: list[str]) -> list[str]:
    with path.open("ab") as file:
        file.write(build_records(names))
    return names


def send_directory(cluster: Cluster, directory: Path, last_name: str, is_followed: bool) -> None:
    tap = cluster.start("send", "--flush-interval-ms", 20, *["--follow"] * is_followed, directory)
    if is_followed:
        wait_for_query(cluster, last_name)
        tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0


def restore_state(tmp_path: Path) -> None:
    shutil.rmtree(tmp_path / "state")
    (tmp_path / "backup").rename(tmp_path / "state")


def start_stopped_tap(cluster: Cluster, faults: FileFaults, pattern: str, offset: int, *arguments: object) -> Tap:
    faults.set_fault("stop", pattern, offset)
    tap = cluster.start("send", *arguments, env=faults.environment, stderr=subprocess.PIPE)
    wait_until_stopped(tap.pid)
    return tap


def continue_tap(tap: Tap) -> tuple[int, str]:
    tap.send_signal(signal.SIGCONT)
    return finish_tap(tap)


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("keeps_captures", [False, True])
def test_restored_spool_sends_exactly_the_new_files(
    cluster: Cluster, directory: Path, tmp_path: Path, is_followed: bool, keeps_captures: bool
) -> None:
    names = []
    for index in range(5):
        if index == 2:
            shutil.copytree(tmp_path / "state", tmp_path / "backup")
        if index == 3:
            names += append_records(directory / "2.pcap", ["appended"])
            os.utime(directory / "2.pcap", (10**9 + 2,) * 2)
        if index == 4:
            restore_state(tmp_path)
            for name in [] if keeps_captures else ["2.pcap", "3.pcap"]:
                (directory / name).unlink()
        names += write_capture(directory, index)
        send_directory(cluster, directory, names[-1], is_followed)
    check_ordered_delivery(cluster, names)


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("keeps_captures", [False, True])
def test_comparison_beyond_the_spool_size_discards_no_new_file(
    cluster: Cluster, directory: Path, tmp_path: Path, has_backup: bool, keeps_captures: bool
) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    shutil.copytree(tmp_path / "state", tmp_path / "backup", ignore=None if has_backup else shutil.ignore_patterns("*"))
    names += write_capture(directory, 1, 3000)
    cluster.run("send", directory)
    restore_state(tmp_path)
    if not keeps_captures:
        (directory / "1.pcap").unlink()
    names += write_capture(directory, 2, 4000)
    cluster.run("send", "--spool-bytes", 65_536, directory)
    check_ordered_delivery(cluster, names)


def test_restored_backlog_is_not_repeated(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    names += write_capture(directory, 1, 1000)
    tap = cluster.start("send", "--follow", "--rate-mbit-s", 0.001, directory)
    wait_until(
        lambda: '"generation":1' in cluster.run("stream", "list", "--format", "json").stdout.replace(" ", ""),
        "the second generation is open",
    )
    tap.kill()
    tap.wait()
    shutil.copytree(tmp_path / "state", tmp_path / "backup")
    names += write_capture(directory, 2)
    cluster.run("send", directory)
    restore_state(tmp_path)
    (directory / "2.pcap").unlink()
    names += write_capture(directory, 3)
    cluster.run("send", directory)
    check_ordered_delivery(cluster, names)


def test_accepted_drop_count_is_not_sent_again(cluster: Cluster, tmp_path: Path) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["whole", "cut"])[:-1])
    wait_for_query(cluster, "whole")
    tap.kill()
    tap.wait()
    # The copy is the spool of a tap that is killed between the acceptance of the count and its acknowledgment.
    shutil.copytree(tmp_path / "state", tmp_path / "backup")
    cluster.run("send", "-", input=build_capture(["second"]), text=False)
    restore_state(tmp_path)
    cluster.run("send", "-", input=build_capture(["third"]), text=False)
    check_delivery(cluster, ["whole", "second", "third"], dropped_count=1)


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_file_rotated_during_its_comparison(
    cluster: Cluster, directory: Path, faults: FileFaults, is_overwritten: bool
) -> None:
    names, path = write_capture(directory, 0, 3000), directory / "0.pcap"
    cluster.run("send", path)
    sent_bytes = path.stat().st_size
    names += append_records(path, ["appended"])
    tap = start_stopped_tap(cluster, faults, path.name, sent_bytes, path)
    (shutil.copy if is_overwritten else os.rename)(path, directory / "rotated")
    path.write_bytes(build_capture(["new"]))
    exit_code, stderr = continue_tap(tap)
    assert (exit_code, "overwritten" in stderr) == (int(is_overwritten), is_overwritten)
    if is_overwritten:
        cluster.run("send", "--stream", path.name, directory / "rotated")
    check_ordered_delivery(cluster, names)


@pytest.mark.parametrize("keeps_times", [False, True])
def test_files_compressed_during_a_run_keep_their_order(
    cluster: Cluster, directory: Path, faults: FileFaults, keeps_times: bool
) -> None:
    names = [name for index in range(4) for name in write_capture(directory, index, 200)]
    tap = start_stopped_tap(cluster, faults, "0.pcap", 10_000, directory)
    for index in (2, 1):
        path = directory / f"{index}.pcap"
        path.with_suffix(".gz").write_bytes(gzip.compress(path.read_bytes()))
        if keeps_times:
            shutil.copystat(path, path.with_suffix(".gz"))
        path.unlink()
    assert continue_tap(tap) == (0, "")
    check_ordered_delivery(cluster, names)


def test_files_renumbered_throughout_a_run_are_all_sent(cluster: Cluster, directory: Path) -> None:
    names = [name for index in range(8) for name in write_capture(directory, index, 1000)]
    tap = cluster.start("send", "--spool-bytes", 65_536, "--rate-mbit-s", 4, directory)

    def renumber_files() -> bool:
        for number in sorted((int(path.stem) for path in directory.iterdir()), reverse=True):
            (directory / f"{number}.pcap").rename(directory / f"{number + 1}.pcap")
        return tap.poll() is not None

    wait_until(renumber_files, "the tap has exited")
    assert tap.returncode == 0
    check_ordered_delivery(cluster, names)


def test_file_removed_while_the_spool_is_full_is_counted_exactly(
    cluster: Cluster, directory: Path, faults: FileFaults, tmp_path: Path
) -> None:
    batches = [write_capture(directory, index, 2000) for index in range(3)]
    holder = start_tap(cluster, "--stream", "name", "--spool-directory", tmp_path / "holder")
    write_input(holder, build_capture(["holder"]))
    wait_for_query(cluster, "holder")
    tap = start_stopped_tap(cluster, faults, "2.pcap", 50_000, "--stream", "name", "--spool-bytes", 65_536, directory)
    (directory / "1.pcap").unlink()
    assert (finish_tap(holder)[0], continue_tap(tap)[0]) == (0, 0)
    check_delivery(cluster, ["holder", *batches[0], *batches[2]], dropped_count=2000)


@pytest.mark.parametrize(("input_name", "offset"), [(".", 0), (".", 300_000), ("0.pcap", 300_000)])
def test_read_error_fails_the_run_and_the_rerun_sends_the_rest(
    cluster: Cluster, directory: Path, faults: FileFaults, input_name: str, offset: int
) -> None:
    names = write_capture(directory, 0, 6000)
    time.sleep(0.1)  # A file that has just changed is always read again.
    faults.set_fault("error", "0.pcap", offset)
    arguments = ("send", "--chunk-bytes", 50_000, directory / input_name)
    result = cluster.run(*arguments, env=faults.environment, check=False)
    cluster.run(*arguments)
    check_ordered_delivery(cluster, names)
    assert (result.returncode, "Input/output error" in result.stderr) == (1, True)


def test_followed_directory_outlasts_a_read_error_and_its_own_absence(
    cluster: Cluster, directory: Path, faults: FileFaults
) -> None:
    names = write_capture(directory, 0)
    (directory / "dangling").symlink_to("0.pcap/name")
    faults.set_fault("error", "0.pcap")
    tap = cluster.start("send", "--follow", directory, env=faults.environment, stderr=subprocess.PIPE, bufsize=0)
    wait_for_message(tap, "Input/output error")
    moved_directory = directory.rename(directory.with_name("moved"))
    wait_for_message(tap, "waiting: cannot list")
    moved_directory.rename(directory)
    faults.clear_fault()
    wait_for_query(cluster, names[-1])
    check_ordered_delivery(cluster, names)


def test_read_error_in_the_spool_drops_nothing(cluster: Cluster, faults: FileFaults, tmp_path: Path) -> None:
    leave_spool(cluster, tmp_path, [["spooled"]])
    (tmp_path / "stdin").write_bytes(build_capture(["file"]))
    faults.set_fault("error", ".spool")
    result = cluster.run("send", tmp_path / "stdin", env=faults.environment, check=False)
    cluster.run("send", tmp_path / "stdin")
    check_delivery(cluster, ["spooled", "file"])
    assert (result.returncode, "Input/output error" in result.stderr) == (1, True)


def test_spool_is_synchronized_again_after_a_failure(cluster: Cluster, faults: FileFaults) -> None:
    tap = cluster.start("send", "-", env=faults.environment, stdin=subprocess.PIPE, bufsize=0)
    for _ in range(2):
        faults.set_fault("sync", "progress")
        write_input(tap, build_capture(["query"]))
        wait_until(lambda: not faults.path.exists(), "the tap has called fdatasync")


def test_pipes_with_equal_long_headers_are_told_apart(cluster: Cluster) -> None:
    batches = [make_names(f"run{index}", count) for index, count in enumerate((300, 100, 50))]
    contents = [LONG_PCAPNG_HEADER + b"".join(build_record(n, is_pcapng=True) for n in names) for names in batches]
    cluster.run("send", "-", input=contents[0], text=False)
    tap = start_tap(cluster)
    write_input(tap, contents[1])
    wait_for_query(cluster, batches[1][-1])
    tap.kill()
    tap.wait()
    for content in (contents[2], *contents):
        cluster.run("send", "-", input=content, text=False)
    check_ordered_delivery(cluster, [name for names in batches for name in names])


def test_pipe_that_pauses_in_its_head_is_still_compared(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 200)
    cluster.run("send", "--spool-directory", tmp_path / "other-host", "-", input=build_capture(names), text=False)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:1]))
    wait_for_message(tap, "may repeat an earlier generation")
    write_input(tap, build_records(names[1:]))
    assert finish_tap(tap)[0] == 0

    # A packet that was captured after the tap started needs no comparison.
    tap = start_tap(cluster)
    write_input(tap, PCAP_HEADER)
    wait_until(lambda: list_segments(tmp_path, ""), "the tap has started")
    write_input(tap, struct.pack("<II", *divmod(time.time_ns() // 1000, 10**6)) + build_record("live")[8:])
    wait_for_query(cluster, "live")
    check_delivery(cluster, [*names, "live"])


def test_uncompared_spool_of_a_killed_tap_is_kept(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 300)
    cluster.run("send", "-", input=build_capture(names), text=False)
    tap = start_tap(cluster)
    write_input(tap, build_capture([*names[:200], "different"]))
    wait_until(lambda: list_segments(tmp_path, "different"), "the input is spooled")
    tap.kill()
    tap.wait()
    result = cluster.run("send", "-", input=build_capture(["next"]), text=False, check=False)
    assert result.returncode == ExitCode.BAD_INPUT
    check_delivery(cluster, [*names, "next"])
    (kept_path,) = tmp_path.rglob("uncompared-*.pcap")
    assert bytes(kept_path) in result.stderr
    cluster.run("send", "--stream", "other", kept_path)
    assert list(read_delivery(cluster, "other").counts) == [*names[:200], "different"]


def test_rerun_that_changes_its_name_repeats_nothing(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 200)
    cluster.run("send", "-", input=build_capture(names[:100]), text=False)
    holder = start_tap(cluster, "--spool-directory", tmp_path / "other-host")
    holder_names = make_names("holder", 100)
    write_input(holder, build_capture(holder_names))
    wait_for_query(cluster, holder_names[-1])
    assert b"from now on" in cluster.run("send", "-", input=build_capture(names), text=False).stderr
    assert finish_tap(holder)[0] == 0
    for options in ((), ("--stream", "stdin")):
        for count in (100, 200):
            cluster.run("send", *options, "-", input=build_capture(names[:count]), text=False)
    cluster.run("send", "--stream", "stdin", "-", input=build_capture(["explicit"]), text=False)
    assert "explicit" in read_delivery(cluster, "stdin").counts
    check_delivery(cluster, [*names, *holder_names, "explicit"])


@pytest.mark.parametrize("is_followed", [False, True])
def test_records_that_two_writers_complete_later_are_not_dropped(
    cluster: Cluster, directory: Path, is_followed: bool
) -> None:
    for run_index, part in enumerate((slice(-5), slice(-5, None))):
        for name in ("eth0", "eth1"):
            with (directory / name).open("ab") as file:
                file.write(build_capture(make_names(name, 2))[part])
            time.sleep(0.02)  # Longer than the granularity of modification times.
        tap = cluster.start("send", *["--follow"] * is_followed, directory)
        wait_for_query(cluster, f"eth1-{run_index}")
        if is_followed:
            tap.terminate()
        tap.wait(TIMEOUT_S)
    check_delivery(cluster, make_names("eth0", 2) + make_names("eth1", 2))


def test_file_that_arrives_behind_a_released_cursor_is_named(cluster: Cluster, tmp_path: Path) -> None:
    shutil.unpack_archive(SOURCE_DIRECTORY / "tests/stored_data/0.1.0.tar.xz", tmp_path / "archive")
    directory = tmp_path / "rotation"
    directory.mkdir()
    write_capture(directory, 0)
    # The released cursor is at the end of this file.
    (directory / "part0").write_bytes(build_capture(["sent"]))
    os.utime(directory / "part0", (1_700_000_000,) * 2)
    next(tmp_path.rglob("cursor-v1")).touch()
    time.sleep(0.02)  # Longer than the granularity of change times.
    names = write_capture(directory, 1)
    arguments = ("send", "--spool-directory", tmp_path / "archive/spool", directory)
    for _ in range(2):
        result = cluster.run(*arguments, check=False)
        assert (result.returncode, "1.pcap" in result.stderr, "0.pcap" in result.stderr) == (1, True, False)
    (directory / "1.pcap").touch()
    cluster.run(*arguments)
    check_delivery(cluster, names)


def test_signal_stops_a_tap_whose_fifo_has_no_writer(cluster: Cluster, tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "fifo")
    tap = cluster.start("send", tmp_path / "fifo")
    wait_until(lambda: "fifo" in cluster.run("stream", "list").stdout, "the stream is open")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("write_bytes", [1000, 1_000_000])
def test_signal_takes_a_slow_backlog_and_reports_an_endless_one(cluster: Cluster, write_bytes: int) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["first"]))
    wait_for_query(cluster, "first")
    record = struct.pack("<4I", 1_700_000_000, 0, write_bytes, write_bytes) + bytes(write_bytes)
    tap.terminate()
    assert tap.stdin is not None
    try:
        for _ in range(40):
            tap.stdin.write(record)
            time.sleep(0.04)
        is_complete = True
    except BrokenPipeError:
        is_complete = False
    assert (finish_tap(tap)[0], is_complete) == ((0, True) if write_bytes == 1000 else (1, False))


def test_locked_spool_fails_only_its_own_input(cluster: Cluster, directory: Path) -> None:
    tap = start_tap(cluster, "--stream", "0.pcap")
    write_input(tap, build_capture(["holder"]))
    wait_for_query(cluster, "holder")
    write_capture(directory, 0)
    names = write_capture(directory, 1)
    assert cluster.run("send", directory / "0.pcap", directory / "1.pcap", check=False).returncode == 1
    check_delivery(cluster, ["holder", *names])


def test_two_signals_at_once_are_one_request(cluster: Cluster, faults: FileFaults) -> None:
    faults.set_fault("terminate", "pipe:")
    cluster.run("send", "-", input=build_capture(["query"]), text=False, env=faults.environment)
    assert not faults.path.exists()
    check_delivery(cluster, ["query"])


def test_wait_is_reported_beside_an_active_stream(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    holder = start_tap(cluster, "--stream", "0.pcap", "--spool-directory", tmp_path / "holder")
    write_input(holder, build_capture(["holder"]))
    wait_for_query(cluster, "holder")
    write_capture(directory, 0)
    write_capture(directory, 1, 50_000)
    tap = cluster.start("send", "--rate-mbit-s", 0.4, *directory.iterdir(), stderr=subprocess.PIPE, bufsize=0)
    wait_for_message(tap, "another tap is sending")
    check_delivery(cluster, ["holder"])
