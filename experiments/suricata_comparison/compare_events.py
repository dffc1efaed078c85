"""Counts the events of Suricata that have an equal event in `eagerpipe analyze`, and prints the others.

Usage: compare_events.py EAGERPIPE EVE_DIRECTORY CAPTURE...

EVE_DIRECTORY/NAME/eve.json is Suricata's output for the capture NAME:

    suricata -c suricata.yaml -S /dev/null -k none --runmode single -r CAPTURE -l EVE_DIRECTORY/NAME

An event is equal if it has the same endpoints, in either order, and each member of Suricata's object with the same
value. Each event of eagerpipe is used once.
"""

import json
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

EVENT_TYPES = ["tls", "dhcp", "krb5", "smb", "smtp", "ftp", "rdp", "fileinfo"]
# The inputs of two hashes, and a counter that every event which only one program writes shifts.
IGNORED_PATHS = {"tls.ja3.string", "tls.ja3s.string", "smb.id"}


def flatten_value(value: Any, path: str) -> dict[str, Any]:
    if not isinstance(value, dict):
        return {} if path in IGNORED_PATHS else {path: value}
    return {name: leaf for key, child in value.items() for name, leaf in flatten_value(child, f"{path}.{key}").items()}


def parse_events(text: str) -> list[dict[str, Any]]:
    events = []
    for event in map(json.loads, text.splitlines()):
        if (event_type := event["event_type"]) in EVENT_TYPES:
            endpoints = sorted((event[f"{side}_ip"], event[f"{side}_port"]) for side in ("src", "dest"))
            email = flatten_value(event.get("email", {}), "email") if event_type == "smtp" else {}
            members = flatten_value(event[event_type], event_type) | email
            events.append({"event_type": event_type, "endpoints": endpoints} | members)
    return events


def list_differences(expected: dict[str, Any], actual: dict[str, Any]) -> dict[str, Any]:
    return {path: (value, actual.get(path)) for path, value in expected.items() if actual.get(path) != value}


def main() -> None:
    program, eve_directory, *captures = sys.argv[1:]
    config_path = Path(__file__).with_name("all_files.toml")
    expected_counts: Counter[str] = Counter()
    equal_counts: Counter[str] = Counter()
    own_counts: Counter[str] = Counter()
    for capture in map(Path, captures):
        command = [program, "analyze", "--config", str(config_path), str(capture)]
        unused_events = parse_events(subprocess.check_output(command, text=True))
        own_counts.update(event["event_type"] for event in unused_events)
        unequal_events = []
        for expected in parse_events(Path(eve_directory, capture.name, "eve.json").read_text()):
            expected_counts[expected["event_type"]] += 1
            if equal := next((event for event in unused_events if not list_differences(expected, event)), None):
                unused_events.remove(equal)
                equal_counts[expected["event_type"]] += 1
            else:
                unequal_events.append(expected)
        for expected in unequal_events:
            candidates = [list_differences(expected, event) for event in unused_events]
            candidates = [paths for paths in candidates if not paths.keys() & {"event_type", "endpoints"}]
            print(capture.name, expected["endpoints"], min(candidates or [expected], key=len))
    for name in EVENT_TYPES:
        print(f"{name}: {equal_counts[name]} of {expected_counts[name]} equal; eagerpipe has {own_counts[name]}")


if __name__ == "__main__":
    main()
