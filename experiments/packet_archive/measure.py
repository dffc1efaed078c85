#!/usr/bin/env python3
"""Times `eagerpipe packets` with a cold page cache, on one stream that one node retains whole.

Usage: measure.py PROGRAM DIRECTORY GIGABYTES. It needs that much disk in DIRECTORY, which it deletes at the end.
docs/performance.md has the results.
"""

import json
import mmap
import os
import random
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

CONFIG = """
[cluster]
partition_count = 4
[nodes]
count = 1
[nodes.sink]
count = 2
log_limit_bytes = 4_000_000_000
[nodes.ingress]
count = 2
log_limit_bytes = 4_300_000_000
packets.limit_bytes = 1
"""
QUERY_COUNT = 20
PROGRAM, DIRECTORY, BYTE_COUNT = sys.argv[1], Path(sys.argv[2]), int(float(sys.argv[3]) * 1e9)
CLUSTER = DIRECTORY / "cluster"
GENERATE = [PROGRAM, "generate", "--bytes", str(BYTE_COUNT), "--rate-mbit-s", "450"]


def run_program(*arguments: object, **options: Any) -> bytes:
    command = [PROGRAM, *map(str, arguments), "--cluster", str(CLUSTER)]
    output: bytes = subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout
    return output


def list_files() -> list[Path]:
    return [path for path in sorted((CLUSTER / "data/ingress-0/log").rglob("*")) if path.is_file()]


def evict_files(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_query(*arguments: object, **options: Any) -> float:
    evict_files([path for path in list_files() if "archive" in path.parts])
    start_time = time.monotonic()
    run_program("packets", "--output", os.devnull, *arguments, stderr=subprocess.DEVNULL, **options)
    return time.monotonic() - start_time


def time_command(command: list[Any]) -> float:
    start_time = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return time.monotonic() - start_time


def measure_disk_rate(paths: list[Path]) -> float:
    """Returns the bytes per second of direct reads of 16 MiB."""
    buffer = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    start_time = time.monotonic()
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        while os.readv(descriptor, [buffer]) == len(buffer):
            pass
        os.close(descriptor)
    return sum(path.stat().st_size for path in paths) / (time.monotonic() - start_time)


def fill_archive() -> None:
    (DIRECTORY / "cluster.toml").write_text(CONFIG)
    run_program("up", "--detach", "--config", DIRECTORY / "cluster.toml")
    run_program("down")
    path = CLUSTER / "config/ingress-0.toml"
    path.write_text(path.read_text().replace("limit_bytes = 1\n", f"limit_bytes = {2 * BYTE_COUNT}\n"))
    run_program("up", "--detach")
    with subprocess.Popen(GENERATE, stdout=subprocess.PIPE) as generator:
        run_program("send", "--stream", "hq", "--spool-directory", DIRECTORY / "spool", "-", stdin=generator.stdout)


def measure_archive() -> dict[str, Any]:
    """Returns the last flow that it has fetched."""
    lines = run_program("results", "--wait-streams", 1, "--event-type", "flow,tls").splitlines()
    events = [json.loads(line) for line in random.Random(1).sample(lines, min(len(lines), 5000))]
    flows = [event for event in events if event["event_type"] == "flow" and event["flow"]["pkts_toclient"] < 50]
    for name, sample in (("flow", flows), ("tls", [event for event in events if event["event_type"] == "tls"])):
        times_s = [time_query("--events", "-", input=json.dumps(event).encode()) for event in sample[:QUERY_COUNT]]
        print(f"one {name} event: median {statistics.median(times_s):.3f} s, maximum {max(times_s):.3f} s", flush=True)
    segments = [path for path in list_files() if path.name.startswith("packets-")]
    index_bytes = sum(path.stat().st_size for path in list_files() if path.name.startswith(("index-", "journal-")))
    print(f"{len(segments)} segments of {sum(path.stat().st_size for path in segments)} bytes; index {index_bytes}")
    longest = max(
        (event for event in events if event["event_type"] == "flow"),
        key=lambda event: int(event["flow"]["last_offset"] - event["flow"]["first_offset"]),
    )
    counters = longest["flow"]
    # An alert has no offsets.
    alert = longest | {"event_type": "alert", "flow": {key: counters[key] for key in ("start", "end")}}
    print(
        f"a flow of {(counters['bytes_toserver'] + counters['bytes_toclient']) / 1e6:.0f} MB",
        f"within {(counters['last_offset'] - counters['first_offset']) / 1e9:.1f} GB:",
        f"{time_query('--events', '-', input=json.dumps(alert).encode()):.2f} s",
    )
    for _ in range(3 if BYTE_COUNT < 10e9 else 1):
        print(f"disk: {measure_disk_rate(segments) / 1e6:.0f} MB/s", end="; ")
        print(f"bulk read: {BYTE_COUNT / time_query() / 1e6:.0f} MB/s", flush=True)
    flow: dict[str, Any] = flows[QUERY_COUNT - 1]
    return flow


def measure_tcpdump(flow: dict[str, Any]) -> None:
    path = DIRECTORY / "capture.pcap"
    subprocess.run([*GENERATE, path], check=True, stderr=subprocess.DEVNULL)
    evict_files([path])
    expression = "host {src_ip} and host {dest_ip} and port {src_port}".format_map(flow)
    duration_s = time_command(["tcpdump", "-r", path, "-w", "-", expression])
    print(f"tcpdump -r for one flow: {duration_s:.2f} s, {BYTE_COUNT / duration_s / 1e6:.0f} MB/s")


def main() -> None:
    DIRECTORY.mkdir()
    try:
        try:
            fill_archive()
            flow = measure_archive()
        finally:
            run_program("down")
        shutil.rmtree(CLUSTER)
        measure_tcpdump(flow)
    finally:
        shutil.rmtree(DIRECTORY)


if __name__ == "__main__":
    main()
