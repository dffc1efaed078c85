"""An operator's commands, which run while nodes fail. Each is appended to history/faults.jsonl."""

import itertools
import json
import random
import struct
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any

from captures import DELETED_VARIANT, STAGE_ROLES, format_pipeline
from history import append_record, is_stopping, run_threads, wait_until

from cluster import Cluster

MARKERS = itertools.count(1)
TENANT_NUMBERS = itertools.count()
ERASED_TEXT = "zq7marker"
DELETED_TENANT_TAPS: list[subprocess.Popen[bytes]] = []


def run_operation(cluster: Cluster, *arguments: object, timeout_s: float = 60, **fields: Any) -> int:
    start_time, result = time.time(), cluster.run_command(*arguments, timeout_s=timeout_s)
    fields |= {"start_time": start_time, "status": result.returncode, "output": result.stdout + result.stderr}
    append_record("faults", type="command", arguments=arguments, **fields)
    return result.returncode


def apply_pipeline(cluster: Cluster) -> None:
    for marker in itertools.islice(MARKERS, random.randint(1, 3)):
        path = f"config/pipeline-{marker}.toml"
        Path(path).write_text(format_pipeline(marker))
        run_operation(cluster, "pipeline", "apply", path, marker=marker)


def change_indicators(cluster: Cluster) -> None:
    for _ in range(random.randint(1, 3)):
        variant = random.randint(0, DELETED_VARIANT)
        if variant == DELETED_VARIANT:
            run_operation(cluster, "indicator", "delete", "feed", variant=variant)
            continue
        # Further entries give each load a new digest, so that no node already has the file.
        entries = "".join(f"{random.getrandbits(128):032x}\n" for _ in range(random.choice([1, 50_000])))
        Path("data/feed.txt").write_text(Path(f"data/feed-{variant}.txt").read_text() + entries)
        run_operation(cluster, "indicator", "load", "feed", "data/feed.txt", variant=variant)


def rotate_secret(cluster: Cluster) -> None:
    run_operation(cluster, "secret", "rotate", "--overlap-s", random.choice([4, 600]), timeout_s=40)


def drain_node(cluster: Cluster) -> None:
    nodes = cluster.list_nodes(random.choice(["ingress", "sink"] * 2 + [random.choice(STAGE_ROLES)]))
    if len(nodes) > 3:
        name = random.choice(nodes).name
        run_operation(cluster, "node", "drain", name, timeout_s=random.choice([1, 15]))
        wait_until(lambda: run_operation(cluster, "node", "drain", name, "--cancel") in (0, 65), 60, 1)


def end_streams(cluster: Cluster) -> None:
    streams = cluster.list_streams()
    names = [stream["name"] for stream in streams if stream["state"] == "open" and stream["tenant"] == "default"]
    run_threads(
        partial(run_operation, cluster, "stream", random.choice(["abort", "close"]), name)
        for name in random.sample(names, min(4, len(names)))
    )


def build_marked_record(index: int) -> bytes:
    """A raw IPv4 packet with a DNS query whose name has ERASED_TEXT."""
    label = f"{ERASED_TEXT}{index}".encode()
    query = struct.pack(">6HB", 1, 0x100, 1, 0, 0, 0, len(label)) + label + b"\0\0\1\0\1"
    packet = struct.pack(">BBHIBBH2I", 0x45, 0, 28 + len(query), 0, 64, 17, 0, 0x0A000001, 0x0A000002)
    packet += struct.pack(">4H", 1024 + index, 53, 8 + len(query), 0) + query
    return struct.pack("<4I", 1700000000, 0, len(packet), len(packet)) + packet


def delete_tenant(cluster: Cluster) -> None:
    """The tenant has a finished stream and running ones."""
    name, path = f"deleted{next(TENANT_NUMBERS)}", Path("data/marked.pcap")
    if not path.exists():
        file_header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
        path.write_bytes(file_header + b"".join(map(build_marked_record, range(8000))))
    client_file = cluster.issue_client_file("tap", name)
    for stream, rate_mbit_s, lane_count in (("fast", 20, 1), ("slow", 0.3, 1), ("lanes", 1, 2)):
        options = [f"--stream={stream}", "--chunk-bytes=20000", f"--rate-mbit-s={rate_mbit_s}", f"--lanes={lane_count}"]
        command = cluster.build_command("send", *options, path, client_file=client_file)
        with open("logs/deleted-tenants.log", "ab") as log:
            DELETED_TENANT_TAPS.append(subprocess.Popen(command, stderr=log))
    time.sleep(random.uniform(0, 2))
    while (
        run_operation(cluster, "tenant", "delete", "--force", name, timeout_s=5) not in (0, 124) and not is_stopping()
    ):
        time.sleep(1)


def check_erasure(cluster: Cluster) -> None:
    def list_pending_names() -> list[str]:
        tenants = json.loads(cluster.run_command("tenant", "list", "--format", "json").stdout)
        return [tenant["name"] for tenant in tenants if tenant["name"] != "default" and tenant["state"] != "deleted"]

    for name in list_pending_names():
        run_operation(cluster, "tenant", "delete", name)
    wait_until(lambda: not list_pending_names() and all(tap.poll() is not None for tap in DELETED_TENANT_TAPS), 90, 1)
    search = subprocess.run(f"grep -rlF {ERASED_TEXT} data/*/files", shell=True, capture_output=True, text=True)
    tap_count = sum(tap.poll() is None for tap in DELETED_TENANT_TAPS)
    if search.stdout or list_pending_names() or tap_count:
        append_record(
            "faults", type="not_erased", files=search.stdout, tenants=list_pending_names(), tap_count=tap_count
        )


OPERATIONS = {
    operation.__name__: operation
    for operation in (apply_pipeline, change_indicators, rotate_secret, drain_node, end_streams, delete_tenant)
}
