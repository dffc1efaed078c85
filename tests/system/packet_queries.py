"""Runs `eagerpipe packets`, and compares its output with the input and the events."""

import json
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from capture_records import Record, list_records
from conftest import Cluster, run_eagerpipe

Event = dict[str, Any]


def create_config(limit_bytes: int = 500_000_000, ingress: str = "") -> str:
    """A small log frees its segments soon. `ingress` has further lines for that role."""
    return f"""
        [cluster]
        partition_count = 16
        [nodes]
        count = 1
        [nodes.sink]
        count = 2
        [nodes.ingress]
        count = 3
        log_limit_bytes = 16777216
        packets.limit_bytes = {limit_bytes}
        {ingress}
    """


class Answer(NamedTuple):
    exit_code: int
    capture: bytes
    manifest: dict[str, Any]
    messages: str

    @property
    def records(self) -> list[Record]:
        return list_records(self.capture)


def query_packets(
    cluster: Cluster, *arguments: object, events: Iterable[Event] | None = None, client_file: Path | None = None
) -> Answer:
    manifest_path = cluster.directory / "manifest.json"
    manifest_path.unlink(missing_ok=True)
    result = run_eagerpipe(
        *("packets", "--cluster", client_file or cluster.directory, "--manifest", manifest_path, *arguments),
        *([] if events is None else ["--events", "-"]),
        input="".join(json.dumps(event) + "\n" for event in events or []).encode(),
        text=False,
        check=False,
    )
    manifest = json.loads(manifest_path.read_text() or "{}") if manifest_path.exists() else {}
    return Answer(result.returncode, result.stdout, manifest, result.stderr.decode())


def fetch_records(cluster: Cluster, *arguments: object, events: Iterable[Event] | None = None) -> list[Record]:
    """The answer must be complete."""
    answer = query_packets(cluster, *arguments, events=events)
    assert answer.exit_code == 0, answer.messages
    return answer.records


def select_events(events: Iterable[Event], event_type: str) -> list[Event]:
    return [event for event in events if event["event_type"] == event_type]


def make_alert(flow: Event) -> Event:
    """The alert of a `flow` rule has no offsets."""
    return flow | {"event_type": "alert", "flow": {key: flow["flow"][key] for key in ("start", "end")}}


def check_flow_records(flow: Event, records: list[Record], original: dict[int, Record]) -> None:
    """`records` must be original ones, in order, from the flow's first to its last, with the flow's totals."""
    counters = flow["flow"]
    first_offset, last_offset = counters["first_offset"], counters["last_offset"]
    assert len(records) == counters["pkts_toserver"] + counters["pkts_toclient"], flow
    assert sum(record.wire_bytes for record in records) == counters["bytes_toserver"] + counters["bytes_toclient"], flow
    assert (records[0], records[-1]) == (original[first_offset], original[last_offset]), flow
    candidates = (record for offset, record in original.items() if first_offset <= offset <= last_offset)
    assert all(record in candidates for record in records), flow


def count_tshark_packets(capture: bytes) -> int:
    command = ["tshark", "-n", "-r", "-", "-T", "fields", "-e", "frame.number"]
    return len(subprocess.run(command, input=capture, capture_output=True, check=True).stdout.split())
