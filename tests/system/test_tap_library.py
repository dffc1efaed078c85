"""The libraries' taps have the protections of `send`."""

import io
import subprocess
from collections.abc import Callable
from pathlib import Path

import eagerpipe
import pytest
from conftest import BUILD_DIRECTORY, TIMEOUT_S, Cluster, ExitCode
from numbered_packets import (
    PCAP_HEADER,
    PCAPNG_HEADER,
    build_capture,
    build_record,
    check_delivery,
    make_names,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER
from test_tap_recovery import Tap, finish_tap, wait_for_message, write_input


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER, "--set", f"log.limit_bytes={64 << 20}")


def start_client(cluster: Cluster, mode: str, directory: Path, contents: list[bytes]) -> Tap:
    command = [BUILD_DIRECTORY / "tests/tap_client", cluster.directory, "name", mode]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    cluster.background_processes.append(client)
    for index, content in enumerate(contents):
        path = directory / f"{client.pid}-{index}.pcap"
        path.write_bytes(content)
        write_input(client, bytes(path) + b"\n")
    return client


def test_send_file_repeats_no_earlier_generation(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("first", 300)
    contents = [build_capture(batch) for batch in (names[:200], ["second"], names[:200], names, names[:250])]
    client = start_client(cluster, "files", tmp_path, contents)
    stdout, stderr = client.communicate(timeout=TIMEOUT_S)
    assert (stdout, client.returncode, b"is shorter" in stderr) == (b"accepted\n" * 4, 1, True)
    check_delivery(cluster, [*names, "second"])


def test_tap_waits_for_one_that_is_between_calls(cluster: Cluster, tmp_path: Path) -> None:
    running_client = start_client(cluster, "chunks", tmp_path, [build_capture(["running"])])
    wait_for_query(cluster, "running")
    waiting_client = start_client(cluster, "chunks", tmp_path, [build_capture(["waiting"])])
    wait_for_message(waiting_client, "another tap is sending")
    check_delivery(cluster, ["running"])
    assert (finish_tap(running_client)[0], finish_tap(waiting_client)[0]) == (0, 0)
    check_delivery(cluster, ["running", "waiting"])


def test_chunk_above_the_log_limit_leaves_the_tap_usable(cluster: Cluster, tmp_path: Path) -> None:
    client = start_client(cluster, "chunks", tmp_path, [bytes(60 << 20), build_capture(["query"])])
    assert client.communicate(timeout=TIMEOUT_S)[0] == b"invalid_argument\naccepted\n"
    check_delivery(cluster, ["query"])


def test_send_displaces_no_python_tap_between_calls(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "name").write_bytes(build_capture(["waiting"]))
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "name") as tap:
        tap.send_chunk(build_capture(["first"]))
        assert "another tap is sending" in cluster.run("send", "--timeout-s", 8, tmp_path / "name", check=False).stderr
        tap.send_chunk(build_capture(["second"]))
    check_delivery(cluster, ["first", "second"])


def test_send_recognizes_generations_that_python_continued(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 400)
    for count in (100, 110, 300):
        eagerpipe.send_file(eagerpipe.Cluster(cluster.directory), "name", io.BytesIO(build_capture(names[:count])))
    (tmp_path / "name").write_bytes(build_capture(names))
    cluster.run("send", "--chunk-bytes", 3000, tmp_path / "name")
    check_delivery(cluster, names)


def test_tap_continues_in_a_forked_process(cluster: Cluster, tmp_path: Path) -> None:
    client = start_client(cluster, "chunks", tmp_path, [build_capture(["before"])])
    wait_for_query(cluster, "before")
    (tmp_path / "after").write_bytes(build_capture(["after"]))
    client.communicate(b"fork\n%s\n" % bytes(tmp_path / "after"), TIMEOUT_S)
    assert client.returncode == 0
    check_delivery(cluster, ["before", "after"])


def test_next_generation_is_not_that_of_another_tap(cluster: Cluster, tmp_path: Path) -> None:
    python_client = eagerpipe.Cluster(cluster.directory)
    eagerpipe.send_file(python_client, "name", io.BytesIO(build_capture(["first"])))
    client = start_client(cluster, "chunks", tmp_path, [b""])
    assert client.stdout.readline() == b"invalid_argument\n"
    eagerpipe.send_file(python_client, "name", io.BytesIO(build_capture(["second"])))
    (tmp_path / "third").write_bytes(build_capture(["third"]))
    assert client.communicate(b"next\n%s\n" % bytes(tmp_path / "third"), TIMEOUT_S)[0] == b"accepted\n" * 2
    check_delivery(cluster, ["first", "second", "third"])


@pytest.mark.parametrize("library", ["python", "cpp"])
@pytest.mark.parametrize("header", [PCAP_HEADER, PCAPNG_HEADER], ids=["pcap", "pcapng"])
@pytest.mark.parametrize("first_chunk_bytes", [60, 1_000_000])
def test_tiny_shorter_copy_of_a_library_stream_is_not_repeated(
    cluster: Cluster, tmp_path: Path, library: str, header: bytes, first_chunk_bytes: int
) -> None:
    def build_content(names: list[str]) -> bytes:
        return header + b"".join(build_record(name, is_pcapng=header == PCAPNG_HEADER) for name in names)

    names, client = make_names("query", 1000), eagerpipe.Cluster(cluster.directory)
    chunks = [build_content(names)[:first_chunk_bytes], build_content(names)[first_chunk_bytes:]]
    if library == "python":
        with eagerpipe.Tap(client, "name") as tap:
            tap.send_chunk(chunks[0])
            tap.send_chunk(chunks[1], is_last=True)
    else:
        assert finish_tap(start_client(cluster, "chunks", tmp_path, chunks))[0] == 0
    result = cluster.run("send", "--stream", "name", "-", input=build_content(names[:3]), text=False, check=False)
    assert (result.returncode, b"is shorter" in result.stderr) == (ExitCode.BAD_INPUT, True)
    with pytest.raises(eagerpipe.Error, match="starts like a longer input"):
        eagerpipe.send_file(client, "name", io.BytesIO(build_content(names[:3])))
    eagerpipe.send_file(client, "name", io.BytesIO(build_content(["tiny"])))
    check_delivery(cluster, [*names, "tiny"])
