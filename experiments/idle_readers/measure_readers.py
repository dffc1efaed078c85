#!/usr/bin/env python3
"""Measures what 3,000 readers of idle tenants add to the sinks' CPU time for 5,000 results per second."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

MEASUREMENT_S = 8
# The readers take 12 s to connect, and 17 s to become idle.
SETTLING_S = 32


def read_cpu_s(process_ids: list[int]) -> float:
    rows = (Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split() for process_id in process_ids)
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def measure_cores(process_ids: list[int], delay_s: float) -> float:
    time.sleep(delay_s)
    start_cpu_s = read_cpu_s(process_ids)
    time.sleep(MEASUREMENT_S)
    return (read_cpu_s(process_ids) - start_cpu_s) / MEASUREMENT_S


def measure_readers(program: Path, readers_program: Path, directory: Path) -> None:
    cluster, capture = directory / "cluster", directory / "capture.pcap"
    subprocess.run([program, "generate", "--bytes", "20MB", capture], check=True)
    inputs = [directory / f"stream-{index}.pcap" for index in range(200)]
    for path in inputs:
        os.link(capture, path)
    subprocess.run([program, "up", "--detach", "--cluster", cluster], check=True)
    tap = subprocess.Popen([program, "send", "--cluster", cluster, "--chunk-bytes=2500", "--rate-mbit-s=0.5", *inputs])
    try:
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        sink_ids = [node["pid"] for node in nodes if node["role"] == "sink"]
        cores_before = measure_cores(sink_ids, 8)
        with subprocess.Popen([readers_program, "--cluster", cluster]) as readers:
            cores = measure_cores(sink_ids, SETTLING_S)
            assert readers.poll() is None, f"the readers have exited with {readers.returncode}"
            readers.kill()
        cores_after = measure_cores(sink_ids, 3)
    finally:
        tap.kill()
        subprocess.run([program, "down", "--cluster", cluster], check=True)
    added_fraction = 2 * cores / (cores_before + cores_after) - 1
    print(f"sink cores: {cores_before:.3f} before, {cores:.3f} with readers, {cores_after:.3f} after")
    print(f"the readers add {added_fraction:.1%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("eagerpipe", type=Path)
    parser.add_argument("idle_readers", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        measure_readers(arguments.eagerpipe, arguments.idle_readers, Path(directory))


if __name__ == "__main__":
    main()
