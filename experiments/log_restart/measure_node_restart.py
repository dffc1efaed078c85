#!/usr/bin/env python3
"""Fills two sinks with unread results in steps, and measures the restart of one after each step."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

CONFIG = (
    "[nodes]\ncount = 2\n[nodes.ingress]\nlog_limit_bytes = 268435456\n[nodes.sink]\nlog_limit_bytes = 137438953472\n"
)
STREAM_COUNT_PER_SEND = 16


def wait_until(is_done: Callable[[], bool]) -> None:
    while not is_done():
        time.sleep(0.02)


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory

    def run_command(self, *arguments: object) -> bool:
        command = [str(word) for word in (self.program, *arguments, "--cluster", self.directory)]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def find_sink(self) -> Any:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return next(node for node in nodes if node["name"] == "sink-0")

    def read_metric(self, name: str) -> float:
        """Returns 0 unless the sink's shard runs and answers."""
        credential = tomllib.loads((self.directory / "client.toml").read_text())["credentials"]["admin"]
        request = urllib.request.Request(
            self.find_sink()["admin_url"] + "/metrics", headers={"Authorization": f"Bearer {credential}"}
        )
        try:
            lines = urllib.request.urlopen(request).read().decode().splitlines()
        except OSError:
            return 0
        return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split()[0] == f"eagerpipe_{name}")

    def measure_restart(self) -> None:
        os.kill(self.find_sink()["pid"], signal.SIGKILL)
        wait_until(lambda: not self.run_command("status"))
        time.sleep(1)
        start_time = time.monotonic()
        with subprocess.Popen([self.program, "up", "--detach", "--cluster", self.directory], stderr=subprocess.DEVNULL):
            wait_until(lambda: self.read_metric("log_entry") > 0)
            serving_s = time.monotonic() - start_time
        wait_until(lambda: self.run_command("status"))
        healthy_s = time.monotonic() - start_time
        resident_bytes = int(Path(f"/proc/{self.find_sink()['pid']}/statm").read_text().split()[1]) * 4096
        print(
            f"{self.read_metric('log_used_bytes') / 1e9:.1f} GB in {self.read_metric('log_entry'):.0f} entries: "
            f"serves after {serving_s:.2f} s, healthy after {healthy_s:.2f} s, {resident_bytes / 1e6:.0f} MB resident",
            flush=True,
        )


def measure_restarts(program: Path, directory: Path, sizes_gb: list[float]) -> None:
    cluster, capture = Cluster(program, directory / "cluster"), directory / "capture.pcap"
    (directory / "up.toml").write_text(CONFIG)
    subprocess.run([program, "generate", "--shape", "one-packet-flows", "--bytes", "4MB", capture], check=True)
    try:
        assert cluster.run_command("up", "--config", directory / "up.toml", "--detach")
        assert cluster.run_command("consumer", "create", "reader")
        stream_count = 0
        for size_gb in sizes_gb:
            while cluster.read_metric("log_used_bytes") < size_gb * 1e9:
                inputs = [directory / f"{stream_count + index}.pcap" for index in range(STREAM_COUNT_PER_SEND)]
                stream_count += len(inputs)
                for path in inputs:
                    os.link(capture, path)
                assert cluster.run_command("send", "--chunk-bytes", 800, *inputs)
            entry_count = 0.0
            while entry_count != (entry_count := cluster.read_metric("log_entry")):
                time.sleep(1)
            for _ in range(3):
                cluster.measure_restart()
    finally:
        cluster.run_command("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("eagerpipe", type=Path)
    parser.add_argument("directory", type=Path, help="needs space for two logs")
    parser.add_argument("--sizes-gb", type=float, nargs="+", default=[4, 40])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        measure_restarts(arguments.eagerpipe, Path(directory), arguments.sizes_gb)


if __name__ == "__main__":
    main()
