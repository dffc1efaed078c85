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
    make_names,
    read_delivery,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER
from test_tap_connections import (
    build_padding,
    open_connection,
    start_listener_on_a_full_file_system,
)
from test_tap_directory import (
    install_released_cursor,
)
from test_tap_identity import write_capture
from test_tap_incomplete_generations import (
    abort_extension_of_a_python_continuation,
    accept_without_results,
    count_repeats_after_a_discarded_start,
    recover_from_loss_of_ingress,
    send_and_expire_directory,
    send_in_small_chunks,
)
from test_tap_recovery import start_tap, write_input
from test_tap_spool import remove_acceptance


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def send_pipe(cluster: Cluster, names: list[str], *options: object) -> None:
    cluster.run("send", *options, "-", input=build_capture(names), text=False, check=False)


@pytest.mark.xfail(strict=True, reason="the cluster has no checksum at the shorter input's end")
def test_shorter_input_with_new_packets_is_sent(cluster: Cluster) -> None:
    names = make_names("query", 1000)
    send_pipe(cluster, names)
    send_pipe(cluster, [*names[:600], "new"])
    assert "new" in read_delivery(cluster).counts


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.2.0 did not record its last generation")
def test_loss_of_a_directory_without_its_last_generation(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    wait_for_query(cluster, names[-1])
    write_capture(directory, 1)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    remove_acceptance(tmp_path)
    recover_from_loss_of_ingress(cluster)
    assert cluster.run("send", directory, check=False).returncode == ExitCode.UNAVAILABLE


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="version 0.2.0 did not record its last generation")
def test_aborted_file_is_no_loss_of_an_expired_released_directory(
    start_cluster: Callable[..., Cluster], directory: Path, tmp_path: Path
) -> None:
    """On a busy machine, the aborted generation can expire before the last run."""
    cluster = send_and_expire_directory(start_cluster, directory)
    remove_acceptance(tmp_path)
    (tmp_path / "other").write_bytes(build_capture(["other"]))
    accept_without_results(cluster, lambda: cluster.run("send", "--stream", directory.name, tmp_path / "other"))
    cluster.run("stream", "abort", directory.name)
    assert cluster.run("send", directory, check=False).returncode == 0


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


@pytest.mark.xfail(strict=True, reason="only its predecessor's end gives the offset of a library's generation")
def test_python_continuation_of_a_discarded_generation_is_not_repeated(cluster: Cluster, tmp_path: Path) -> None:
    """The control is test_rerun_repeats_no_continuation_of_a_discarded_generation."""
    assert count_repeats_after_a_discarded_start(cluster, tmp_path, is_rest_from_python=True) == 0
