#!/usr/bin/python3
"""Shows where the time goes in a run on several machines, as Markdown tables."""

import argparse
import contextlib
import json
import math
import statistics
import time
from collections import Counter, defaultdict
from itertools import count, pairwise
from pathlib import Path
from typing import Any

# A machine has finished when its traffic stays below this.
IDLE_BYTES_PER_S = 2.5e6
WAIT_BANDS = {"The typical chunk": (0.4, 0.6), "The slowest 1%": (0.99, 1)}
MIN_WAIT_FRACTION = 0.05

Record = dict[str, Any]


def read_process_ticks() -> dict[str, list[int]]:
    """Returns the user and system time of each node and benchmark process, by process ID."""
    ticks = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().rpartition(")")
            if "(eagerpipe" in name:
                ticks[path.parent.name] = [int(field) for field in fields.split()[11:13]]
    return ticks


def read_sample(role: str) -> Record:
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes also pass the interface below it, so only the busiest one counts.
    counters = [[int(field) for field in fields[1:]] for fields in interfaces if fields[0] != "lo"]
    return {
        "role": role,
        "time_s": time.time(),
        "cpu_ticks": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
        "process_ticks": read_process_ticks(),
        "byte_count": max((fields[0] + fields[8] for fields in counters), default=0),
        "packet_count": max((fields[1] + fields[9] for fields in counters), default=0),
    }


def print_samples(arguments: argparse.Namespace) -> None:
    for _ in count() if arguments.count is None else range(arguments.count):
        time.sleep(1 - time.time() % 1)
        print(json.dumps(read_sample(arguments.role)), flush=True)


def read_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def compute_rate(first: Record, last: Record, key: str) -> float:
    return float((last[key] - first[key]) / (last["time_s"] - first["time_s"]))


def compute_cpu_fractions(first: Record, last: Record) -> list[float]:
    """Returns the processes' user and system time, all other work, steal time and idle time."""
    ticks = [end - start for start, end in zip(first["cpu_ticks"], last["cpu_ticks"], strict=True)]
    user, system = (
        sum(end[index] - first["process_ticks"].get(pid, (0, 0))[index] for pid, end in last["process_ticks"].items())
        for index in (0, 1)
    )
    idle, steal = ticks[3] + ticks[4], ticks[7]
    return [part / sum(ticks) for part in (user, system, sum(ticks) - user - system - steal - idle, steal, idle)]


def print_machine_table(arguments: argparse.Namespace) -> None:
    finish_times, fractions, packet_rates = defaultdict(list), defaultdict(list), defaultdict(list)
    for path in arguments.samples:
        samples = [{**sample, "time_s": sample["time_s"] - arguments.start_time} for sample in read_records(path)]
        samples = [sample for sample in samples if 0 <= sample["time_s"] <= arguments.end_s]
        steady = [sample for sample in samples if arguments.steady_s[0] <= sample["time_s"] <= arguments.steady_s[1]]
        if len(steady) < 2:
            raise SystemExit(
                f"{path} has {len(steady)} samples in --steady-s {arguments.steady_s}; expected at least 2"
            )
        role = steady[0]["role"]
        busy_pairs = [pair for pair in pairwise(samples) if compute_rate(*pair, "byte_count") > IDLE_BYTES_PER_S]
        finish_times[role].append(busy_pairs[-1][1]["time_s"] if busy_pairs else 0)
        fractions[role].append(compute_cpu_fractions(steady[0], steady[-1]))
        packet_rates[role].append(compute_rate(steady[0], steady[-1], "packet_count"))
    print("| Machines | Finished: half; 90%; last, s | User; kernel; other work; steal; idle, % | Packets/s |")
    print("| --- | --- | --- | --- |")
    for role, times in sorted(finish_times.items()):
        finished = "; ".join(f"{sorted(times)[math.ceil(rank * len(times)) - 1]:.0f}" for rank in (0.5, 0.9, 1))
        shares = "; ".join(f"{100 * statistics.mean(column):.0f}" for column in zip(*fractions[role], strict=True))
        print(f"| {len(times)} {role} | {finished} | {shares} | {statistics.median(packet_rates[role]):,.0f} |")


def compute_latency_us(chunk: Record) -> int:
    return sum(wait_us for _, _, wait_us in chunk["waits_us"])


def describe_waits(chunks: list[Record], first_rank: float, end_rank: float) -> str:
    """Gives the mean waits of the chunks between two ranks of latency. A traced chunk stands for `weight` chunks."""
    total_weight = sum(chunk["weight"] for chunk in chunks)
    waits_ms: defaultdict[str, float] = defaultdict(float)
    rank = 0.0
    for chunk in sorted(chunks, key=compute_latency_us):
        previous_rank, rank = rank, rank + chunk["weight"] / total_weight
        share = max(min(rank, end_rank) - max(previous_rank, first_rank), 0) / (end_rank - first_rank)
        for node, queue, wait_us in chunk["waits_us"]:
            waits_ms[f"{node.rpartition('-')[0]} {queue}"] += share * wait_us / 1000
    total_ms = sum(waits_ms.values())
    parts = [f"{name} {ms:,.0f}" for name, ms in Counter(waits_ms).most_common() if ms > MIN_WAIT_FRACTION * total_ms]
    return f"{total_ms:,.0f}: {', '.join(parts)}"


def print_wait_table(arguments: argparse.Namespace) -> None:
    classes = defaultdict(list)
    for chunk in read_records(arguments.waits):
        if chunk["due_s"] >= arguments.warmup_s:
            classes[chunk["stream_name"].rpartition("-")[0]].append(chunk)
    print("| Class | Chunks | Waits, ms |\n| --- | --- | --- |")
    for name, chunks in sorted(classes.items()):
        for band, ranks in WAIT_BANDS.items():
            print(f"| {name} | {band} | {describe_waits(chunks, *ranks)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="print this machine's counters every second")
    sample.add_argument("role", help="its row in the table")
    sample.add_argument("--count", type=int, help="stop after this many samples")
    sample.set_defaults(run=print_samples)
    machines = commands.add_parser("machines", help="summarize the samples by role")
    machines.add_argument("samples", type=Path, nargs="+", help="one file per machine")
    machines.add_argument("--start-time", type=float, required=True, help="the Unix time at which the load began")
    machines.add_argument("--steady-s", type=float, nargs=2, required=True, help="the interval of the CPU shares")
    machines.add_argument("--end-s", type=float, default=math.inf, help="ignore later samples")
    machines.set_defaults(run=print_machine_table)
    waits = commands.add_parser("waits", help="summarize the file of `eagerpipe-bench run --waits`")
    waits.add_argument("waits", type=Path)
    waits.add_argument("--warmup-s", type=float, default=0, help="ignore chunks that were due earlier")
    waits.set_defaults(run=print_wait_table)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
