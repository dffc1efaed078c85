"""Exports from real clusters to files and to a real PostgreSQL."""

import random
import resource
import subprocess
import time
from pathlib import Path

import pytest
from conftest import ExitCode, wait_until
from export_destinations import read_exported_files, start_database
from stream_results import SMALL_CLUSTER, analyze, generate_capture, group_by_stream

STREAM_COUNT = 12
CHUNK_BYTES = 10_000

database = pytest.fixture(start_database, name="database")


def export_with_kills(start_cluster, tmp_path, destination):
    """Kills the exporter at random while results arrive and are deleted, and returns the expected streams."""
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    cluster.run("consumer", "create", "archive")
    paths = [generate_capture(tmp_path / f"{seed}.pcap", 4_000_000, seed, 1) for seed in range(STREAM_COUNT)]
    tap = cluster.start("send", "--chunk-bytes", CHUNK_BYTES, "--rate-mbit-s", 4, *paths)
    arguments = ("export", "--consumer", "archive", "--to", destination, "--rotate-bytes", 20_000)
    generator = random.Random(1)
    while tap.poll() is None:
        exporter = cluster.start(*arguments, "--jobs", generator.randint(1, 4))
        time.sleep(generator.uniform(0, 0.3) if generator.random() < 0.7 else generator.uniform(0.5, 0.7))
        assert exporter.poll() is None
        exporter.kill()
        exporter.wait()
    assert tap.returncode == 0
    expected = {(path.name, 0): analyze(path, "--chunk-bytes", CHUNK_BYTES) for path in paths}
    return cluster, arguments, expected


def export_rest(cluster, arguments, read_events):
    def count_ended_streams():
        cluster.run(*arguments, "--once")
        return sum(event["event_type"] == "chunk" and event["chunk"]["is_last"] for event in read_events())

    wait_until(lambda: count_ended_streams() >= STREAM_COUNT, "every stream is exported")
    wait_until(lambda: cluster.run("results").stdout == "", "the sink has deleted the exported results")
    return group_by_stream(read_events())


def test_killed_exporter_leaves_each_event_once_in_files(start_cluster, tmp_path):
    directory = tmp_path / "output"
    cluster, arguments, expected = export_with_kills(start_cluster, tmp_path, directory)
    assert export_rest(cluster, arguments, lambda: read_exported_files(directory)) == expected
    assert len(list(directory.glob("*.jsonl"))) > 20
    assert not list(directory.rglob("*.batch"))


def test_killed_exporter_leaves_each_event_once_in_postgresql(start_cluster, tmp_path, database):
    cluster, arguments, expected = export_with_kills(start_cluster, tmp_path, database.url)
    assert export_rest(cluster, arguments, database.read_events) == expected


def test_jobs_share_one_link_for_the_map(start_cluster, tmp_path):
    """A copy of a failover's updates for each job would fill a slow link for over 10 s."""
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.wait_until_healthy()
    exporter = cluster.start("export", "--consumer", "archive", "--to", tmp_path / "output", "--jobs", 2)
    sink_names = [node["name"] for node in cluster.get_nodes("sink")]

    def has_one_other_link() -> bool:
        shards = [shard for name in sink_names for shard in cluster.request(name, "/shards/status", {})]
        paths = Path(f"/proc/{exporter.pid}/fd").iterdir()
        socket_count = sum(path.is_socket() for path in paths)
        return socket_count - 1 == sum(shard["subscription_count"] for shard in shards) > len(sink_names)

    wait_until(has_one_other_link, "the exporter has one link beside its jobs' subscriptions")


def test_jobs_may_exceed_the_soft_limit_of_open_files(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("send", capture)
    expected = cluster.read_results(1)
    limits = (32, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    arguments = ("export", "--consumer", "archive", "--once", "--jobs", 16, "--to", tmp_path / "output")
    cluster.run(*arguments, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits))
    assert read_exported_files(tmp_path / "output") == expected


def test_hostile_text_stays_text_and_newer_exporter_takes_over(start_cluster, capture, database):
    cluster = start_cluster(SMALL_CLUSTER)
    arguments = ("export", "--consumer", "database", "--to", database.url)
    older = cluster.start(*arguments, "--jobs", 1, stderr=subprocess.PIPE, text=True)
    assert "created consumer database" in older.stderr.readline()
    cluster.run(*arguments, "--once")

    name = "../x'); DROP TABLE eagerpipe_events; --\t\\N\n\\.\n\r\x1b[2J\"é"
    capture.write_bytes(capture.read_bytes().replace(b"/assets/", b"/\\u0000\x00"))
    cluster.run("send", "--stream", name, capture)
    events = cluster.read_results(1)
    assert older.wait(60) == 1 and "taken over" in older.stderr.read()
    cluster.run(*arguments, "--once")
    assert any("\\u0000" in event["http"]["url"] for event in events if event["event_type"] == "http")
    assert database.read_events() == events


def test_consumers_are_managed_and_failed_export_creates_none(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    (tmp_path / "file").touch()
    for destination, cause in [
        (tmp_path / "file", "Not a directory"),
        (f"postgresql:///?host={tmp_path}", "PostgreSQL"),
    ]:
        result = cluster.run("export", "--consumer", "unused", "--to", destination, check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
    assert cluster.run("export", "--consumer", "../up", "--to", tmp_path, check=False).returncode == 2

    cluster.run("consumer", "create", "everything", "--all-tenants")
    cluster.run("consumer", "create", "archive")
    rows = [line.split() for line in cluster.run("consumer", "list").stdout.splitlines()[1:]]
    assert sorted(rows) == [["archive", "default", "admin"], ["everything", "(all)", "admin"]]
    exporter = cluster.start("export", "--consumer", "everything", "--to", tmp_path / "output", stderr=subprocess.PIPE)
    wait_until(lambda: (tmp_path / "output").exists(), "the exporter runs")
    cluster.run("consumer", "delete", "everything")
    assert exporter.wait(60) == 77 and b"does not exist" in exporter.stderr.read()


def test_results_filters(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    paths = [generate_capture(tmp_path / f"{seed}.pcap", 2_000_000, seed, 1) for seed in range(2)]
    cluster.run("send", *paths)
    cluster.read_results(2)
    events = analyze(paths[1])
    host, since, until = "10.0.0.3", "2024-01-01T00:00:04", "2024-01-01T00:00:12"

    def overlaps_window(event):
        times = event.get("flow", {"start": event["timestamp"], "end": event["timestamp"]})
        return since <= times["end"] and times["start"] < until

    assert any(overlaps_window(event) and event["timestamp"] >= until for event in events)
    for arguments, is_selected in [
        (["--all-tenants"], lambda event: True),
        (["--event-type", "dns,tls"], lambda event: event["event_type"] in ("dns", "tls")),
        (["--host", host], lambda event: host in (event.get("src_ip"), event.get("dest_ip"))),
        (["--since", since, "--until", until], overlaps_window),
    ]:
        selected = cluster.read_results(1, "--stream", paths[1].name, *arguments)
        assert selected and selected == list(filter(is_selected, events)), arguments
    assert cluster.run("results", "--tenant", "other").stdout == ""
    result = cluster.run("results", "--event-type", "alerts", check=False)
    assert result.returncode == ExitCode.USAGE and '"alerts" is unknown' in result.stderr
