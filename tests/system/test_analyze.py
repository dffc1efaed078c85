"""Runs `analyze` on compressed, piped and damaged input."""

import gzip
import subprocess

import pytest
from conftest import ExitCode, parse_lines, run_eagerpipe


@pytest.fixture(scope="module")
def capture_bytes():
    return run_eagerpipe("generate", "--bytes", "3MB", text=False).stdout


def run_analyze(*arguments, stdin=b""):
    return run_eagerpipe("analyze", *arguments, check=False, input=stdin, text=False)


def select_events(result, event_type):
    return [event for event in parse_lines(result.stdout.decode()) if event["event_type"] == event_type]


def compress_with_zstd(data):
    return subprocess.run(["zstd"], input=data, check=True, stdout=subprocess.PIPE).stdout


@pytest.mark.parametrize("compress", [bytes, gzip.compress, compress_with_zstd])
def test_piped_and_compressed_input_gives_the_lines_of_the_plain_file(tmp_path, capture_bytes, compress):
    (tmp_path / "plain.pcap").write_bytes(capture_bytes)
    expected = run_analyze("--chunk-bytes", "500000", tmp_path / "plain.pcap")
    assert {event["stream_name"] for event in select_events(expected, "flow")} == {"plain.pcap"}
    two_frames = compress(capture_bytes[:1_234_567]) + compress(capture_bytes[1_234_567:])
    for data in (compress(capture_bytes), two_frames):
        result = run_analyze("--chunk-bytes", "500000", "--stream", "plain.pcap", "-", stdin=data)
        assert (result.returncode, result.stdout) == (0, expected.stdout)


@pytest.mark.parametrize(
    ("damage", "cause"),
    [
        (lambda data: data[:-5], "truncated capture"),
        (lambda data: data + b"\xee" * 100, "corrupt pcap record"),
        (lambda data: gzip.compress(data)[:-20], "compressed data is truncated"),
        (lambda data: gzip.compress(data)[:-8] + bytes(8), "gzip checksum mismatch"),
        (lambda data: compress_with_zstd(data)[:-20], "compressed data is truncated"),
        (lambda data: compress_with_zstd(data) + b"other bytes", "invalid zstd data"),
    ],
)
def test_damage_is_named_after_everything_before_it_is_reported(capture_bytes, damage, cause):
    result = run_analyze("-", stdin=damage(capture_bytes))
    assert result.returncode == ExitCode.BAD_INPUT
    assert cause in result.stderr.decode()
    assert sum(event["chunk"]["bytes"] for event in select_events(result, "chunk")) > 0.9 * len(capture_bytes)
    assert select_events(result, "flow")


@pytest.mark.parametrize("data", [b"", b"This is a text file.\n" * 100])
def test_input_that_is_no_capture_gives_one_error_event(data):
    result = run_analyze("-", stdin=data)
    assert result.returncode == ExitCode.BAD_INPUT
    [event] = select_events(result, "error")
    assert "not a pcap or pcapng capture" in event["error"]["message"]


def test_unreadable_path_is_named(tmp_path):
    for path, cause in ((tmp_path / "absent", "No such file"), (tmp_path, "Is a directory")):
        result = run_analyze(path)
        assert (result.returncode, result.stdout) == (ExitCode.BAD_INPUT, b"")
        assert f"{path}: {cause}" in result.stderr.decode()


def test_wrong_setting_is_named(tmp_path):
    (tmp_path / "config.toml").write_text('[[pipeline.stages]]\ntype = "reassembly"\nsettings.tcp_timeout_s = 0\n')
    result = run_analyze("--config", tmp_path / "config.toml", "-")
    assert result.returncode == ExitCode.BAD_CONFIGURATION
    assert "tcp_timeout_s" in result.stderr.decode()


def test_config_without_pipeline_is_refused(tmp_path):
    (tmp_path / "config.toml").write_text('[[pipline.stages]]\ntype = "reassembly"\n')
    for path, cause in ((tmp_path / "config.toml", "has no [[pipeline.stages]]"), (tmp_path, "Is a directory")):
        result = run_analyze("--config", path, "-")
        assert result.returncode == ExitCode.BAD_CONFIGURATION
        assert cause in result.stderr.decode()
