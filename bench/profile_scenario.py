#!/usr/bin/python3
"""Runs a scenario on this machine, and prints where each role's time goes as Markdown tables.

Usage: profile_scenario.py OUTPUT_DIRECTORY SCENARIO [RUN_OPTION...]

Needs `perf` with access to kernel stacks, and a scenario with port rates and without faults. OUTPUT_DIRECTORY gets the
runner's report and output, and the profile.
"""

import itertools
import json
import math
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(os.environ.get("EAGERPIPE_BUILD_DIRECTORY", Path(__file__).parents[1] / "build/release"))
SAMPLE_INTERVAL_S = 0.25
PROFILE_FREQUENCY_HZ = 49
# Heartbeats continue after a node's last chunk.
FINISHED_BYTE_FRACTION = 0.999
# The first pattern that matches a stack applies. On loopback, the sender also runs the receiver's TCP input.
STACK_PATTERNS = {
    "send": re.compile(r"sock_sendmsg|sys_sendmsg|sys_sendto|tcp_sendmsg"),
    "receive": re.compile(r"sock_recvmsg|sys_recvmsg|sys_recvfrom|tcp_recvmsg"),
    "files": re.compile(r"shmem_|ext4_|sys_pwrite|sys_pread|sys_f(data)?sync|sys_fallocate"),
    "other kernel": re.compile(r"^\s*ffff", re.MULTILINE),
    "compute": re.compile(""),
}


@dataclass(frozen=True)
class LoopSample:
    time_s: float
    running_s: float
    runnable_s: float
    wait_channel: str


def list_descendants(pid: int) -> Iterator[int]:
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, path.read_text().split()):
            yield child
            yield from list_descendants(child)


def find_nodes(runner_pid: int) -> dict[int, str]:
    """Returns node names by pid."""
    matches = {
        pid: re.search(r"\0node\0run\0.*/([^/]+)\.toml", Path(f"/proc/{pid}/cmdline").read_text())
        for pid in list_descendants(runner_pid)
    }
    return {pid: match[1] for pid, match in matches.items() if match}


def find_loop_threads(pid: int) -> list[Path]:
    """A shard's event loop is the oldest thread of its name, which its workers inherit."""
    paths = sorted(Path(f"/proc/{pid}/task").iterdir(), key=lambda path: int(path.name), reverse=True)
    paths_by_name = {(path / "comm").read_text(): path for path in paths}
    return [path for name, path in paths_by_name.items() if name.startswith("shard-")]


def sample_loops(samples_by_thread: dict[Path, list[LoopSample]], stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        for path, samples in samples_by_thread.items():
            with suppress(FileNotFoundError, ProcessLookupError):
                running_ns, runnable_ns, _ = map(int, (path / "schedstat").read_text().split())
                channel = (path / "wchan").read_text()
                samples.append(LoopSample(time.monotonic(), running_ns / 1e9, runnable_ns / 1e9, channel))


def read_profile(path: Path) -> Iterator[tuple[int, float, str]]:
    """Yields the pid, time and category of each sample."""
    command = ["perf", "script", "--input", str(path), "--fields", "pid,time,ip,sym"]
    for sample in subprocess.check_output(command, text=True, errors="replace").strip().split("\n\n"):
        header, _, stack = sample.partition("\n")
        pid, time_s = header.rstrip(": ").split()[:2]
        category = next(name for name, pattern in STACK_PATTERNS.items() if pattern.search(stack))
        yield int(pid), float(time_s.rstrip(":")), category


def compute_received_totals(node: dict[str, Any]) -> list[float]:
    """Cumulative by second, in seconds of one port's rate."""
    by_second = zip(*(port["receive_utilization"] for port in node["ports"]), strict=True)
    return list(itertools.accumulate(sum(value or 0 for value in values) for values in by_second))


def compute_finish_s(node: dict[str, Any]) -> int:
    totals = compute_received_totals(node)
    return next(second for second, total in enumerate(totals, 1) if total >= FINISHED_BYTE_FRACTION * totals[-1])


def compute_percentile(values: Iterable[int], fraction: float) -> int:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_table(header: list[object], rows: Iterable[list[object]]) -> None:
    separator: list[object] = ["---"] * len(header)
    for row in (header, separator, *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def describe_finish(nodes: dict[str, Any]) -> list[object]:
    received = {name: compute_received_totals(node)[-1] for name, node in nodes.items()}
    finish_s = {name: compute_finish_s(node) for name, node in nodes.items()}
    last_name = max(nodes, key=lambda name: (finish_s[name], received[name]))
    percentiles = [compute_percentile(finish_s.values(), fraction) for fraction in (0.5, 0.9, 1)]
    return [len(nodes), *percentiles, received[last_name] / statistics.mean(received.values())]


def describe_loops(threads: list[list[LoopSample]]) -> list[object]:
    elapsed_s = [samples[-1].time_s - samples[0].time_s for samples in threads]
    running_s = [samples[-1].running_s - samples[0].running_s for samples in threads]
    running = sum(running_s) / sum(elapsed_s)
    runnable = sum(samples[-1].runnable_s - samples[0].runnable_s for samples in threads) / sum(elapsed_s)
    busiest = max(used_s / total_s for used_s, total_s in zip(running_s, elapsed_s, strict=True))
    channels = Counter(sample.wait_channel for samples in threads for sample in samples if sample.wait_channel != "0")
    return [
        *(f"{fraction:.0%}" for fraction in (running, busiest, runnable, 1 - running - runnable)),
        ", ".join(f"`{name}` {count / channels.total():.0%}" for name, count in channels.most_common(2)),
    ]


def main(output_directory: Path, run_arguments: list[str]) -> int:
    output_directory.mkdir(parents=True, exist_ok=True)
    report_path, profile_path = output_directory / "report.json", output_directory / "perf.data"
    report_path.unlink(missing_ok=True)
    command = ["perf", "record", "-g", "--clockid=monotonic", f"--freq={PROFILE_FREQUENCY_HZ}", "--event=cpu-clock"]
    command += ["--all-cpus", f"--output={profile_path}", "--", str(BUILD_DIRECTORY / "eagerpipe-bench"), "run"]
    command += [*run_arguments, f"--report={report_path}"]
    samples_by_thread: dict[Path, list[LoopSample]] = {}
    stop_event = threading.Event()
    sampler = threading.Thread(target=sample_loops, args=(samples_by_thread, stop_event), daemon=True)
    with (
        open(output_directory / "output.txt", "w") as output,
        subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as runner,
    ):
        assert runner.stderr is not None
        for line in runner.stderr:
            print(line, end="", file=sys.stderr)
            if "chunks due" in line and not samples_by_thread:
                start_s = time.monotonic()
                names_by_pid = find_nodes(runner.pid)
                process_ids = set(list_descendants(runner.pid))
                samples_by_thread.update((path, []) for pid in names_by_pid for path in find_loop_threads(pid))
                sampler.start()
    stop_event.set()
    sampler.join()

    report = json.loads(report_path.read_text())
    nodes_by_role: defaultdict[str, dict[str, Any]] = defaultdict(dict)
    for name, node in report["series"]["nodes"].items():
        if node["role"] not in ("controller", "etcd"):
            nodes_by_role[node["role"]][name] = node
    roles_by_name = {name: role for role, nodes in nodes_by_role.items() for name in nodes}
    roles_by_pid = {pid: roles_by_name[name] for pid, name in names_by_pid.items() if name in roles_by_name}
    print_table(
        ["Role", "Nodes", "Half finished, s", "90%", "Last", "Last node's input over the mean"],
        ([role, *describe_finish(nodes)] for role, nodes in nodes_by_role.items()),
    )

    window_s = compute_percentile((compute_finish_s(report["series"]["nodes"][name]) for name in roles_by_name), 0.9)
    print(f"In the first {window_s} s, after which 90% of the nodes had finished:\n")
    loops_by_role = defaultdict(list)
    for path, samples in samples_by_thread.items():
        if role := roles_by_pid.get(int(path.parents[1].name)):
            loops_by_role[role].append([sample for sample in samples if sample.time_s < start_s + window_s])
    print_table(
        ["Event loops", "Running", "The busiest", "Waiting for a core", "Asleep", "Asleep in"],
        ([role, *describe_loops(loops_by_role[role])] for role in nodes_by_role),
    )

    counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for pid, time_s, category in read_profile(profile_path):
        if pid in process_ids and start_s <= time_s < start_s + window_s:
            counts[roles_by_pid.get(pid, "load, controllers and etcd")][category] += 1
    print_table(
        ["Cores", *STACK_PATTERNS],
        (
            [role, *(counts[role][category] / PROFILE_FREQUENCY_HZ / window_s for category in STACK_PATTERNS)]
            for role in sorted(counts)
        ),
    )
    return runner.returncode


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
