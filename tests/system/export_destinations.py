"""Reads what `export` has written to files or to a real PostgreSQL."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import parse_lines

POSTGRESQL_DIRECTORIES = sorted(Path("/usr/lib/postgresql").glob("*/bin"))


def read_exported_files(directory: Path) -> list[dict[str, Any]]:
    return [event for path in sorted(directory.glob("*.jsonl")) for event in parse_lines(path.read_text())]


class Database:
    """A private server on a Unix socket."""

    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.url = self.get_url()

    def get_url(self, name: str = "postgres", user: str = "tester") -> str:
        return f"postgresql:///{name}?host={self.directory}&user={user}"

    def run_tool(self, name: str, *arguments: str) -> str:
        # The server refuses to run as root.
        user = "nobody" if os.geteuid() == 0 else None
        command = [POSTGRESQL_DIRECTORIES[-1] / name, *arguments]
        return subprocess.run(command, check=True, user=user, cwd="/", stdout=subprocess.PIPE, text=True).stdout

    def query(self, statement: str) -> str:
        return self.run_tool("psql", "-XAt", "-v", "ON_ERROR_STOP=1", "-c", statement, self.url)

    def read_events(self) -> list[dict[str, Any]]:
        """Also checks each column against the event."""
        lines = self.query("SELECT to_jsonb(e) FROM eagerpipe_events e ORDER BY stream_name, sequence, event_index")
        rows = [json.loads(line) for line in lines.split("\n")[:-1]]
        for row in rows:
            event = row["event"]
            for column in ("tenant", "stream_name", "generation", "sequence", "event_index", "event_type"):
                assert row[column] == event[column]
            assert row["timestamp"][:19] == event["timestamp"][:19]
            for key in ("start", "end"):
                assert row[f"{key}_time"][:19] == event.get("flow", {}).get(key, event["timestamp"])[:19]
        return [row["event"] for row in rows]


def start_database() -> Iterator[Database]:
    """The function of a fixture."""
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
