"""Writes and restores an archive of what a stopped cluster, a tap and an exporter store. See docs/testing.md."""

import base64
import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tarfile
import tempfile
import tomllib
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import eagerpipe
from conftest import TIMEOUT_S, Cluster, ExitCode, parse_lines, wait_until
from stream_results import analyze, generate_capture, get_chunks, split_records

# Results and tombstones expire by the wall clock, so their lifetimes are the maximum.
CONFIG = """
cluster.partition_count = 16
sink.retention_s = 1e9
ingress.tombstone_lifetime_s = 1e9
[nodes]
count = 1
log_limit_bytes = 16777216
controller.count = 1
ingress.count = 2
sink.count = 2
"""
PACKETS_PER_CHECKPOINT = 2
PACKETS_PER_FLOW = 10


def list_streams(cluster: Cluster) -> list[dict[str, Any]]:
    return json.loads(cluster.run("stream", "list", "--format", "json").stdout)


def list_accepted_positions(cluster: Cluster) -> list[list[Any]]:
    keys = ("tenant", "name", "generation", "accepted_count", "accepted_bytes")
    return [[stream[key] for key in keys] for stream in list_streams(cluster)]


def export_results(cluster: Cluster, consumer_name: str, output_directory: Path) -> list[dict[str, Any]]:
    """Returns the events of the new files, and deletes those."""
    cluster.run("export", "--consumer", consumer_name, "--to", output_directory, "--once")
    events = []
    for path in sorted(output_directory.glob("*.jsonl")):
        events += parse_lines(path.read_text())
        path.unlink()
    return events


def start_pipe_tap(cluster: Cluster, directory: Path, timeout_s: int) -> subprocess.Popen[bytes]:
    """The spool's segments are so small that it deletes the accepted start of the stream."""
    options = ("--stream", "pipe", "--chunk-bytes", 10_000, "--flush-interval-ms", 600_000, "--timeout-s", timeout_s)
    spool_options = ("--spool-directory", directory / "spool", "--spool-bytes", 65_536)
    return cluster.start("send", *options, *spool_options, "-", stdin=subprocess.PIPE)


def send_rotated_files(cluster: Cluster, directory: Path, contents: list[bytes]) -> None:
    """Follows a directory of `contents`, of which earlier calls have sent all but the last."""
    input_directory = cluster.directory / "rotation"
    input_directory.mkdir()
    # A file is read once a newer one exists.
    for index, content in enumerate([*contents, b""]):
        (input_directory / f"part{index}").write_bytes(content)
        os.utime(input_directory / f"part{index}", (1_700_000_000 + index,) * 2)
    tap = cluster.start("send", "--follow", "--spool-directory", directory / "spool", input_directory)

    def is_last_file_accepted() -> bool:
        streams = [stream for stream in list_streams(cluster) if stream["name"] == "rotation"]
        return sum(stream["accepted_bytes"] for stream in streams) >= sum(map(len, contents))

    wait_until(is_last_file_accepted, "the last rotated file is accepted")
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0


def run_etcdctl(cluster: Cluster, *arguments: str, value: bytes = b"") -> bytes:
    command = ["etcdctl", "--endpoints", cluster.get_node("etcd-0")["admin_url"], *arguments]
    return subprocess.run(command, input=value, stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_S).stdout


def list_node_names(cluster: Cluster) -> list[str]:
    """Without etcd; the controller is first."""
    return [node["name"] for node in cluster.get_nodes() if node["role"] != "etcd"]


@contextmanager
def restore_archive(
    archive_path: Path, cluster: Cluster, directory: Path, map_source: str, should_start: bool = True
) -> Iterator[dict[str, Any]]:
    """Replaces the data of `cluster`, which keeps its own addresses and secret, and yields the manifest.

    Only the map in `map_source`, "etcd" or "disks", is restored, because either would make up for the other.
    """
    shutil.unpack_archive(archive_path, directory)
    manifest = json.loads((directory / "manifest.json").read_text())
    cluster.kill(*list_node_names(cluster), lose_disk=True)
    ignore = shutil.ignore_patterns("map") if map_source == "etcd" else None
    shutil.copytree(directory / "cluster", cluster.directory, ignore=ignore, dirs_exist_ok=True)
    for entry in manifest["etcd_entries"] if map_source == "etcd" else []:
        run_etcdctl(cluster, "put", base64.b64decode(entry["key"]).decode(), value=base64.b64decode(entry["value"]))
    identity_path = cluster.directory / "cluster.toml"
    identity_path.write_text(re.sub(r"(?m)^id = .*", f"id = '{manifest['cluster_id']}'", identity_path.read_text()))
    with ExitStack() as reservations:
        # Nodes connect to the stored map's addresses until they get a new map. These sockets refuse them.
        for host, port in (address.split(":") for address in manifest["addresses"]):
            reservation = reservations.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            with suppress(OSError):  # Another program's listener on all addresses fails a node's handshake instead.
                reservation.bind((host, int(port)))
        if should_start:
            cluster.up()
        yield manifest


def generate_small_capture(path: Path) -> None:
    """Keeps the first packets of one generated flow per transport protocol and server port."""
    header, records = split_records(generate_capture(path, 50_000_000, rate_mbit_s=1).read_bytes())
    flows: dict[tuple[int, bytes], tuple[bytes, list[int]]] = {}
    for index, record in enumerate(records):
        packet = record[30:]  # After the record header and the Ethernet header.
        protocol, segment = (packet[9], packet[20:]) if packet[0] >> 4 == 4 else (packet[6], packet[40:])
        has_ports = protocol in (socket.IPPROTO_TCP, socket.IPPROTO_UDP)
        server_port, client_port = sorted((segment[:2], segment[2:4])) if has_ports else (b"", b"")
        if int.from_bytes(server_port) < 1024:
            first_client_port, indexes = flows.setdefault((protocol, server_port), (client_port, []))
            indexes += [index] if client_port == first_client_port and len(indexes) < PACKETS_PER_FLOW else []
    kept_indexes = sorted(index for _, indexes in flows.values() for index in indexes)
    path.write_bytes(header + b"".join(records[index] for index in kept_indexes))


def write_pending_streams(cluster: Cluster, capture: Path) -> dict[str, int]:
    """Leaves streams with a checkpoint after chunk 0 and no result of chunk 1. Returns their chunk sizes by name."""
    content = capture.read_bytes()
    header, records = split_records(content)
    record_offsets = list(itertools.accumulate(map(len, records), initial=len(header)))
    chunk_sizes = {f"pending-{offset}": offset for offset in record_offsets[1:-1:PACKETS_PER_CHECKPOINT]}

    def send_chunks(sequence: int) -> None:
        for name, chunk_bytes in chunk_sizes.items():
            chunk = get_chunks(analyze(capture, "--chunk-bytes", chunk_bytes))[sequence]
            with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), name) as tap:
                tap.send_chunk(content[chunk["offset"] :][: chunk["bytes"]], chunk["is_last"])

    send_chunks(0)

    def has_checkpoints() -> bool:
        return all(stream["checkpoint_count"] == 1 for stream in list_streams(cluster) if stream["name"] in chunk_sizes)

    wait_until(has_checkpoints, "every open stream has a checkpoint")
    cluster.kill("reassembly-0")
    send_chunks(1)
    return chunk_sizes


def write_stored_data(cluster: Cluster, directory: Path) -> None:
    capture = directory / "capture.pcap"
    generate_small_capture(capture)
    cluster.run("send", "--stream", "finished", capture)
    send_rotated_files(cluster, directory, [capture.read_bytes()])
    cluster.read_results(2)
    manifest: dict[str, Any] = {"chunk_sizes": write_pending_streams(cluster, capture), "addresses": []}
    tap = start_pipe_tap(cluster, directory, timeout_s=1)
    tap.stdin.write(capture.read_bytes())
    tap.stdin.flush()
    wait_until(
        lambda: any((stream["name"], stream["accepted_count"]) == ("pipe", 2) for stream in list_streams(cluster)),
        "all chunks of the pipe but the last are accepted",
    )
    manifest["accepted_positions"] = list_accepted_positions(cluster)
    for name in ("sink-cursors", "file-cursors"):
        cluster.run("consumer", "create", name)
    manifest["events"] = export_results(cluster, "sink-cursors", cluster.directory / "export")
    export_results(cluster, "file-cursors", directory / "export")
    # Afterwards only the export state has this consumer's cursors.
    cluster.run("consumer", "delete", "file-cursors")
    cluster.run("consumer", "create", "file-cursors")
    summary = cluster.request("controller-0", "/summary")
    manifest |= {key: summary[key] for key in ("cluster_id", "consumers")}

    cluster.kill(*(name for name in list_node_names(cluster) if name != "reassembly-0"))
    tap.communicate(timeout=TIMEOUT_S)
    assert tap.returncode in (ExitCode.UNAVAILABLE, ExitCode.UNREACHABLE)
    response = run_etcdctl(cluster, "get", "--prefix", f"/eagerpipe/{summary['cluster_id']}/map", "--write-out=json")
    manifest["etcd_entries"] = json.loads(response)["kvs"]
    assert len(manifest["etcd_entries"]) > 1, "etcd has a snapshot without deltas; run this again"
    store_nodes(cluster, directory, manifest)


def store_nodes(cluster: Cluster, directory: Path, manifest: dict[str, Any]) -> None:
    for name in list_node_names(cluster):
        shutil.copytree(cluster.get_node(name)["data_directory"], directory / "cluster/data" / name)
        config = tomllib.loads((cluster.directory / f"config/{name}.toml").read_text())
        manifest["addresses"] += [*config["network"]["bind"], config["admin"]["bind"]]
    shutil.copy(cluster.directory / "initial.map", directory / "cluster")
    (directory / "manifest.json").write_text(json.dumps(manifest, separators=(",", ":")))


def write_archive(
    archive_path: Path,
    write_data: Callable[[Cluster, Path], None] = write_stored_data,
    *up_arguments: str,
    config: str = CONFIG,
) -> None:
    with tempfile.TemporaryDirectory() as root, closing(Cluster(Path(root, "cluster"))) as cluster:
        Path(root, "up.toml").write_text(config)
        cluster.up("--config", Path(root, "up.toml"), *up_arguments)
        Path(root, "archive").mkdir()
        write_data(cluster, Path(root, "archive"))
        with tarfile.open(archive_path, "x:xz") as archive:
            archive.add(Path(root, "archive"), ".")


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
