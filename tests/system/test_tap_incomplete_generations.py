"""Reruns, on any host, of an input of which the cluster has only parts."""

import io
import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import eagerpipe
import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode, wait_until
from numbered_packets import build_capture, build_records, check_delivery, make_names, read_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_reader_restore import create_backup, restore_backup
from test_tap_identity import restore_state, write_capture
from test_tap_recovery import Tap, finish_tap, leave_spool, list_segments, start_tap, wait_for_message, write_input
from test_tap_spool import ACCEPTANCE, read_progress, remove_acceptance, wait_until_released


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def send_from_other_host(cluster: Cluster, tmp_path: Path, names: list[str]) -> tuple[int, str]:
    path = tmp_path / "stdin"
    path.write_bytes(build_capture(names))
    result = cluster.run("send", "--spool-directory", tmp_path / f"host{len(names)}", path, check=False)
    return result.returncode, result.stderr


def send_with_python(cluster: Cluster, names: list[str]) -> None:
    eagerpipe.send_file(eagerpipe.Cluster(cluster.directory), "stdin", io.BytesIO(build_capture(names)))


def damage_packet(tmp_path: Path, name: str) -> None:
    (segment,) = list_segments(tmp_path, name)
    segment.write_bytes(segment.read_bytes().replace(name.encode(), name.upper().encode()))


def write_until_released(tap: Tap, tmp_path: Path, content: bytes, total_packet_count: int) -> None:
    write_input(tap, content)
    wait_until_released(tmp_path, total_packet_count)


def accept_without_results(cluster: Cluster, add_input: Callable[[], object]) -> None:
    def count_accepted_bytes() -> int:
        return sum(s["accepted_bytes"] for s in json.loads(cluster.run("stream", "list", "--format", "json").stdout))

    accepted_bytes = count_accepted_bytes()
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    add_input()
    wait_until(lambda: count_accepted_bytes() > accepted_bytes, "the input is accepted")


def lose_ingress(cluster: Cluster) -> None:
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")), lose_disk=True)
    cluster.run("up", "--detach", check=False)
    wait_until(lambda: "cluster recover" in cluster.run("status", check=False).stdout, "the partitions are lost")


def recover_from_loss_of_ingress(cluster: Cluster) -> None:
    lose_ingress(cluster)
    recover_ingress(cluster)


def recover_ingress(cluster: Cluster) -> None:
    wait_until(
        lambda: cluster.run("cluster", "recover", "--accept-data-loss", check=False).returncode == 0,
        "the partitions are recovered",
    )
    cluster.wait_until_healthy()


def abort_with_loss(cluster: Cluster, stream_name: str, add_input: Callable[[], object]) -> None:
    accept_without_results(cluster, add_input)
    cluster.run("stream", "abort", stream_name)
    cluster.up()


@pytest.mark.parametrize("restarts", [False, True])
def test_tiny_shorter_copy_from_another_host_is_not_repeated(cluster: Cluster, tmp_path: Path, restarts: bool) -> None:
    names = make_names("query", 1000)
    cluster.run("send", "-", input=build_capture(names), text=False)
    check_delivery(cluster, names)
    if restarts:
        cluster.down()
        cluster.up()
    assert send_from_other_host(cluster, tmp_path, names[:3])[0] == ExitCode.BAD_INPUT
    with pytest.raises(eagerpipe.Error, match="longer input"):
        send_with_python(cluster, names[:3])
    assert send_from_other_host(cluster, tmp_path, ["other", *names[1:2]])[0] == 0
    assert read_delivery(cluster).counts == dict.fromkeys([*names, "other"], 1) | {names[1]: 2}


def test_rerun_after_a_gap_reports_it_and_repeats_nothing(cluster: Cluster, tmp_path: Path) -> None:
    before, lost, after, rest = (make_names(name, 100) for name in ("before", "lost", "after", "rest"))
    leave_spool(cluster, tmp_path, [before, lost, after])
    damage_packet(tmp_path, lost[-1])
    cluster.run("send", "-", input=build_capture(["next"]), text=False)
    with pytest.raises(eagerpipe.Error, match="has lost a part"):
        send_with_python(cluster, before + lost + after + rest)
    exit_code, stderr = send_from_other_host(cluster, tmp_path, before + lost + after + rest)
    assert (exit_code, "lacks a part of this input" in stderr) == (ExitCode.UNAVAILABLE, True)
    check_delivery(cluster, [*before, *after, "next", *rest], dropped_count=len(lost))


def test_rerun_after_an_abort_reports_the_lost_part(cluster: Cluster, tmp_path: Path) -> None:
    before, lost, after = (make_names(name, 100) for name in ("before", "lost", "after"))
    tap = start_tap(cluster)
    write_input(tap, build_capture(before))
    wait_for_query(cluster, before[-1])
    abort_with_loss(cluster, "stdin", lambda: write_until_released(tap, tmp_path, build_records(lost), 200))
    wait_for_message(tap, "next generation")
    write_input(tap, build_records(after))
    assert finish_tap(tap)[0] == ExitCode.UNAVAILABLE
    with pytest.raises(eagerpipe.Error, match="has lost a part"):
        send_with_python(cluster, before + lost + after)
    exit_code, stderr = send_from_other_host(cluster, tmp_path, before + lost + after)
    assert (exit_code, "lacks a part of this input" in stderr) == (ExitCode.UNAVAILABLE, True)
    check_delivery(cluster, before + after, error_count=1)


@pytest.mark.parametrize("is_recovery", [False, True])
def test_rerun_reports_a_lost_first_generation(cluster: Cluster, tmp_path: Path, is_recovery: bool) -> None:
    lost, after = make_names("lost", 100), make_names("after", 100)
    tap = start_tap(cluster)
    wait_until(lambda: "stdin" in cluster.run("stream", "list").stdout, "the stream is open")
    if is_recovery:
        accept_without_results(cluster, lambda: write_until_released(tap, tmp_path, build_capture(lost), 100))
        recover_from_loss_of_ingress(cluster)
    else:
        abort_with_loss(cluster, "stdin", lambda: write_until_released(tap, tmp_path, build_capture(lost), 100))
    write_input(tap, build_records(after))
    assert finish_tap(tap)[0] == ExitCode.UNAVAILABLE
    with pytest.raises(eagerpipe.Error, match="has lost a part"):
        send_with_python(cluster, lost + after)
    exit_code, stderr = send_from_other_host(cluster, tmp_path, lost + after)
    assert (exit_code, "lacks a part of this input" in stderr) == (ExitCode.UNAVAILABLE, True)
    assert send_from_other_host(cluster, tmp_path, ["unrelated"])[0] == 0


def test_directory_reports_that_an_abort_has_discarded_its_files(cluster: Cluster, directory: Path) -> None:
    names = write_capture(directory, 0)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, names[-1])

    def send_last_file() -> None:
        write_capture(directory, 1)
        tap.terminate()
        assert tap.wait(TIMEOUT_S) == 0

    abort_with_loss(cluster, "captures", send_last_file)
    for has_new_file in (False, True):
        names += write_capture(directory, 2) if has_new_file else []
        result = cluster.run("send", directory, check=False)
        assert (result.returncode, "has lost accepted data" in result.stderr) == (ExitCode.UNAVAILABLE, True)
    cluster.run("send", directory)
    check_delivery(cluster, names, error_count=1)


def test_abort_of_another_input_does_not_fail_a_directory(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    check_delivery(cluster, names)
    (tmp_path / "other").write_bytes(build_capture(["other"]))
    abort_with_loss(cluster, "captures", lambda: cluster.run("send", "--stream", "captures", tmp_path / "other"))
    cluster.run("send", directory)


def test_directory_reports_that_a_recovery_has_lost_its_files(cluster: Cluster, directory: Path) -> None:
    write_capture(directory, 0)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    recover_from_loss_of_ingress(cluster)
    for has_new_file in (False, True):
        names = write_capture(directory, 1) if has_new_file else []
        result = cluster.run("send", directory, check=False)
        assert (result.returncode, "has lost accepted data" in result.stderr) == (ExitCode.UNAVAILABLE, True)
    cluster.run("send", directory)
    check_delivery(cluster, names)


@pytest.mark.parametrize("backup_content", ["nothing", "closed_generation", "open_generation"])
def test_directory_reports_that_a_restore_has_lost_its_files(
    cluster: Cluster, directory: Path, tmp_path: Path, backup_content: str
) -> None:
    names = write_capture(directory, 0) if backup_content != "nothing" else []
    if backup_content == "open_generation":
        tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
        wait_for_query(cluster, names[-1])
        tap.kill()
        tap.wait()
    elif backup_content == "closed_generation":
        cluster.run("send", directory)
    create_backup(cluster, tmp_path / "backup")
    write_capture(directory, 1)
    cluster.run("send", directory)
    restore_backup(cluster, tmp_path / "backup")
    for has_new_file in (False, True):
        names += write_capture(directory, 2) if has_new_file else []
        result = cluster.run("send", directory, check=False)
        assert (result.returncode, "has lost accepted data" in result.stderr) == (ExitCode.UNAVAILABLE, True)
    cluster.run("send", directory)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.parametrize("later_event", ["close", "other_host", "interrupted_run"])
def test_later_event_hides_no_loss_of_a_restore(
    cluster: Cluster, directory: Path, tmp_path: Path, later_event: str
) -> None:
    other_directory = tmp_path / "other/captures"

    def kill_when(tap: subprocess.Popen[bytes], condition: Callable[[], object], description: str) -> None:
        wait_until(condition, description)
        tap.kill()
        tap.wait()

    names = write_capture(directory, 0)
    if later_event == "close":
        tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
        wait_for_query(cluster, names[-1])
        create_backup(cluster, tmp_path / "backup")
        acceptance = read_progress(tmp_path)[ACCEPTANCE]
        wait_for_query(cluster, write_capture(directory, 1)[-1])
        kill_when(tap, lambda: read_progress(tmp_path)[ACCEPTANCE] != acceptance, "the tap has the acknowledgment")
    else:
        cluster.run("send", directory)
        create_backup(cluster, tmp_path / "backup")
        write_capture(directory, 1)
        cluster.run("send", directory)
    if later_event == "interrupted_run":
        tap = cluster.start("send", "--follow", "--rate-mbit-s", 0.001, directory)
        (directory / "2.pcap").write_bytes(build_capture(make_names("slow", 9999)))
        kill_when(tap, lambda: "open" in cluster.run("stream", "list").stdout, "the next generation is open")
    restore_backup(cluster, tmp_path / "backup")
    if later_event == "close":
        cluster.run("stream", "close", "captures")
    elif later_event == "other_host":
        other_directory.mkdir(parents=True)
        write_capture(other_directory, 3)
        cluster.run("send", "--spool-directory", tmp_path / "other-spool", other_directory)
    result = cluster.run("send", directory, check=False)
    assert (result.returncode, "has lost accepted data" in result.stderr) == (ExitCode.UNAVAILABLE, True)


def test_abort_of_another_input_does_not_fail_an_expired_directory(
    expired_cluster: Cluster, directory: Path, tmp_path: Path
) -> None:
    cluster = expired_cluster
    (tmp_path / "other").write_bytes(build_capture(["other"]))
    accept_without_results(cluster, lambda: cluster.run("send", "--stream", "captures", tmp_path / "other"))
    cluster.run("stream", "abort", "captures")
    cluster.run("send", directory)


def send_and_expire_directory(start_cluster: Callable[..., Cluster], directory: Path) -> Cluster:
    cluster = start_cluster(SMALL_CLUSTER, "--set", "ingress.tombstone_lifetime_s=1")
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    check_delivery(cluster, names)
    wait_until(lambda: directory.name not in cluster.run("stream", "list").stdout, "the generation has expired")
    return cluster


@pytest.fixture
def expired_cluster(start_cluster: Callable[..., Cluster], directory: Path) -> Cluster:
    """A run of `directory` has noticed that its generation has expired."""
    cluster = send_and_expire_directory(start_cluster, directory)
    cluster.run("send", directory)
    return cluster


def test_generation_that_expired_before_a_recovery_is_no_loss(expired_cluster: Cluster, directory: Path) -> None:
    recover_from_loss_of_ingress(expired_cluster)
    expired_cluster.run("send", directory)


def test_spool_without_its_progress_and_first_segment_fails_the_run(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 5000)
    tap = start_tap(cluster, "--spool-bytes", 1 << 20, flush_interval_ms=600_000)
    write_input(tap, build_capture(names))
    wait_until(lambda: list_segments(tmp_path, names[-1]), "the input is spooled")
    tap.kill()
    tap.wait()
    (progress_path,) = (tmp_path / "state").rglob("progress")
    progress_path.write_bytes(b"")
    next(progress_path.parent.glob("0-*.spool")).unlink()
    result = cluster.run("send", "-", input=build_capture(["next"]), text=False, check=False)
    assert (result.returncode, b"has lost its file `progress`" in result.stderr) == (1, True)
    assert {names[-1], "next"} <= read_delivery(cluster).counts.keys()


def test_python_continues_a_generation_that_ends_in_a_drop(cluster: Cluster) -> None:
    names = make_names("query", 300)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:200]) + build_records(names[200:201])[:20])
    wait_for_query(cluster, names[199])
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    for count in (250, 300, 300):
        send_with_python(cluster, names[:count])
    check_delivery(cluster, names, dropped_count=1)


def test_python_continues_a_short_generation_of_send(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 400)
    send_with_python(cluster, names[:200])
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:205]))
    wait_for_query(cluster, names[204])
    tap.kill()
    tap.wait()
    for _ in range(2):
        send_with_python(cluster, names)
    assert send_from_other_host(cluster, tmp_path, names)[0] == 0
    check_delivery(cluster, names)


def test_abort_of_a_pipe_of_the_same_name_is_no_loss(cluster: Cluster, directory: Path) -> None:
    (directory / "first").write_bytes(build_capture(make_names("query", 100)))
    cluster.run("send", directory)
    tap = start_tap(cluster, "--stream", directory.name)
    write_input(tap, build_capture(["pipe"]))
    wait_for_query(cluster, "pipe")
    tap.kill()
    tap.wait()
    cluster.run("stream", "abort", directory.name)
    assert cluster.run("send", directory, check=False).returncode == 0


def test_pipe_of_the_same_name_hides_no_loss_of_a_directory(cluster: Cluster, directory: Path) -> None:
    write_capture(directory, 0)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    recover_from_loss_of_ingress(cluster)
    cluster.run("send", "--stream", directory.name, "-", input=build_capture(["pipe"]), text=False)
    assert cluster.run("send", directory, check=False).returncode == ExitCode.UNAVAILABLE


def test_rerun_finds_a_python_continuation_before_a_drop_count(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 2000)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:100]) + build_records(names[100:101])[:20])
    wait_for_query(cluster, names[99])
    tap.kill()
    tap.wait()
    cluster.run("stream", "close", "stdin")
    send_with_python(cluster, names)
    (tmp_path / "stdin").write_bytes(build_capture(names))
    cluster.run("send", "--chunk-bytes", 20_000, tmp_path / "stdin")
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.parametrize("first_count", [5, 100])
def test_input_that_ends_within_a_short_python_continuation(cluster: Cluster, tmp_path: Path, first_count: int) -> None:
    names = make_names("query", first_count + 10)
    for count in (first_count, len(names)):
        send_with_python(cluster, names[:count])
    assert send_from_other_host(cluster, tmp_path, names[:-5])[0] == ExitCode.BAD_INPUT
    check_delivery(cluster, names)
    assert send_from_other_host(cluster, tmp_path, [*names[:first_count], "other"])[0] == 0
    check_delivery(cluster, [*names, "other"])


@pytest.mark.parametrize("continuing_client", ["python", "send"])
@pytest.mark.parametrize(("first_count", "second_count"), [(5, 20), (5, 500), (500, 520), (500, 1000)])
def test_python_refuses_an_input_that_ends_in_the_head_of_a_continuation(
    cluster: Cluster, tmp_path: Path, continuing_client: str, first_count: int, second_count: int
) -> None:
    names = make_names("query", second_count)
    send_with_python(cluster, names[:first_count])
    if continuing_client == "python":
        send_with_python(cluster, names)
    else:
        assert send_from_other_host(cluster, tmp_path, names)[0] == 0
    for count in (first_count + 1, first_count + 10):
        with pytest.raises(eagerpipe.Error, match="longer input"):
            send_with_python(cluster, names[:count])
    send_with_python(cluster, names[:first_count])
    check_delivery(cluster, names)


@pytest.mark.parametrize("command", ["close", "abort"])
def test_python_refuses_a_shorter_copy_of_an_ended_generation(cluster: Cluster, command: str) -> None:
    names = make_names("query", 1000)
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stdin") as tap:
        tap.send_chunk(build_capture(names[:800]))
    wait_for_query(cluster, names[799])
    cluster.run("stream", command, "stdin")
    for count in (3, 600):
        with pytest.raises(eagerpipe.Error, match="longer input"):
            send_with_python(cluster, names[:count])
    send_with_python(cluster, names)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


@pytest.mark.parametrize("command", ["close", "abort"])
@pytest.mark.parametrize("client", ["python", "send"])
def test_input_that_ends_before_a_generation_starts_is_sent(
    cluster: Cluster, tmp_path: Path, command: str, client: str
) -> None:
    before, lost, after = (make_names(name, 100) for name in ("before", "lost", "after"))
    tap = start_tap(cluster)
    write_input(tap, build_capture(before))
    wait_for_query(cluster, before[-1])
    abort_with_loss(cluster, "stdin", lambda: write_until_released(tap, tmp_path, build_records(lost), 200))
    wait_for_message(tap, "next generation")
    write_until_released(tap, tmp_path, build_records(after), 300)
    wait_for_query(cluster, after[-1])
    tap.kill()
    tap.wait()
    cluster.run("stream", command, "stdin")
    if client == "python":
        send_with_python(cluster, before + lost)
    else:
        assert send_from_other_host(cluster, tmp_path, before + lost)[0] == 0
    assert read_delivery(cluster).counts == dict.fromkeys(before + lost + after, 1)


def test_python_sends_an_input_that_differs_at_the_first_packet_of_a_continuation(cluster: Cluster) -> None:
    names = make_names("query", 1000)
    for batch in (names[:500], names, [*names[:500], "other-500"]):
        send_with_python(cluster, batch)
    check_delivery(cluster, [*names, "other-500"])


def test_spool_without_its_start_finds_a_python_continuation(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 300)
    for count in (100, 300):
        send_with_python(cluster, names[:count])
    tap = start_tap(cluster)
    wait_until(lambda: any(tmp_path.rglob("progress")), "the spool exists")
    write_until_released(tap, tmp_path, build_capture(names[:100]), 100)
    write_input(tap, build_records(names[100:250]))
    wait_until(lambda: list_segments(tmp_path, names[249]), "the records are spooled")
    tap.kill()
    tap.wait()
    cluster.run("send", "-", input=build_capture(names), text=False, check=False)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def test_rerun_after_two_killed_pipes_and_a_python_continuation(cluster: Cluster) -> None:
    names = make_names("query", 10)
    for count in (1, 3):
        content = build_capture(names[: count + 1])[:-20]
        tap = start_tap(cluster)
        write_input(tap, content)
        wait_for_query(cluster, names[count - 1])
        tap.kill()
        tap.wait()
    eagerpipe.send_file(eagerpipe.Cluster(cluster.directory), "stdin", io.BytesIO(content))
    cluster.run("stream", "close", "stdin")
    send_with_python(cluster, names)
    cluster.run("send", "-", input=build_capture(names), text=False)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def test_directory_fails_while_its_partition_is_lost(cluster: Cluster, directory: Path) -> None:
    write_capture(directory, 0)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    lose_ingress(cluster)
    result = cluster.run("send", "--timeout-s", 3, directory, check=False)
    assert (result.returncode, "accepted data is lost" in result.stderr) == (ExitCode.UNAVAILABLE, True)


def test_python_continuation_of_an_aborted_pipe_is_no_loss(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 300)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:100]))
    wait_for_query(cluster, names[99])
    tap.kill()
    tap.wait()
    cluster.run("stream", "abort", "stdin")
    send_with_python(cluster, names[:200])
    assert [send_from_other_host(cluster, tmp_path, names)[0] for _ in range(2)] == [0, 0]
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def send_through_pipe(cluster: Cluster, names: list[str], *options: object) -> tuple[int, str]:
    result = cluster.run("send", *options, "-", input=build_capture(names), text=False, check=False)
    return result.returncode, result.stderr.decode()


def kill_pipe_with_unprocessed_input(cluster: Cluster, tmp_path: Path) -> list[str]:
    """Leaves a spool without fragments. Returns the names of the input, of which only the first half has results."""
    names = make_names("query", 200)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:100]))
    wait_for_query(cluster, names[99])
    accept_without_results(cluster, lambda: write_until_released(tap, tmp_path, build_records(names[100:]), 200))
    tap.kill()
    tap.wait()
    return names


@pytest.mark.parametrize("is_recovery", [False, True])
def test_loss_of_a_killed_pipe_is_reported_once(cluster: Cluster, tmp_path: Path, is_recovery: bool) -> None:
    names = kill_pipe_with_unprocessed_input(cluster, tmp_path)
    if is_recovery:
        lose_ingress(cluster)
        # A run that gets no answer must keep the spool.
        assert send_through_pipe(cluster, [], "--timeout-s", 1)[0] == ExitCode.UNAVAILABLE
        recover_ingress(cluster)
    else:
        cluster.run("stream", "abort", "stdin")
        cluster.up()
    exit_code, stderr = send_through_pipe(cluster, ["next"])
    assert (exit_code, "has lost accepted data" in stderr) == (ExitCode.UNAVAILABLE, True)
    assert send_through_pipe(cluster, ["last"])[0] == 0
    assert read_delivery(cluster).counts == dict.fromkeys([*names[:100], "next", "last"], 1)


@pytest.mark.parametrize("is_file", [False, True])
def test_rerun_delivers_the_loss_of_a_killed_pipe(cluster: Cluster, tmp_path: Path, is_file: bool) -> None:
    names = [*kill_pipe_with_unprocessed_input(cluster, tmp_path), "rest"]
    cluster.run("stream", "abort", "stdin")
    cluster.up()
    (tmp_path / "stdin").write_bytes(build_capture(names))
    cluster.run("send", tmp_path / "stdin" if is_file else "-", input=build_capture(names), text=False)
    check_delivery(cluster, names, error_count=1)


def test_killed_pipe_whose_input_is_intact_is_no_loss(cluster: Cluster, tmp_path: Path) -> None:
    names = kill_pipe_with_unprocessed_input(cluster, tmp_path)
    cluster.up()
    assert send_through_pipe(cluster, ["next"])[0] == 0
    check_delivery(cluster, [*names, "next"])
    assert not any((tmp_path / "state").rglob("progress"))


def block_hint_files(tmp_path: Path) -> None:
    """Permissions do not stop root, so a regular file replaces the directory of the hints."""
    hint_directory = next((tmp_path / "state").rglob("progress")).parents[1] / "hints-v1"
    shutil.rmtree(hint_directory, ignore_errors=True)
    hint_directory.touch()


@pytest.mark.parametrize("is_killed", [False, True])
def test_unwritable_last_generation_hides_no_loss_of_a_pipe(cluster: Cluster, tmp_path: Path, is_killed: bool) -> None:
    tap = start_tap(cluster)
    wait_until(lambda: "stdin" in cluster.run("stream", "list").stdout, "the stream is open")
    block_hint_files(tmp_path)
    accept_without_results(cluster, lambda: write_until_released(tap, tmp_path, build_capture(["lost"]), 1))
    if is_killed:
        tap.kill()
        tap.wait()
    recover_from_loss_of_ingress(cluster)
    if is_killed:
        assert send_through_pipe(cluster, ["next"])[0] == ExitCode.UNAVAILABLE
    else:
        write_input(tap, build_records(["next"]))
        assert finish_tap(tap)[0] == ExitCode.UNAVAILABLE
    assert send_through_pipe(cluster, ["last"])[0] == 0
    wait_until(lambda: read_delivery(cluster).error_messages, "the sink has ended the lost generation")
    check_delivery(cluster, ["next", "last"], error_count=1)


def test_unwritable_last_generation_is_no_loss(cluster: Cluster, tmp_path: Path) -> None:
    tap = start_tap(cluster)
    wait_until(lambda: "stdin" in cluster.run("stream", "list").stdout, "the stream is open")
    block_hint_files(tmp_path)
    write_until_released(tap, tmp_path, build_capture(["first"]), 1)
    tap.kill()
    tap.wait()
    assert send_through_pipe(cluster, ["next"])[0] == 0
    check_delivery(cluster, ["first", "next"])


def test_aborted_pipe_is_no_loss_of_a_released_directory(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    write_capture(directory, 0)
    cluster.run("send", directory)
    remove_acceptance(tmp_path)
    tap = start_tap(cluster, "--stream", directory.name)
    write_input(tap, build_capture(["pipe"]))
    wait_for_query(cluster, "pipe")
    accept_without_results(cluster, lambda: write_input(tap, build_records(["late"])))
    assert finish_tap(tap)[0] == 0
    cluster.run("stream", "abort", directory.name)
    assert cluster.run("send", directory, check=False).returncode == 0


def test_released_directory_reports_an_abort_of_its_own_generation(
    cluster: Cluster, directory: Path, tmp_path: Path
) -> None:
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    wait_for_query(cluster, names[-1])
    write_capture(directory, 1)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    cluster.run("stream", "abort", directory.name)
    remove_acceptance(tmp_path)
    assert cluster.run("send", directory, check=False).returncode == ExitCode.UNAVAILABLE


@pytest.mark.parametrize("command", ["close", "abort"])
@pytest.mark.parametrize("is_killed_pipe", [False, True])
def test_send_withholds_a_shorter_copy_of_an_ended_generation(
    cluster: Cluster, tmp_path: Path, command: str, is_killed_pipe: bool
) -> None:
    names = make_names("query", 1000)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:800]))
    wait_for_query(cluster, names[799])
    tap.kill()
    tap.wait()
    cluster.run("stream", command, "stdin")
    if is_killed_pipe:
        leave_spool(cluster, tmp_path, [names[:600]])
    else:
        for count in (3, 600):
            assert send_from_other_host(cluster, tmp_path, names[:count])[0] == ExitCode.BAD_INPUT
    cluster.run("send", "-", input=build_capture(names), text=False)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def abort_extension_of_a_python_continuation(cluster: Cluster, tmp_path: Path, names: list[str]) -> None:
    """Python delivers 100 of `names` in each of two generations. An abort discards the 100 that `send` adds."""
    send_with_python(cluster, names[:100])
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "stdin") as tap:
        tap.open_next_generation()
        tap.send_chunk(build_capture(names[100:200]))
    wait_for_query(cluster, names[199])
    abort_with_loss(cluster, "stdin", lambda: send_from_other_host(cluster, tmp_path, names[:300]))


def send_in_small_chunks(cluster: Cluster, tmp_path: Path, names: list[str]) -> int:
    (tmp_path / "stdin").write_bytes(build_capture(names))
    return cluster.run("send", "--chunk-bytes", 1000, tmp_path / "stdin", check=False).returncode


def test_rerun_finds_a_python_continuation_whose_extension_was_aborted(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 400)
    abort_extension_of_a_python_continuation(cluster, tmp_path, names)
    assert send_in_small_chunks(cluster, tmp_path, names[:190]) == ExitCode.BAD_INPUT
    for batch in (names, names, [*names[:100], "other"]):
        assert send_in_small_chunks(cluster, tmp_path, batch) == 0
    assert read_delivery(cluster).counts == dict.fromkeys([*names, "other"], 1)


@pytest.mark.parametrize("command", ["close", "abort"])
def test_outdated_ledger_repeats_no_file(cluster: Cluster, directory: Path, tmp_path: Path, command: str) -> None:
    """`stream command` ends a generation with two files that the ledger lacks, and the first is gone."""
    names = write_capture(directory, 0)
    cluster.run("send", directory)
    shutil.copytree(tmp_path / "state", tmp_path / "backup")
    names += write_capture(directory, 1) + write_capture(directory, 2, 50)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, names[-1])
    tap.kill()
    tap.wait()
    cluster.run("stream", command, directory.name)
    restore_state(tmp_path)
    (directory / "1.pcap").unlink()
    names += write_capture(directory, 3)
    cluster.run("send", directory)
    assert read_delivery(cluster).counts == dict.fromkeys(names, 1)


def check_rerun_after_an_abort_of_an_earlier_generation(
    cluster: Cluster, tmp_path: Path, packet_count: int, is_sink_down: bool
) -> None:
    """The aborted generation has 200 packets without results. The rerun has the first `packet_count` of them."""
    names, other_names = make_names("query", 200), make_names("other", 100)
    cluster.kill(*(node["name"] for node in cluster.get_nodes("decode")))
    assert [send_from_other_host(cluster, tmp_path, batch)[0] for batch in (names, other_names)] == [0, 0]
    if is_sink_down:
        cluster.kill(*(node["name"] for node in cluster.get_nodes("sink")))
    cluster.run("stream", "abort", "stdin", "--generation", 0)
    if not is_sink_down:
        cluster.up()
        wait_for_query(cluster, other_names[-1])
    (tmp_path / "stdin").write_bytes(build_capture(names[:packet_count]))
    exit_code = cluster.run("send", "--timeout-s", 20, tmp_path / "stdin", check=False).returncode
    cluster.up()
    # A tap may wait for the sink until its timeout.
    if is_sink_down and exit_code == ExitCode.UNAVAILABLE:
        cluster.run("send", tmp_path / "stdin")
    assert read_delivery(cluster).counts == dict.fromkeys(names[:packet_count] + other_names, 1)


@pytest.mark.parametrize("packet_count", [150, 200])
def test_rerun_after_an_abort_of_an_earlier_generation(cluster: Cluster, tmp_path: Path, packet_count: int) -> None:
    check_rerun_after_an_abort_of_an_earlier_generation(cluster, tmp_path, packet_count, is_sink_down=False)


@pytest.mark.parametrize("packet_count", [150, 200])
def test_rerun_during_an_abort_of_an_earlier_generation(cluster: Cluster, tmp_path: Path, packet_count: int) -> None:
    check_rerun_after_an_abort_of_an_earlier_generation(cluster, tmp_path, packet_count, is_sink_down=True)


def count_repeats_after_a_discarded_start(cluster: Cluster, tmp_path: Path, is_rest_from_python: bool) -> int:
    names = make_names("query", 1000)
    accept_without_results(cluster, lambda: send_from_other_host(cluster, tmp_path, names[:500]))
    if is_rest_from_python:
        send_with_python(cluster, names)
    else:
        send_from_other_host(cluster, tmp_path, names)
    cluster.run("stream", "abort", "stdin", "--generation", 0)
    cluster.up()
    send_from_other_host(cluster, tmp_path, names)
    counts = read_delivery(cluster).counts
    assert counts.keys() >= set(names[500:])
    return counts.total() - len(counts)


def test_rerun_repeats_no_continuation_of_a_discarded_generation(cluster: Cluster, tmp_path: Path) -> None:
    assert count_repeats_after_a_discarded_start(cluster, tmp_path, is_rest_from_python=False) == 0
