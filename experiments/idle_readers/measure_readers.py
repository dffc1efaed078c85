#!/usr/bin/env python3
"""Measures what 3,000 readers of idle tenants add to the sinks' CPU time for 5,000 results per second."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

MEASUREMENT_S = 8
# The readers take 12 s to connect, and 17 s to become idle.
SETTLING_S = 32


def read_cpu_s(process_ids: list[int]) -> float:
    rows = (Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split() for process_id in process_ids)
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def measure_ratio(label: str, sink_ids: list[list[int]]) -> float:
    """Returns the CPU time of the first cluster's sinks, relative to that of the second's."""
    start_cpu_s = [read_cpu_s(process_ids) for process_ids in sink_ids]
    time.sleep(MEASUREMENT_S)
    cores = [(read_cpu_s(ids) - start_s) / MEASUREMENT_S for ids, start_s in zip(sink_ids, start_cpu_s, strict=True)]
    print(f"{label}: {cores[0]:.3f} sink cores, and {cores[1]:.3f} in the control", flush=True)
    return cores[0] / cores[1]


@contextmanager
def run_loaded_cluster(program: Path, cluster: Path, inputs: list[Path]) -> Iterator[list[int]]:
    """Yields the process identifiers of the sinks."""
    subprocess.run([program, "up", "--detach", "--cluster", cluster], check=True)
    tap = subprocess.Popen([program, "send", "--cluster", cluster, "--chunk-bytes=2500", "--rate-mbit-s=0.5", *inputs])
    try:
        nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
        yield [node["pid"] for node in nodes if node["role"] == "sink"]
    finally:
        tap.kill()
        subprocess.run([program, "down", "--cluster", cluster], check=True)


def measure_readers(program: Path, readers_program: Path, directory: Path) -> None:
    """The sinks' CPU time grows as their logs fill, so a cluster of the same age without readers is the control."""
    capture = directory / "capture.pcap"
    subprocess.run([program, "generate", "--bytes", "20MB", capture], check=True)
    inputs = [directory / f"stream-{index}.pcap" for index in range(200)]
    for path in inputs:
        os.link(capture, path)
    with (
        run_loaded_cluster(program, directory / "cluster", inputs) as sink_ids,
        run_loaded_cluster(program, directory / "control", inputs) as control_ids,
    ):
        time.sleep(4)
        base_ratio = measure_ratio("before", [sink_ids, control_ids])
        with subprocess.Popen([readers_program, "--cluster", directory / "cluster"]) as readers:
            time.sleep(SETTLING_S)
            ratios = [measure_ratio("with readers", [sink_ids, control_ids]) for _ in range(3)]
            assert readers.poll() is None, f"the readers have exited with {readers.returncode}"
            readers.kill()
    print("the readers add", ", ".join(f"{ratio / base_ratio - 1:.1%}" for ratio in ratios))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("eagerpipe", type=Path)
    parser.add_argument("idle_readers", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        measure_readers(arguments.eagerpipe, arguments.idle_readers, Path(directory))


if __name__ == "__main__":
    main()
