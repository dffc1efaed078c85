"""Taps during the abort of an earlier generation, which is pending until the sink says how much it has."""

import io
import math
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import eagerpipe
import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode, wait_until
from numbered_packets import build_capture, build_records, check_delivery, make_names, read_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_identity import write_capture
from test_tap_incomplete_generations import (
    accept_without_results,
    send_from_other_host,
    send_with_python,
    write_until_released,
)
from test_tap_recovery import finish_tap, start_tap, wait_for_message, write_input

WAIT_MESSAGE = "abort of a generation"
NAMES, OTHER_NAMES = make_names("query", 300), make_names("other", 100)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


class ShortAbortTimeoutClient(eagerpipe.Cluster):
    """Waits only 3 s for an abort. Other failures, such as those of a slow open, keep the default timeout."""

    def check_timeout(self, elapsed_s: float, cause: Exception) -> None:
        super().check_timeout(math.inf if WAIT_MESSAGE in str(cause) and elapsed_s > 3 else elapsed_s, cause)


def check_delivery_after_abort(cluster: Cluster, names: list[str]) -> None:
    """The counts of a stream can be equal before its abort has committed the chunk with the error."""
    wait_until(lambda: read_delivery(cluster).error_messages, "the abort has its error event")
    check_delivery(cluster, names, error_count=1)


def abort_without_sink(cluster: Cluster, generation: int, stream_name: str = "stdin") -> None:
    cluster.kill(*(node["name"] for node in cluster.get_nodes("sink")))
    cluster.run("stream", "abort", stream_name, "--generation", generation)


def abort_earlier_generation(cluster: Cluster, tmp_path: Path) -> None:
    """Generation 0 has accepted NAMES and delivered the first 100. Generation 1 has OTHER_NAMES."""
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stdin") as tap:
        tap.send_chunk(build_capture(NAMES[:100]))
    check_delivery(cluster, NAMES[:100])
    accept_without_results(cluster, lambda: send_from_other_host(cluster, tmp_path, NAMES))
    assert send_from_other_host(cluster, tmp_path, OTHER_NAMES)[0] == 0
    abort_without_sink(cluster, 0)


@pytest.mark.parametrize("packet_count", [200, 300])
@pytest.mark.parametrize("is_pipe", [False, True])
def test_rerun_waits_for_a_pending_abort(cluster: Cluster, tmp_path: Path, is_pipe: bool, packet_count: int) -> None:
    abort_earlier_generation(cluster, tmp_path)
    content = build_capture(NAMES[:packet_count])
    if is_pipe:
        tap = start_tap(cluster)
        write_input(tap, content)
        assert tap.stdin is not None
        tap.stdin.close()
    else:
        (tmp_path / "stdin").write_bytes(content)
        tap = cluster.start("send", tmp_path / "stdin", stderr=subprocess.PIPE, bufsize=0)
    wait_for_message(tap, WAIT_MESSAGE)
    cluster.up()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery_after_abort(cluster, NAMES[:packet_count] + OTHER_NAMES)


@pytest.mark.parametrize("packet_count", [200, 300])
def test_python_rerun_waits_for_a_pending_abort(cluster: Cluster, tmp_path: Path, packet_count: int) -> None:
    abort_earlier_generation(cluster, tmp_path)
    names = NAMES[:packet_count]
    with pytest.raises(eagerpipe.Error, match=WAIT_MESSAGE):
        eagerpipe.send_file(ShortAbortTimeoutClient(cluster.directory), "stdin", io.BytesIO(build_capture(names)))
    send_with_python(cluster, ["unrelated"])
    with ThreadPoolExecutor() as executor:
        rerun = executor.submit(send_with_python, cluster, names)
        cluster.up()
        rerun.result()
    check_delivery_after_abort(cluster, [*names, *OTHER_NAMES, "unrelated"])


def test_live_taps_do_not_wait_for_a_pending_abort(cluster: Cluster, tmp_path: Path) -> None:
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    tap = start_tap(cluster)
    wait_until(lambda: "stdin" in cluster.run("stream", "list").stdout, "the stream is open")
    write_until_released(tap, tmp_path, build_capture(NAMES[:100]), 100)
    cluster.run("stream", "close", "stdin")
    write_until_released(tap, tmp_path, build_records(NAMES[100:200]), 200)
    abort_without_sink(cluster, 0)
    # The tap compares its spool with both generations, which have its head.
    cluster.run("stream", "close", "stdin")
    write_until_released(tap, tmp_path, build_records(NAMES[200:]), 300)
    assert finish_tap(tap)[0] == 0
    cluster.run("send", "-", input=build_capture(OTHER_NAMES), text=False)
    cluster.up()
    check_delivery_after_abort(cluster, NAMES[100:] + OTHER_NAMES)


@pytest.mark.parametrize("spool_bytes", [1 << 20, 64 << 20])
def test_rerun_reports_a_pending_abort_between_generations(cluster: Cluster, tmp_path: Path, spool_bytes: int) -> None:
    """The first generation exceeds the smaller spool."""
    names = make_names("query", 20_200)
    assert send_from_other_host(cluster, tmp_path, names[:20_000])[0] == 0
    wait_for_query(cluster, names[19_999])
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    assert [send_from_other_host(cluster, tmp_path, names[:count])[0] for count in (20_100, 20_200)] == [0, 0]
    abort_without_sink(cluster, 1)
    with subprocess.Popen(["cat", tmp_path / "stdin"], stdout=subprocess.PIPE) as writer:
        options = ("--spool-bytes", spool_bytes, "--chunk-bytes", 100_000)
        tap = cluster.start("send", *options, "-", stdin=writer.stdout, stderr=subprocess.PIPE, bufsize=0)
        try:
            wait_for_message(tap, WAIT_MESSAGE)
        finally:
            cluster.up()
        exit_code, stderr = finish_tap(tap)
    assert (exit_code, "generation 1 lacks a part of this input" in stderr) == (ExitCode.UNAVAILABLE, True)
    assert read_delivery(cluster).counts == dict.fromkeys(names[:20_000] + names[20_100:], 1)


@pytest.mark.parametrize(
    "is_library",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may continue any packet")
        ),
    ],
)
def test_full_spool_does_not_wait_for_an_unrelated_abort(cluster: Cluster, tmp_path: Path, is_library: bool) -> None:
    names = make_names("query", 5000)
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    if is_library:
        send_with_python(cluster, OTHER_NAMES)
    else:
        assert send_from_other_host(cluster, tmp_path, OTHER_NAMES)[0] == 0
    assert send_from_other_host(cluster, tmp_path, names)[0] == 0
    abort_without_sink(cluster, 0)
    (tmp_path / "stdin").write_bytes(build_capture([*names, "new"]))
    log_path = tmp_path / "stderr"
    with subprocess.Popen(["cat", tmp_path / "stdin"], stdout=subprocess.PIPE) as writer, log_path.open("wb") as log:
        tap = cluster.start("send", "--spool-bytes", 65536, "-", stdin=writer.stdout, stderr=log)
        wait_until(lambda: tap.poll() is not None or WAIT_MESSAGE in log_path.read_text(), "the tap exits or waits")
        assert tap.poll() == 0, log_path.read_text()


@pytest.mark.parametrize("has_later_generation", [False, True])
def test_directory_reports_a_pending_abort(cluster: Cluster, tmp_path: Path, has_later_generation: bool) -> None:
    (directory := tmp_path / "captures").mkdir()
    write_capture(directory, 0)
    accept_without_results(cluster, lambda: cluster.run("send", "--stream", "stdin", directory))
    if has_later_generation:
        assert send_from_other_host(cluster, tmp_path, OTHER_NAMES)[0] == 0
    abort_without_sink(cluster, 0)
    result = cluster.run("send", "--stream", "stdin", directory, check=False)
    assert (result.returncode, "generation 0 is being aborted" in result.stderr) == (ExitCode.UNAVAILABLE, True)


def test_generation_list_omits_what_a_pending_abort_can_discard(cluster: Cluster, tmp_path: Path) -> None:
    """A tap of version 0.2.0 reads only that list."""
    abort_earlier_generation(cluster, tmp_path)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(eagerpipe.tap, "_read_pending_aborts", lambda opened: {})
        send_with_python(cluster, NAMES)
    cluster.up()
    check_delivery_after_abort(cluster, NAMES + OTHER_NAMES)


def discard_middle_generation(cluster: Cluster, path: Path, names: list[str], has_python_extension: bool) -> None:
    """An abort discards packets 200 to 500 of the 1,000 that `send` has sent."""
    assert send_prefix(cluster, path, names[:200]) == 0
    check_delivery(cluster, names[:200])
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    assert [send_prefix(cluster, path, names[:count]) for count in (500, 1000)] == [0, 0]
    if has_python_extension:
        eagerpipe.send_file(eagerpipe.Cluster(cluster.directory), path.name, io.BytesIO(build_capture(names)))
    cluster.run("stream", "abort", path.name, "--generation", 1)
    cluster.up()
    assert names[499] not in read_delivery(cluster).counts


def send_prefix(cluster: Cluster, path: Path, names: list[str]) -> int:
    path.write_bytes(build_capture(names))
    return cluster.run("send", path, check=False).returncode


@pytest.mark.parametrize(
    ("copy_count", "has_python_extension", "exit_code"),
    [
        (0, False, ExitCode.UNAVAILABLE),
        (300, False, ExitCode.UNAVAILABLE),
        (0, True, ExitCode.UNAVAILABLE),
        (500, False, 0),
    ],
)
def test_rerun_reports_a_discarded_generation_unless_a_copy_has_all_of_it(
    cluster: Cluster, tmp_path: Path, copy_count: int, has_python_extension: bool, exit_code: int
) -> None:
    names, path = make_names("query", 1500), tmp_path / "name"
    discard_middle_generation(cluster, path, names, has_python_extension)
    if not has_python_extension:
        assert send_prefix(cluster, path, names[:copy_count]) == 0
    assert send_prefix(cluster, path, names) == exit_code
    assert read_delivery(cluster).counts == dict.fromkeys(names[: max(200, copy_count)] + names[500:], 1)


@pytest.mark.parametrize(
    "copy_count",
    [0, pytest.param(1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy hides the loss"))],
)
def test_tiny_rerun_of_a_partly_refilled_loss_is_sent_or_refused(
    cluster: Cluster, tmp_path: Path, copy_count: int
) -> None:
    names, path = make_names("query", 1000), tmp_path / "name"
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    assert [send_prefix(cluster, path, names[:count]) for count in (40, 1000)] == [0, 0]
    cluster.run("stream", "abort", path.name, "--generation", 0)
    cluster.up()
    read_delivery(cluster)
    if copy_count:
        send_prefix(cluster, path, names[:copy_count])
    assert send_prefix(cluster, path, names[:40]) != 0 or read_delivery(cluster).counts[names[39]] == 1
