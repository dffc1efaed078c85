#!/usr/bin/env python3
"""Prints what a million indicators of each kind add to `analyze` of 1 GB, as text and compiled.

Usage: measure_indicator_cost.py PROGRAM [ROUND_COUNT]. It needs 1.3 GB in TMPDIR.
journal/indicator-sets.md has the results.
"""

import ipaddress
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

ENTRY_COUNT = 1_000_000
TESTS = (
    ("flow", "src_ip.in_set"),
    ("flow", "dest_ip.in_set"),
    ("dns", "rrname.in_set"),
    ("tls", "sni.in_set"),
    ("tls", "ja4.in_set"),
)
GENERATOR = random.Random(1)


def create_network() -> str:
    if GENERATOR.random() < 0.2:
        address = 0x3F << 120 | GENERATOR.getrandbits(120)
        return str(ipaddress.IPv6Network((address, GENERATOR.randint(32, 96)), strict=False))
    return str(ipaddress.IPv4Network((GENERATOR.getrandbits(32), GENERATOR.randint(24, 32)), strict=False))


def create_name() -> str:
    label = "".join(GENERATOR.choices("abcdefghijklmnopqrstuvwxyz0123456789", k=GENERATOR.randint(4, 24)))
    return f"{GENERATOR.choice(('', '*.', 'www.'))}{label}.{GENERATOR.choice(('com', 'io', 'co.uk', 'online'))}"


KINDS: dict[str, Callable[[], str]] = {
    "addresses": lambda: str(ipaddress.IPv4Address(GENERATOR.getrandbits(32))),
    "networks": create_network,
    "names": create_name,
    "hashes": lambda: f"{GENERATOR.getrandbits(256):064x}",
}


def write_pipeline(path: Path) -> None:
    rules = "".join(
        f'[[alert]]\nsignature_id = {index + 1}\nsignature = "Listed"\nevent = "{event}"\nwhen.{test} = "feed"\n'
        for index, (event, test) in enumerate(TESTS)
    )
    stages = ("reassembly", "decode", "feature_extraction", "classification")
    tables = "".join(f'[[pipeline.stages]]\ntype = "{stage}"\n' for stage in stages)
    path.write_text(f"{tables}settings.rules = {json.dumps(rules)}\n")


def time_command(command: list[str]) -> tuple[float, float]:
    """Returns the wall time and the CPU time in seconds."""
    start_time = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    if status != 0:
        sys.exit(f"{command} has failed")
    return time.monotonic() - start_time, usage.ru_utime + usage.ru_stime


def main() -> None:
    program, round_count = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 9
    with tempfile.TemporaryDirectory() as directory:
        capture, config, text_path, set_path = (f"{directory}/{name}" for name in ("pcap", "toml", "txt", "set"))
        generate = [program, "generate", "--seed", "77", "--rate-mbit-s", "450", "--bytes", "1000000000", capture]
        subprocess.run(generate, check=True, stderr=subprocess.DEVNULL)
        write_pipeline(Path(config))
        for kind, create_entry in KINDS.items():
            Path(text_path).write_text("".join(f"{create_entry()}\n" for _ in range(ENTRY_COUNT)))
            subprocess.run([program, "indicator", "compile", text_path, set_path], check=True, capture_output=True)
            analyze = [program, "analyze", capture]
            commands = [
                [*analyze, "--config", config, "--indicators", f"feed={path}"] for path in (text_path, set_path)
            ]
            rounds = [[time_command(command) for command in (analyze, *commands)] for _ in range(round_count)]
            print(f"{kind}: {statistics.median(times[0][0] for times in rounds):.2f} s", end="")
            for form_index, form in ((1, "text"), (2, "compiled")):
                for clock_index, clock in enumerate(("wall", "CPU")):
                    added = [100 * (times[form_index][clock_index] / times[0][clock_index] - 1) for times in rounds]
                    print(
                        f"; {form} {clock} {statistics.median(added):+.1f}% ({min(added):.0f} to {max(added):.0f})",
                        end="",
                    )
            print(flush=True)


if __name__ == "__main__":
    main()
