"""Interrupts taps, their spools, their credentials and their generations, with real clusters."""

import ctypes
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import PROGRAM, SOURCE_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, run_eagerpipe, wait_until
from node_processes import wipe_disks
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
from stream_results import SMALL_CLUSTER, analyze, generate_capture, get_chunks, remove_positions, split_records

Tap = subprocess.Popen[bytes]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it needs CAP_NET_RAW or CAP_SYS_ADMIN")


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def start_tap(cluster: Cluster, *options: object, client: Path | None = None, flush_interval_ms: int = 20) -> Tap:
    arguments = ("send", "--cluster", client or cluster.directory, "--flush-interval-ms", flush_interval_ms, *options)
    tap = subprocess.Popen(
        [PROGRAM, *map(str, arguments), "-"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0
    )
    cluster.background_processes.append(tap)
    return tap


def write_input(tap: Tap, content: bytes) -> None:
    assert tap.stdin is not None and tap.stdin.write(content) == len(content)


def finish_tap(tap: Tap) -> tuple[int, str]:
    stderr = tap.communicate(timeout=TIMEOUT_S)[1].decode()
    return tap.returncode, stderr


def wait_for_message(tap: Tap, text: str) -> None:
    assert tap.stderr is not None
    line, deadline = b"", time.monotonic() + TIMEOUT_S
    while text.encode() not in line:
        assert time.monotonic() < deadline, f"{line} instead of {text}"
        assert select.select([tap.stderr], [], [], TIMEOUT_S)[0] and (line := tap.stderr.readline()), text


def list_segments(tmp_path: Path, name: str) -> list[Path]:
    return [path for path in tmp_path.rglob("*.spool") if name.encode() in path.read_bytes()]


def issue_credential(cluster: Cluster, path: Path) -> Path:
    path.write_text(cluster.run("credential", "issue", "--kind", "tap", "--tenant", "acme").stdout)
    return path


def revoke_credential(cluster: Cluster, client: Path, tap: Tap) -> None:
    cluster.run("credential", "revoke", tomllib.loads(client.read_text())["credentials"]["tap"])
    wait_for_message(tap, "input is spooled until")


def leave_spool(cluster: Cluster, tmp_path: Path, batches: list[list[str]], client: Path | None = None) -> None:
    """Kills a tap that has read each batch separately, and whose flush timer has not expired."""
    tap = start_tap(cluster, client=client, flush_interval_ms=600_000)
    write_input(tap, PCAP_HEADER)
    for names in batches:
        write_input(tap, build_records(names))
        wait_until(lambda name=names[-1]: list_segments(tmp_path, name), "the batch is spooled")
    wait_until(lambda: "stdin" in cluster.run("stream", "list").stdout, "the stream is open")
    tap.kill()
    tap.wait()


def test_spool_follows_its_cluster_and_not_its_credential(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, other_cluster = start_cluster(SMALL_CLUSTER), start_cluster(SMALL_CLUSTER)
    leave_spool(cluster, tmp_path, [["spooled"]], issue_credential(cluster, tmp_path / "old.toml"))
    (tmp_path / "file.pcap").write_bytes(build_capture(["file"]))
    for target in (other_cluster, cluster):
        client = issue_credential(target, tmp_path / "new.toml")
        run_eagerpipe("send", "--cluster", client, "--stream", "stdin", tmp_path / "file.pcap")
    check_delivery(other_cluster, ["file"])
    check_delivery(cluster, ["spooled", "file"])


@pytest.mark.parametrize("damage", ["flip", "truncate"])
def test_damaged_spool_loses_only_what_is_damaged(cluster: Cluster, tmp_path: Path, damage: str) -> None:
    batches = [make_names(f"batch{index}", 10 + index) for index in range(3)]
    leave_spool(cluster, tmp_path, batches)
    lost_names = batches.pop(1 if damage == "flip" else 2)
    (path,) = list_segments(tmp_path, lost_names[0])
    content = path.read_bytes()
    path.write_bytes(content.replace(b"batch1-3", b"batch0-3") if damage == "flip" else content[:-30])
    result = cluster.run("send", "-", input=build_capture(["later"]), text=False)
    assert b"spool is damaged" in result.stderr
    check_delivery(cluster, [*batches[0], *batches[1], "later"], len(lost_names))


def test_rerun_sends_the_packets_of_an_incomplete_append(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 9)
    leave_spool(cluster, tmp_path, [names[:3], names[3:6]])
    (path,) = list_segments(tmp_path, names[3])
    os.truncate(path, path.stat().st_size - 30)
    cluster.run("send", "-", input=build_capture(names), text=False)
    check_delivery(cluster, names, dropped_count=3)


def test_incomplete_first_append_is_counted_after_another_input(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 9)
    cluster.run("send", "-", input=build_capture(names), text=False)
    leave_spool(cluster, tmp_path, [["lost"]])
    (path,) = list_segments(tmp_path, "lost")
    os.truncate(path, path.stat().st_size - 30)
    cluster.run("send", "-", input=build_capture(names[:3]), text=False)
    check_delivery(cluster, names, dropped_count=1)


def test_killed_short_rerun_of_two_generations_repeats_nothing(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 9)
    for packet_count in (3, 9):
        cluster.run("send", "-", input=build_capture(names[:packet_count]), text=False)
    tap = start_tap(cluster)
    write_input(tap, build_capture(names[:4])[:-1])
    wait_until(lambda: list_segments(tmp_path, names[2]), "the packets of generation 0 are spooled")
    # The comparison with generation 0 has no output to wait for.
    time.sleep(0.5)
    tap.kill()
    tap.wait()
    cluster.run("send", "-", input=build_capture(names), text=False)
    check_delivery(cluster, names)


def test_revoked_tap_spools_until_its_file_has_a_new_credential(cluster: Cluster, tmp_path: Path) -> None:
    client = issue_credential(cluster, tmp_path / "tap.toml")
    tap = start_tap(cluster, client=client)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    revoke_credential(cluster, client, tap)
    write_input(tap, build_records(["during"]))
    issue_credential(cluster, client)
    wait_for_query(cluster, "during")
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["before", "during"])
    assert {event["generation"] for event in cluster.read_results(1, "--all-tenants")} == {0}


@pytest.mark.parametrize("backlog_count", [0, 1500])
def test_revoked_tap_with_a_full_spool_ends_its_input(cluster: Cluster, tmp_path: Path, backlog_count: int) -> None:
    """Without a backlog, the spool stays full during the signal's grace period."""
    client = issue_credential(cluster, tmp_path / "tap.toml")
    tap = start_tap(cluster, "--spool-bytes", 65_536, client=client)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    revoke_credential(cluster, client, tap)
    frame = b"\0large".ljust(65_000, b"x")
    write_input(tap, build_record("before")[:8] + struct.pack("<II", len(frame), len(frame)) + frame)
    wait_until(lambda: list_segments(tmp_path, "large"), "the spool is full")
    names = make_names("backlog", backlog_count)
    write_input(tap, build_records(names))
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.ACCESS_DENIED
    tap = start_tap(cluster, client=issue_credential(cluster, client))
    write_input(tap, PCAP_HEADER)
    assert finish_tap(tap) == (0, "")
    check_delivery(cluster, ["before", *names])


def test_full_directory_spool_does_not_interrupt_a_revoked_pipe(cluster: Cluster, tmp_path: Path) -> None:
    client = issue_credential(cluster, tmp_path / "tap.toml")
    (directory := tmp_path / "captures").mkdir()
    tap = start_tap(cluster, "--spool-bytes", 65_536, "--follow", directory, client=client)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    revoke_credential(cluster, client, tap)
    names = make_names("file", 3000)
    (directory / "capture").write_bytes(build_capture(names))
    write_input(tap, build_records(["during"]))
    wait_until(lambda: list_segments(tmp_path, names[0]), "the file is being spooled")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.ACCESS_DENIED
    issue_credential(cluster, client)
    tap = start_tap(cluster, directory, client=client)
    write_input(tap, PCAP_HEADER)
    assert finish_tap(tap) == (0, "")
    check_delivery(cluster, ["before", "during", *names])


@needs_root
def test_signal_ends_a_revoked_tap_whose_file_system_is_full(cluster: Cluster, tmp_path: Path) -> None:
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    client = issue_credential(cluster, tmp_path / "tap.toml")
    (tmp_path / "spool").mkdir()
    # The mount is private to the tap.
    script = 'mount -t tmpfs -o size=64k spool spool && exec "$@"'
    arguments = ["send", "--cluster", str(client), "--spool-directory", "spool", "-"]
    command = ["unshare", "--mount", "sh", "-c", script, "sh", str(PROGRAM), *arguments]
    tap = subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    cluster.background_processes.append(tap)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    revoke_credential(cluster, client, tap)
    write_input(tap, build_records(make_names("query", 1500)))
    wait_for_message(tap, "only as space becomes free")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == ExitCode.ACCESS_DENIED


def test_credential_that_is_rotated_before_the_first_contact(cluster: Cluster, tmp_path: Path) -> None:
    client = issue_credential(cluster, tmp_path / "tap.toml")
    new_client = issue_credential(cluster, tmp_path / "new.toml")
    cluster.run("credential", "revoke", tomllib.loads(client.read_text())["credentials"]["tap"])
    cluster.down()
    tap = start_tap(cluster, client=client)
    write_input(tap, build_capture(["before"]))
    wait_until(lambda: list_segments(tmp_path, "before"), "the input is spooled")
    new_client.replace(client)
    cluster.up()
    wait_until(lambda: tap.poll() is not None or "stdin" in cluster.run("stream", "list").stdout, "the tap has a reply")
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["before"])


def test_partition_whose_disks_return_is_no_loss(cluster: Cluster) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    cluster.down()
    directories = [Path(node["data_directory"]) for node in cluster.get_nodes("ingress")]
    for directory in directories:
        directory.rename(f"{directory}.real")
    cluster.run("up", "--detach", check=False)
    wait_for_message(tap, "every copy of ingress partition")
    cluster.down()
    for directory in directories:
        shutil.rmtree(directory)
        Path(f"{directory}.real").rename(directory)
    cluster.up()
    write_input(tap, build_records(["after"]))
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["before", "after"])


def test_running_tap_continues_in_a_cluster_with_new_data_directories(cluster: Cluster) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    cluster.run("consumer", "create", "first")
    cluster.down()
    wipe_disks(cluster, [node["name"] for node in cluster.get_nodes()])
    cluster.up()
    cluster.run("consumer", "create", "second")
    write_input(tap, build_records(["after"]))
    wait_for_query(cluster, "after")
    # The chunk that the first disks had accepted is lost.
    assert finish_tap(tap)[0] == ExitCode.UNAVAILABLE


def test_running_clients_name_empty_data_directories_and_continue_with_the_real_ones(cluster: Cluster) -> None:
    tap = start_tap(cluster)
    reader = cluster.start("results", "--follow", stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    cluster.run("consumer", "create", "first")
    cluster.down()
    data_directory, saved_directory = cluster.directory / "data", cluster.directory / "saved"
    data_directory.rename(saved_directory)
    cluster.up()
    write_input(tap, build_records(["after"]))
    for client in (tap, reader):
        wait_for_message(client, "empty data directories")
    cluster.down()
    shutil.rmtree(data_directory)
    saved_directory.rename(data_directory)
    cluster.up()
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["before", "after"])


@pytest.mark.parametrize(("command", "exit_code"), [("close", 0), ("abort", ExitCode.UNAVAILABLE)])
def test_running_tap_continues_in_the_next_generation(cluster: Cluster, command: str, exit_code: int) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_capture(["before"]))
    wait_for_query(cluster, "before")
    cluster.run("stream", command, "stdin")
    write_input(tap, build_records(["after"]))
    wait_for_message(tap, "next generation")
    assert finish_tap(tap)[0] == exit_code
    cluster.run("send", "-", input=build_capture(["next"]), text=False)
    check_delivery(cluster, ["before", "after", "next"], error_count=int(command == "abort"))


def test_two_sites_with_one_default_name_both_deliver(cluster: Cluster, tmp_path: Path) -> None:
    taps = []
    for site in ("first", "second"):
        taps.append(start_tap(cluster, "--spool-directory", tmp_path / site))
        write_input(taps[-1], build_capture([site]))
        wait_for_query(cluster, site)
    (tmp_path / "file.pcap").write_bytes(build_capture(["file"]))
    result = cluster.run("send", "--stream", "stdin", "--timeout-s", 1, tmp_path / "file.pcap", check=False)
    assert (result.returncode, "another tap is sending" in result.stderr) == (ExitCode.UNAVAILABLE, True)
    for index, tap in enumerate(taps):
        write_input(tap, build_records([f"last-{index}"]))
        assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["first", "second", "last-0", "last-1"])
    streams = {(event["stream_name"], event["generation"]) for event in cluster.read_results(2)}
    assert streams == {("stdin", 0), (f"stdin@{socket.gethostname()}", 0)}


def test_only_tap_keeps_its_default_name_while_ingress_restarts(cluster: Cluster, tmp_path: Path) -> None:
    tap = start_tap(cluster, "--spool-directory", tmp_path / "first")
    write_input(tap, build_capture(["first"]))
    wait_for_query(cluster, "first")
    cluster.down()
    tap.kill()
    tap.wait()
    # Like the state of an earlier release, a new spool does not name the open generation.
    tap = start_tap(cluster, "--spool-directory", tmp_path / "second")
    write_input(tap, build_capture(["second"]))
    cluster.up()
    # Each start reserves the name for 4 s, and a tap tolerates another tap for 5 s.
    time.sleep(2)
    cluster.down()
    cluster.up()
    wait_for_query(cluster, "second")
    assert finish_tap(tap)[0] == 0
    assert {event["stream_name"] for event in cluster.read_results(1)} == {"stdin"}


def test_reruns_of_files_with_one_name_and_of_a_grown_file(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("grown", 300)
    contents = [
        build_capture(names[:100])[:-7],
        build_capture(["other"]),
        build_capture(names[:200]),
        build_capture(names),
    ]
    for content in contents * 2:
        (tmp_path / "capture.pcap").write_bytes(content)
        result = cluster.run("send", "--chunk-bytes", 3000, tmp_path / "capture.pcap", check=False)
        assert result.returncode == (ExitCode.BAD_INPUT if content == contents[0] else 0)
    assert read_delivery(cluster).counts == dict.fromkeys([*names, "other"], 1)


def test_shorter_rerun_of_a_pipe_is_not_sent(cluster: Cluster) -> None:
    names = make_names("pipe", 300)
    for count, exit_code in ((300, 0), (10, 0), (200, ExitCode.BAD_INPUT)):
        result = cluster.run("send", "-", input=build_capture(names[:count]), text=False, check=False)
        assert result.returncode == exit_code
    check_delivery(cluster, names)


def test_shorter_copy_of_a_file_is_not_sent(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("file", 300)
    for content, exit_code in ((names, 0), (names[:10], 0), (names[:200], ExitCode.BAD_INPUT), (["other"], 0)):
        (tmp_path / "capture.pcap").write_bytes(build_capture(content))
        result = cluster.run("send", tmp_path / "capture.pcap", check=False)
        assert (result.returncode, "use another --stream" in result.stderr) == (exit_code, exit_code != 0)
    check_delivery(cluster, [*names, "other"])


def test_stop_sends_what_waits_in_the_pipe(cluster: Cluster) -> None:
    names = make_names("backlog", 6000)
    tap = start_tap(cluster, "--spool-bytes", 65_536, "--rate-mbit-s", 1)
    write_input(tap, build_capture(names))
    wait_for_query(cluster, names[0])
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


@pytest.mark.parametrize("is_replay", [True, False])
def test_stalled_pipe_splits_no_flow(start_cluster: Callable[..., Cluster], tmp_path: Path, is_replay: bool) -> None:
    stages = ['"reassembly"\nsettings.other_timeout_s = 1', '"decode"', '"feature_extraction"', '"classification"']
    cluster = start_cluster(SMALL_CLUSTER + "".join(f"[[pipeline.stages]]\ntype = {stage}\n" for stage in stages))
    first, second = (build_record(name, 10**9 if is_replay else int(time.time())) for name in ("first", "second"))
    stall_offset = 0 if is_replay else 20
    tap = start_tap(cluster)
    write_input(tap, PCAP_HEADER + first + second[:stall_offset])
    time.sleep(3.5)
    write_input(tap, second[stall_offset:])
    assert finish_tap(tap)[0] == 0
    assert len(cluster.read_results(1, "--event-type", "flow")) == 1


@pytest.mark.parametrize("is_followed", [False, True])
def test_second_sender_is_read_or_refused(cluster: Cluster, is_followed: bool) -> None:
    # The cluster has a loopback address of its own, so no other test takes this port.
    host = cluster.get_client_config()["seeds"][0].split(":")[0]
    tap = cluster.start("send", "--flush-interval-ms", 20, "--listen", f"{host}:1999", *["--follow"] * is_followed)
    with socket.socket() as first, socket.socket() as second:
        wait_until(lambda: first.connect_ex((host, 1999)) == 0, "the tap listens")
        first.sendall(build_capture(["first"]))
        wait_for_query(cluster, "first")
        assert (second.connect_ex((host, 1999)) == 0) == is_followed
        if is_followed:
            second.sendall(build_capture(["second"]))
            wait_for_query(cluster, "second")
        first.sendall(build_records(["last"]))
        tap.terminate()
        assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, ["first", "last", *["second"] * is_followed])


@needs_root
def test_stop_sends_what_waits_in_the_kernel(cluster: Cluster) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        options = ("--filter", f"udp and src host 127.0.0.1 and port {receiver.getsockname()[1]}")
        tap = cluster.start("send", "--interface", "lo", *options, "--spool-bytes", 65_536, "--rate-mbit-s", 40)
        wait_until(lambda: cluster.run("results").stdout, "the capture has started")
        for _ in range(10_000):
            receiver.sendto(bytes(1000), receiver.getsockname())
    tap.send_signal(signal.SIGTERM)
    assert tap.wait(TIMEOUT_S) == 0
    assert sum(chunk["packet_count"] for chunk in get_chunks(cluster.read_results(1))) == 10_000


@needs_root
@pytest.mark.parametrize("input_name", ["-", "captures"])
def test_full_file_system_slows_the_input(cluster: Cluster, tmp_path: Path, input_name: str) -> None:
    for name in ("captures", "spool"):
        (tmp_path / name).mkdir()
    path = generate_capture(tmp_path / "captures/capture.pcap", 8_000_000)
    # The mount is private to the tap.
    script = 'mount -t tmpfs -o size=1500k spool spool && cat captures/capture.pcap | "$@"'
    arguments = ["--cluster", cluster.directory, "--spool-directory", "spool", "--stream", path.name, input_name]
    command = ["unshare", "--mount", "sh", "-c", script, "sh", PROGRAM, "send", "--rate-mbit-s", "80", *arguments]
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    subprocess.run(command, cwd=tmp_path, check=True, timeout=TIMEOUT_S)
    assert remove_positions(cluster.read_results(1)) == remove_positions(analyze(path))


def hash_path(path: Path) -> str:
    """XXH64, with which version 0.1.0 named the default spool directory after the client file."""
    library = ctypes.CDLL("libxxhash.so.0")
    library.XXH64.restype = ctypes.c_uint64
    text = bytes(path.resolve())
    return f"{library.XXH64(text, ctypes.c_size_t(len(text)), ctypes.c_uint64(0)):016x}"


def test_released_spool_of_another_client_file_is_found(cluster: Cluster, tmp_path: Path) -> None:
    shutil.unpack_archive(SOURCE_DIRECTORY / "tests/stored_data/0.1.0.tar.xz", tmp_path / "archive")
    old_client, client = (
        tmp_path / "old.toml",
        Path(shutil.copy(cluster.directory / "client.toml", tmp_path / "new.toml")),
    )
    shutil.copytree(tmp_path / "archive/spool", tmp_path / "state/eagerpipe/spool" / hash_path(old_client))
    (tmp_path / "rotation").mkdir()
    # The released cursor is at the end of this file.
    (tmp_path / "rotation/part0").write_bytes(build_capture(["sent"]))
    os.utime(tmp_path / "rotation/part0", (1_700_000_000,) * 2)
    (tmp_path / "rotation/part1").write_bytes(build_capture(["unsent"]))
    commands = [
        ("send", "--cluster", client, *inputs) for inputs in (["--stream", "pipe", "-"], [tmp_path / "rotation"])
    ]
    for command in commands:
        result = run_eagerpipe(*command, input=PCAP_HEADER, text=False, check=False)
        assert (result.returncode, b"unknown cluster" in result.stderr) == (1, True)

    shutil.copy(client, old_client)
    for command in commands * 2:
        run_eagerpipe(*command, input=PCAP_HEADER, text=False)
    assert read_delivery(cluster, "rotation").counts == {"unsent": 1}
    # The archive's spool lacks the first chunk.
    capture = tmp_path / "archive/capture.pcap"
    first_chunk = get_chunks(analyze(capture, "--chunk-bytes", 10_000))[0]
    packet_count = sum(chunk["packet_count"] for chunk in get_chunks(cluster.read_results(2, "--stream", "pipe")))
    assert packet_count == len(split_records(capture.read_bytes())[1]) - first_chunk["packet_count"]


def test_released_cursor_is_not_reported_as_a_missing_ledger(cluster: Cluster, tmp_path: Path) -> None:
    shutil.unpack_archive(SOURCE_DIRECTORY / "tests/stored_data/0.1.0.tar.xz", tmp_path / "archive")
    directory = tmp_path / "rotation"
    directory.mkdir()
    (directory / "part0").write_bytes(build_capture(["sent"]))
    os.utime(directory / "part0", (1_700_000_000,) * 2)
    cluster.run("send", "--stream", "rotation", directory / "part0")
    (directory / "part1").write_bytes(build_capture(["unsent"]))
    result = cluster.run("send", "--spool-directory", tmp_path / "archive/spool", directory)
    assert read_delivery(cluster, "rotation").counts == {"sent": 1, "unsent": 1}
    assert "has no ledger" not in result.stderr
