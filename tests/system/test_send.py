"""Sends files through real clusters."""

import gzip
import itertools
import os
import re
import shutil
import threading
import time
import tomllib
from pathlib import Path

import pytest
from conftest import ExitCode, get_sanitizer_flags, parse_lines, run_eagerpipe, wait_until
from public_captures import PUBLIC_CAPTURES, check_expected_values, skip_without_corpus
from stream_results import SMALL_CLUSTER, analyze, generate_capture, get_chunks, group_by_stream, remove_positions
from test_python_client_faults import start_proxy


@skip_without_corpus
@pytest.mark.parametrize("chunk_bytes", [1000, 65_536, 4_000_000])
def test_public_captures_equal_analyze_and_expected_values(cluster, tmp_path, chunk_bytes):
    cluster.run("send", "--chunk-bytes", chunk_bytes, *PUBLIC_CAPTURES)
    lines = cluster.run("results", "--wait-streams", len(PUBLIC_CAPTURES)).stdout
    streams = group_by_stream(parse_lines(lines))
    assert len(streams) == len(PUBLIC_CAPTURES)
    for path in PUBLIC_CAPTURES:
        assert streams[path.name, 0] == analyze(path, "--chunk-bytes", chunk_bytes), path.name
    (tmp_path / "results.jsonl").write_text(lines)
    check_expected_values("--results", tmp_path / "results.jsonl")


def test_rerun_duplicates_nothing_and_restart_keeps_results(cluster, capture, tmp_path):
    compressed = tmp_path / "compressed.pcap.gz"
    compressed.write_bytes(gzip.compress(capture.read_bytes(), 1))
    expected = {(path.name, 0): analyze(path, "--chunk-bytes", 100_000) for path in (capture, compressed)}
    for chunk_bytes in (100_000, 100_000, 7777):
        cluster.run("send", "--chunk-bytes", chunk_bytes, capture, compressed)
    assert group_by_stream(cluster.read_results(2)) == expected

    cluster.down()
    cluster.up()
    with capture.open("rb") as file:
        cluster.run("send", "--stream", capture.name, "-", stdin=file)
    assert group_by_stream(cluster.read_results(2)) == expected


def test_different_content_is_a_new_generation(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    original = capture.read_bytes()
    changed = original[:-9] + bytes([original[-9] ^ 1]) + original[-8:]
    expected = {}
    for generation, content in enumerate(
        [original, changed, original[:24] + changed[24:].replace(b"example", b"exempla")]
    ):
        capture.write_bytes(content)
        cluster.run("send", "--chunk-bytes", 300_000, capture)
        expected[capture.name, generation] = remove_positions(analyze(capture))
    streams = group_by_stream(cluster.read_results(3))
    assert {key: remove_positions(events) for key, events in streams.items()} == expected


@pytest.mark.parametrize("second_chunk_bytes", [20_000, 333_333])
def test_killed_tap_resumes(start_cluster, capture, second_chunk_bytes):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = cluster.start("send", "--chunk-bytes", 20_000, "--rate-mbit-s", 0.5, capture)
    wait_until(lambda: cluster.run("results").stdout, "a chunk has its result")
    tap.kill()
    assert tap.wait() != 0
    cluster.run("send", "--chunk-bytes", second_chunk_bytes, capture)
    events, expected = cluster.read_results(1), analyze(capture, "--chunk-bytes", 20_000)
    assert {event["generation"] for event in events} == {0}
    assert remove_positions(events) == remove_positions(expected)
    assert events == expected or second_chunk_bytes != 20_000


def test_rate_is_limited_per_stream(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    start_time = time.monotonic()
    cluster.run("send", "--rate-mbit-s", 8, capture)
    assert time.monotonic() - start_time > 1.9


def test_largest_chunk_is_accepted(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    path = tmp_path / "large.pcap"
    generate_capture(path, 64 << 20)
    cluster.run("send", "--chunk-bytes", 64 << 20, path)
    events = cluster.read_results(1)
    assert [chunk["bytes"] for chunk in get_chunks(events)] == [64 << 20]
    assert events == analyze(path, "--chunk-bytes", 64 << 20)


def test_compressed_input_that_is_cut_between_records_has_an_error_event(cluster, capture, tmp_path):
    path = tmp_path / "cut.gz"
    path.write_bytes(gzip.compress(capture.read_bytes(), 1)[:-8])
    assert cluster.run("send", path, check=False).returncode == ExitCode.BAD_INPUT
    fifo = tmp_path / "pipe"
    os.mkfifo(fifo)
    writer = threading.Thread(target=fifo.write_bytes, args=[path.read_bytes()], daemon=True)
    writer.start()
    assert cluster.run("send", fifo, check=False).returncode == ExitCode.BAD_INPUT
    errors = [event for event in cluster.read_results(2) if event["event_type"] == "error"]
    assert sorted(event["stream_name"] for event in errors) == ["cut.gz", "pipe"]


def test_damaged_inputs_are_reported_and_affect_no_other_stream(cluster, capture, tmp_path):
    content = capture.read_bytes()
    damaged_inputs = {
        "empty": (b"", "it has only 0 bytes"),
        "text": (b"These are notes, not packets.\n" * 9000, "not a pcap or pcapng capture"),
        "truncated": (content[:-5], "truncated capture"),
        "corrupt": (content + b"\xee" * 300_000, "corrupt pcap record"),
        "truncated.gz": (gzip.compress(content, 1)[:-3000], "compressed data is truncated"),
    }
    paths = [capture]
    for name, (data, _) in damaged_inputs.items():
        paths.append(tmp_path / name)
        paths[-1].write_bytes(data)
    for _ in range(2):
        result = cluster.run("send", "--chunk-bytes", 100_000, *paths, check=False)
        assert result.returncode == ExitCode.BAD_INPUT
        for name, (_, cause) in damaged_inputs.items():
            assert any(f"/{name}: " in line and cause in line for line in result.stderr.splitlines()), result.stderr
        assert capture.name not in result.stderr
    streams = group_by_stream(cluster.read_results(len(paths)))
    assert streams == {(path.name, 0): analyze(path, "--chunk-bytes", 100_000) for path in paths}
    cluster.wait_until_healthy()


def test_wrong_arguments_and_stopped_cluster_are_explained(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    (tmp_path / "other").mkdir()
    namesake = shutil.copy(capture, tmp_path / "other")
    for arguments, exit_code, cause in [
        ([capture, tmp_path / "missing.pcap"], 65, "missing.pcap: No such file"),
        ([capture, namesake], 2, "two inputs have the stream name"),
        (["--stream", "name", capture, namesake], 2, "--stream names one input"),
        (["--stream", "n" * 256, capture], 65, "1 to 255 bytes"),
        (["--stream", "n" * 5000, capture], 65, "1 to 255 bytes"),
        (["--chunk-bytes", (64 << 20) + 1, capture], 2, "--chunk-bytes"),
        (["--connect", "127.0.0.1"], 2, "is not HOST:PORT"),
        ([], 2, "needs an INPUT"),
    ]:
        result = cluster.run("send", *arguments, check=False)
        assert (result.returncode, cause in result.stderr) == (exit_code, True), result.stderr
    assert cluster.run("results").stdout == ""

    cluster.down()
    for command in (["send", capture], ["results"]):
        result = cluster.run(*command, "--timeout-s", 1, check=False)
        assert (result.returncode, "the cluster is unreachable" in result.stderr) == (12, True), result.stderr


def test_cluster_that_has_answered_late_gets_the_whole_timeout(start_cluster, tmp_path):
    """A congested link delays the handshake, and then loses all else for longer than a first contact may take."""
    cluster = start_cluster(SMALL_CLUSTER)
    config = (cluster.directory / "client.toml").read_text()
    host, port = tomllib.loads(config)["seeds"][0].split(":")
    response_indexes = itertools.count()

    def forward_welcome(data):
        time.sleep(0.5)
        return data[:21] if next(response_indexes) == 0 else b""

    seed = "{}:{}".format(*start_proxy((host, int(port)), forward_response=forward_welcome))
    (tmp_path / "client.toml").write_text(re.sub(r"seeds = \[[^]]*]", f'seeds = ["{seed}"]', config))
    start_time = time.monotonic()
    result = run_eagerpipe("results", "--cluster", tmp_path / "client.toml", "--timeout-s", 12, check=False)
    assert (result.returncode, time.monotonic() - start_time >= 12) == (12, True), result.stderr


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096


def get_disk_bytes(directory):
    return sum(path.stat().st_size for path in Path(directory).rglob("*") if path.is_file())


def test_thousand_streams_carry_ten_times_the_log_with_flat_memory_and_disk(start_cluster, tmp_path):
    log_bytes, buffer_bytes, stream_count, round_count = 64 << 20, 32 << 20, 1000, 3
    cluster = start_cluster(
        f"[nodes]\ntransfer_buffer_limit_bytes = {buffer_bytes}\n[nodes.ingress]\nlog_limit_bytes = {log_bytes}\n"
    )
    # Three logs with two copies of each chunk hold 1.5 times the limit.
    stream_bytes = 10 * log_bytes * 3 // 2 // (stream_count * round_count) + 1
    capture = generate_capture(tmp_path / "capture.pcap", stream_bytes)
    nodes = [node for node in cluster.get_nodes() if node["role"] not in ("etcd", "controller")]
    resident_bytes = []
    for round_index in range(round_count):
        paths = [tmp_path / f"{round_index}-{index}.pcap" for index in range(stream_count)]
        for path in paths:
            path.symlink_to(capture)
        cluster.run("send", "--chunk-bytes", 50_000, *paths, timeout=600)
        cluster.run("results", "--wait-streams", (round_index + 1) * stream_count, "--event-type", "error")
        resident_bytes.append({node["name"]: get_resident_bytes(node["pid"]) for node in nodes})
        for node in cluster.get_nodes("ingress"):
            assert get_disk_bytes(node["data_directory"]) <= log_bytes + (1 << 20)

    for node in nodes:
        buffers = cluster.request(node["name"], "/status")["buffers"]
        assert buffers["peak_bytes"] <= buffer_bytes
        # The pool may still be filling; a leak of the data would be ten times as much.
        growth_bytes = resident_bytes[-1][node["name"]] - resident_bytes[0][node["name"]]
        assert growth_bytes <= buffer_bytes or get_sanitizer_flags(), node["name"]
    expected = analyze(capture, "--chunk-bytes", 50_000)
    streams = group_by_stream(cluster.read_results(round_count * stream_count, "--event-type", "chunk"))
    assert len(streams) == round_count * stream_count
    assert all(get_chunks(events) == get_chunks(expected) for events in streams.values())
