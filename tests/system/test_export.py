"""Exports from real clusters to files and to a real PostgreSQL."""

import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from conftest import parse_lines, wait_until
from stream_results import SMALL_CLUSTER, analyze, generate_capture, group_by_stream

POSTGRESQL_DIRECTORIES = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
STREAM_COUNT = 12
CHUNK_BYTES = 10_000


class Database:
    """A private server on a Unix socket."""

    def __init__(self, directory):
        self.directory = directory
        self.url = f"postgresql:///postgres?host={directory}&user=tester"

    def run_tool(self, name, *arguments):
        # The server refuses to run as root.
        user = "nobody" if os.geteuid() == 0 else None
        command = [POSTGRESQL_DIRECTORIES[-1] / name, *arguments]
        return subprocess.run(command, check=True, user=user, cwd="/", stdout=subprocess.PIPE, text=True).stdout

    def query(self, statement):
        return self.run_tool("psql", "-XAt", "-v", "ON_ERROR_STOP=1", "-c", statement, self.url)

    def read_events(self):
        rows = self.query("SELECT to_jsonb(e) FROM eagerpipe_events e ORDER BY stream_name, sequence, event_index")
        columns = ("tenant", "stream_name", "generation", "sequence", "event_index", "event_type")
        rows = [json.loads(line) for line in rows.split("\n")[:-1]]
        assert all(row[column] == row["event"][column] for row in rows for column in columns)
        assert all(row["timestamp"][:19] == row["event"]["timestamp"][:19] for row in rows)
        return [row["event"] for row in rows]


@pytest.fixture
def database():
    if not POSTGRESQL_DIRECTORIES:
        pytest.skip("PostgreSQL is not installed")
    with tempfile.TemporaryDirectory(prefix="eagerpipe-postgresql-", dir="/tmp") as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "nobody")
        database, data = Database(directory), f"{directory}/data"
        database.run_tool("initdb", "-D", data, "-U", "tester", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync")
        options = f"-c listen_addresses='' -c timezone=UTC -k {directory}"
        database.run_tool("pg_ctl", "-D", data, "-l", f"{directory}/log", "-o", options, "start")
        yield database
        database.run_tool("pg_ctl", "-D", data, "-m", "immediate", "stop")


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

    def read_events():
        return [event for path in sorted(directory.glob("*.jsonl")) for event in parse_lines(path.read_text())]

    assert export_rest(cluster, arguments, read_events) == expected
    assert len(list(directory.glob("*.jsonl"))) > 20
    assert not list(directory.rglob("*.batch"))


def test_killed_exporter_leaves_each_event_once_in_postgresql(start_cluster, tmp_path, database):
    cluster, arguments, expected = export_with_kills(start_cluster, tmp_path, database.url)
    assert export_rest(cluster, arguments, database.read_events) == expected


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
    assert sorted(rows) == [["archive", "default"], ["everything", "(all)"]]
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
    for arguments, is_selected in [
        (["--all-tenants"], lambda event: True),
        (["--event-type", "dns,tls"], lambda event: event["event_type"] in ("dns", "tls")),
        (["--host", host], lambda event: host in (event.get("src_ip"), event.get("dest_ip"))),
        (["--since", since, "--until", until], lambda event: since <= event["timestamp"] < until),
    ]:
        selected = cluster.read_results(1, "--stream", paths[1].name, *arguments)
        assert selected and selected == list(filter(is_selected, events)), arguments
    assert cluster.run("results", "--tenant", "other").stdout == ""
