"""Inputs that `send` cannot yet deliver exactly once, or count exactly."""

import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode
from file_faults import wait_until_stopped
from numbered_packets import (
    PCAP_HEADER,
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
from test_tap_connections import (
    build_padding,
    is_live_sender_read_during_a_replay,
    open_connection,
    send_after_an_empty_connection,
    send_backlog_and_live_packet,
    send_live_backlogs,
    send_overlapping_uploads,
    send_upload_during_a_long_replay,
    start_listener,
    start_listener_on_a_full_file_system,
)
from test_tap_directory import (
    build_cycle,
    count_repeats_after_a_kill_within_a_rest,
    follow_ring_from_within_a_cycle,
    install_released_cursor,
    overwrite_an_unread_cycle,
    overwrite_in_place,
    pause_within_last_packet,
    send_edited_copy,
    send_ring_after_a_pause,
    send_ring_from_within_a_cycle,
    write_backlog_of_two_writers,
)
from test_tap_identity import write_capture
from test_tap_incomplete_generations import (
    abort_extension_of_a_python_continuation,
    accept_without_results,
    block_hint_files,
    count_repeats_after_a_discarded_start,
    recover_from_loss_of_ingress,
    send_and_expire_directory,
    send_in_small_chunks,
    send_with_an_outdated_ledger,
)
from test_tap_recovery import start_tap, write_input


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    (tmp_path / "captures").mkdir()
    return tmp_path / "captures"


def send_pipe(cluster: Cluster, names: list[str], *options: object) -> None:
    cluster.run("send", *options, "-", input=build_capture(names), text=False, check=False)


@pytest.mark.xfail(strict=True, reason="the cluster has no checksum of a directory's single files")
def test_ring_directory_without_its_ledger_repeats_no_file(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0) + write_capture(directory, 1)
    cluster.run("send", directory)
    (directory / "0.pcap").unlink()
    cluster.run("send", "--spool-directory", tmp_path / "other-host", directory)
    assert read_delivery(cluster).counts.total() == len(names)


@pytest.mark.xfail(strict=True, reason="the cluster has no checksum at the shorter input's end")
def test_shorter_input_with_new_packets_is_sent(cluster: Cluster) -> None:
    names = make_names("query", 1000)
    send_pipe(cluster, names)
    send_pipe(cluster, [*names[:600], "new"])
    assert "new" in read_delivery(cluster).counts


@pytest.mark.xfail(strict=True, reason="a reset is a read error even if the connection has had no byte")
def test_reset_empty_connection_is_no_bad_input(cluster: Cluster) -> None:
    """The control is test_empty_connection_is_no_bad_input."""
    assert send_after_an_empty_connection(cluster, is_reset=True) == 0


@pytest.mark.xfail(strict=True, reason="an input that differs from every generation is sent whole")
def test_shared_prefix_is_sent_once(cluster: Cluster) -> None:
    names = make_names("query", 1000)
    for last_name in ("first", "second"):
        send_pipe(cluster, [*names, last_name])
    assert read_delivery(cluster).counts.total() == len(names) + 2


@pytest.mark.xfail(strict=True, reason="nothing records the packets that a ring overwrites while no tap runs")
def test_ring_overwritten_without_a_tap_is_counted_exactly(cluster: Cluster, directory: Path) -> None:
    for cycle in range(3):
        for index in range(2):
            (directory / f"ring{index}").write_bytes(build_capture(make_names(f"cycle{cycle}-{index}", 10)))
        if cycle != 1:
            tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory, stderr=subprocess.DEVNULL)
            wait_for_query(cluster, f"cycle{cycle}-1-9")
            tap.terminate()
            tap.wait(TIMEOUT_S)
    assert read_delivery(cluster).dropped_count == 20


@pytest.mark.xfail(strict=True, reason="the kernel discards a pipe's content with its last reader")
def test_packets_that_wait_in_a_pipe_at_a_crash_are_counted(cluster: Cluster) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["first"]))
    wait_for_query(cluster, "first")
    tap.send_signal(signal.SIGSTOP)
    wait_until_stopped(tap.pid)
    write_input(tap, build_records(make_names("waiting", 10)))
    tap.kill()
    tap.wait()
    send_pipe(cluster, ["next"])
    assert read_delivery(cluster).dropped_count == 10


@pytest.mark.xfail(strict=True, reason="a stream has one packet time, and a live connection is not held back")
def test_replay_beside_a_live_connection_splits_no_flow(cluster: Cluster) -> None:
    tap = start_listener(cluster)
    with open_connection(cluster) as replay, open_connection(cluster) as live:
        for index in range(2):
            for name, connection, time_s in (("replay", replay, 10**9), ("live", live, int(time.time()))):
                connection.sendall(PCAP_HEADER * (index == 0) + build_record(f"{name}{index}", time_s) * 1100)
                wait_for_query(cluster, f"{name}{index}")
    tap.terminate()
    tap.wait(TIMEOUT_S)
    assert len(cluster.read_results(1, "--event-type", "flow")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a read is spooled whole")
def test_live_backlog_within_one_read_is_in_time_order(cluster: Cluster) -> None:
    check_ordered_delivery(cluster, send_live_backlogs(cluster, later_packet_count=1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a longer hold would lose the upload")
def test_long_replay_beside_a_later_upload_splits_no_flow(cluster: Cluster) -> None:
    send_upload_during_a_long_replay(cluster)
    assert len(cluster.read_results(1, "--event-type", "flow")) == 2


@pytest.mark.parametrize(
    "sender_timeout_ms",
    [0, pytest.param(500, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tap has no space"))],
)
def test_closed_upload_outlasts_a_full_spool(cluster: Cluster, tmp_path: Path, sender_timeout_ms: int) -> None:
    """A short TCP_USER_TIMEOUT stands in for the minutes that the sender's kernel waits by default."""
    tap, faults = start_listener_on_a_full_file_system(cluster, tmp_path)
    with open_connection(cluster) as upload:
        upload.settimeout(TIMEOUT_S)
        upload.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, sender_timeout_ms)
        upload.sendall(PCAP_HEADER + build_padding(10**9, 1000) + build_record("end", 10**9))
    time.sleep(4)
    faults.clear_fault()
    tap.terminate()
    tap.wait(TIMEOUT_S)
    check_delivery(cluster, ["end"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an idle connection, which blocks no other")
def test_upload_whose_end_stalls_stays_in_order(cluster: Cluster) -> None:
    check_ordered_delivery(cluster, send_overlapping_uploads(cluster, is_stalled=True))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a whole file can have the same bytes")
def test_in_place_writer_pauses_within_the_last_packet(cluster: Cluster, directory: Path) -> None:
    names = pause_within_last_packet(cluster, directory)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generation that the recovery has lost looks the same")
def test_delivered_directory_is_no_loss_of_a_recovery(cluster: Cluster, directory: Path) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    wait_for_query(cluster, names[-1])
    recover_from_loss_of_ingress(cluster)
    assert cluster.run("send", directory, check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a generation that the recovery has lost looks the same")
def test_unnoticed_expiry_before_a_recovery_is_no_loss(start_cluster: Callable[..., Cluster], directory: Path) -> None:
    cluster = send_and_expire_directory(start_cluster, directory)
    recover_from_loss_of_ingress(cluster)
    assert cluster.run("send", directory, check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stream has one packet time, and files are sent whole")
def test_backlog_of_two_writers_splits_no_flow(cluster: Cluster, directory: Path) -> None:
    write_backlog_of_two_writers(directory)
    cluster.run("send", directory)
    assert len(cluster.read_results(1, "--event-type", "flow")) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an earlier time marks the old capture's rest")
def test_ring_that_is_first_read_after_a_clock_step(cluster: Cluster, directory: Path) -> None:
    names = follow_ring_from_within_a_cycle(cluster, directory, old_cycle=2)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no end of a capture that was sent whole")
def test_ring_that_is_first_read_after_a_wrap_and_wraps_again(cluster: Cluster, directory: Path) -> None:
    path = directory / "ring0"
    path.write_bytes(build_cycle(0, make_names("old", 10)))
    overwrite_in_place(path, build_cycle(1, make_names("mid", 5)))
    cluster.run("send", directory)
    overwrite_in_place(path, build_cycle(1, make_names("mid", 10)))
    overwrite_in_place(path, build_cycle(2, make_names("new", 2)))
    cluster.run("send", directory, check=False)
    assert set(read_delivery(cluster).counts.values()) == {1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new capture could have such packets itself")
def test_cycle_between_two_runs_whose_records_line_up_is_reported(cluster: Cluster, directory: Path) -> None:
    assert "at least 1 packets" in overwrite_an_unread_cycle(cluster, directory, b"").stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ledger of version 0.2.0 has no last generation either")
def test_loss_of_a_directory_without_its_last_generation(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    wait_for_query(cluster, names[-1])
    block_hint_files(tmp_path)
    write_capture(directory, 1)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    recover_from_loss_of_ingress(cluster)
    assert cluster.run("send", directory, check=False).returncode == ExitCode.UNAVAILABLE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an earlier time marks the old capture's rest")
def test_ring_that_is_first_read_after_reordered_first_packets(cluster: Cluster, directory: Path) -> None:
    names = send_ring_from_within_a_cycle(cluster, directory, [2, 0, 1, *range(3, 10)])
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change first counts as growth of the sent content")
def test_copy_with_a_late_edit_counts_no_drop(cluster: Cluster, directory: Path) -> None:
    exit_code = send_edited_copy(cluster, directory, b"query-100\0", b"edits-100\0")
    assert (exit_code, read_delivery(cluster).dropped_count) == (0, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a writer that has begun to overwrite it looks the same")
def test_copy_with_an_edited_first_time_is_sent(cluster: Cluster, directory: Path) -> None:
    old_time, new_time = (time_s.to_bytes(4, "little") for time_s in (1_700_000_000, 1_699_999_999))
    assert send_edited_copy(cluster, directory, old_time, new_time) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.2.0 did not record its last generation")
def test_aborted_file_is_no_loss_of_an_expired_released_directory(
    start_cluster: Callable[..., Cluster], directory: Path, tmp_path: Path
) -> None:
    cluster = send_and_expire_directory(start_cluster, directory)
    next((tmp_path / "state").rglob("last-*")).unlink()
    (tmp_path / "other").write_bytes(build_capture(["other"]))
    accept_without_results(cluster, lambda: cluster.run("send", "--stream", directory.name, tmp_path / "other"))
    cluster.run("stream", "abort", directory.name)
    assert cluster.run("send", directory, check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without the old capture, its bytes look like new ones")
def test_ring_that_is_first_read_within_a_packet(cluster: Cluster, directory: Path) -> None:
    check_delivery(cluster, send_ring_after_a_pause(cluster, directory, packet_count=10, unwritten_bytes=50))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change first counts as growth of the sent content")
def test_large_ring_that_is_first_read_within_a_cycle_counts_no_drop(cluster: Cluster, directory: Path) -> None:
    send_ring_after_a_pause(cluster, directory, packet_count=100, unwritten_bytes=0)
    assert read_delivery(cluster).dropped_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cursor may be of another directory of that name")
def test_removed_file_of_a_released_cursor_repeats_no_older_one(cluster: Cluster, directory: Path) -> None:
    arguments = install_released_cursor(directory, "older", "part0", "part1")
    (directory / "part0").unlink()
    cluster.run(*arguments)
    assert read_delivery(cluster, "rotation").counts == {"part1": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unsent file can have that name and those times")
def test_renamed_file_of_a_released_cursor_is_not_repeated(cluster: Cluster, directory: Path) -> None:
    arguments = install_released_cursor(directory, "older", "part0", "part0-unsent")
    (directory / "part0").rename(directory / "part0.pcap")
    cluster.run(*arguments)
    assert read_delivery(cluster, "rotation").counts == {"part0-unsent": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mapping of `send` replaces Python's first packet")
def test_input_that_ends_in_the_head_of_an_aborted_continuation(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 300)
    abort_extension_of_a_python_continuation(cluster, tmp_path, names)
    send_in_small_chunks(cluster, tmp_path, names[:150])
    assert read_delivery(cluster).counts == dict.fromkeys(names[:200], 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an aborted generation never shows that a ledger is old")
def test_outdated_ledger_reports_repeats_after_an_abort(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    stderr = send_with_an_outdated_ledger(cluster, directory, tmp_path, "abort")
    assert "is repeated" in stderr or max(read_delivery(cluster).counts.values()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger gets a file's tail only at the file's end")
def test_kill_within_a_rest_whose_read_end_is_overwritten(cluster: Cluster, directory: Path) -> None:
    assert count_repeats_after_a_kill_within_a_rest(cluster, directory, new_packet_count=13) == 0


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it does not wait for an upload in the 2 s of its hold")
def test_live_connection_waits_for_a_held_backlog(cluster: Cluster) -> None:
    check_ordered_delivery(cluster, send_backlog_and_live_packet(cluster, has_idle_connection=True))


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it looks like a replay; a pause of 2 s releases it")
def test_live_sender_with_a_late_clock_is_not_held(cluster: Cluster) -> None:
    assert is_live_sender_read_during_a_replay(cluster, clock_lag_s=60)


@pytest.mark.xfail(strict=True, reason="only its predecessor's end gives the offset of a library's generation")
def test_python_continuation_of_a_discarded_generation_is_not_repeated(cluster: Cluster, tmp_path: Path) -> None:
    """The control is test_rerun_repeats_no_continuation_of_a_discarded_generation."""
    assert count_repeats_after_a_discarded_start(cluster, tmp_path, is_rest_from_python=True) == 0
