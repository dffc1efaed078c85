#!/usr/bin/python3
"""Runs clusters of real processes under load and faults, records what their clients send and receive, and checks it.

It needs root, etcd, haproxy, ip, nft, loop devices, and three idle cores per job. Each run has its own network, mount
and PID namespaces, and keeps its disks in memory. The seed selects the faults, but their timing is not reproducible.
"""

import argparse
import os
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
MODULE_DIRECTORIES = [str(SOURCE_DIRECTORY / name) for name in ("clients/python", "tests/system")]
sys.path += MODULE_DIRECTORIES

from checker import check_history, load_history  # noqa: E402
from mutations import find_undetected_mutations  # noqa: E402
from profiles import PROFILES  # noqa: E402


def record_history(options: argparse.Namespace, profile_name: str, directory: Path) -> None:
    directory.mkdir(parents=True)
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B"]
    command += [SOURCE_DIRECTORY / "tests/history/recorder.py", options.program.resolve(), profile_name]
    # The HTTP clients must not use a proxy of the machine, which the namespace cannot reach.
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment["PYTHONPATH"] = ":".join(MODULE_DIRECTORIES)
    subprocess.run([*command, str(options.seed), str(options.duration_s)], cwd=directory, env=environment)


def check_profile(options: argparse.Namespace, profile_name: str) -> bool:
    directory = options.output_directory / f"{profile_name}-{options.seed}"
    if not directory.exists():
        record_history(options, profile_name, directory)
    history = load_history(directory)
    violations, statistics = check_history(history)
    details = defaultdict(list)
    for violation in violations:
        details[violation.kind].append(violation.detail)
    if not violations and (kinds := list(find_undetected_mutations(history))):
        details["undetected-mutation"] = kinds
    lines = [f"{directory.name}: {'FAILED' if details else 'passed'} {statistics}"]
    for kind, texts in details.items():
        lines += [f"  {kind}: {len(texts)}", *(f"    {text[:1000]}" for text in texts[:3])]
    print("\n".join(lines), flush=True)
    return not details


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a run that it already has is only checked again")
    parser.add_argument("--program", type=Path, default=SOURCE_DIRECTORY / "build/release/eagerpipe")
    parser.add_argument("--profiles", nargs="+", choices=PROFILES, default=list(PROFILES))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=120, help="of each run's faults")
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as executor:
        return 0 if all(list(executor.map(partial(check_profile, options), options.profiles))) else 1


if __name__ == "__main__":
    sys.exit(main())
