"""This build continues from what is new in 0.4.0: standbys, retained packets, lanes, tenants, secrets and indicators.

Run as a program with a release's build, this module writes that release's archive; see docs/testing.md.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from capture_records import list_records
from conftest import PROGRAM, SOURCE_DIRECTORY, Cluster, parse_lines, run_eagerpipe, wait_until
from numbered_packets import PCAP_HEADER, build_capture, build_record, make_names, read_delivery
from packet_queries import fetch_records, select_events
from stored_data import CONFIG, list_node_names, list_streams, restore_archive, store_nodes, write_archive
from test_indicators import list_matches, write_pipeline

THREE_HOLDERS = CONFIG.replace("count = 2", "count = 3") + "ingress.packets.limit_bytes = 100_000_000\n"
QUERIES = [f"{index:032x}" for index in range(200)]
LISTED_QUERIES = QUERIES[::7]
LANE_OPTIONS = ("--stream", "lanes", "--lanes", "2", "--chunk-bytes", "2000")
# The wall clock must not end an overlap or a retention.
LIFETIME_S = 10**9


def build_lane_capture() -> bytes:
    """The queries come from eight addresses, so both lanes get some."""
    source_offset = 31
    records = [bytearray(build_record(name)) for name in QUERIES]
    for index, record in enumerate(records):
        record[source_offset] = 10 + index % 8
    return PCAP_HEADER + b"".join(records)


def build_wrapping_capture() -> bytes:
    """It fills several segments of a log, and compresses well."""
    record = bytearray(build_record("padded") + bytes(60_000))
    record[8:16] = (len(record) - 16).to_bytes(4, "little") * 2
    return PCAP_HEADER + bytes(record) * 40


def list_settings(cluster: Cluster) -> dict[str, Any]:
    def read_list(noun: str, *options: str) -> list[dict[str, Any]]:
        return json.loads(cluster.run(noun, "list", "--format", "json", *options).stdout)

    keys = ("name", "state", "rate_mbit_s", "max_streams", "packet_retention_s")
    return {
        "credentials": read_list("credential", "--tenant", "acme"),
        "indicators": read_list("indicator"),
        "tenants": [[tenant[key] for key in keys] for tenant in read_list("tenant")],
    }


@pytest.mark.parametrize("lost_names", [(), ("ingress-0", "sink-0")], ids=["whole", "lost_disks"])
@pytest.mark.parametrize("release", ["0.4.0"])
def test_continues_from_stored_data(start_cluster, tmp_path, release, lost_names):
    cluster = start_cluster(THREE_HOLDERS)
    # The stored map has retired the first secret.
    cluster.run("secret", "rotate")
    archive_path = SOURCE_DIRECTORY / f"tests/stored_data/{release}-three-holders.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks", should_start=False) as manifest:
        for name in lost_names:
            shutil.rmtree(cluster.get_node(name)["data_directory"])
        cluster.up()
        cluster.wait_until_healthy()
    assert list_settings(cluster) == manifest["settings"]

    (tmp_path / "lanes.pcap").write_bytes(build_lane_capture())
    run_eagerpipe("send", "--cluster", cluster.issue_credential("tap"), *LANE_OPTIONS, tmp_path / "lanes.pcap")
    events = cluster.read_results(1, "--tenant", "acme")
    assert {event["generation"] for event in events} == {0}
    assert events[: len(manifest["events"])] == manifest["events"]
    assert sorted(list_matches(events)) == LISTED_QUERIES
    assert not select_events(events, "error")
    assert read_delivery(cluster, "lanes").counts == dict.fromkeys(QUERIES, 1)
    assert fetch_records(cluster, "--tenant", "acme") == list_records(build_lane_capture())
    assert fetch_records(cluster, "--stream", "wrapping") == list_records(build_wrapping_capture())


def write_lanes(cluster: Cluster, capture: Path) -> list[dict[str, Any]]:
    """Leaves a stream whose first rounds have a checkpoint, and whose lanes have the rest. Returns its results."""
    capture.write_bytes(build_lane_capture())
    command = [PROGRAM, "send", "--cluster", cluster.issue_credential("tap"), *LANE_OPTIONS, capture]

    def get_count(key: str) -> int:
        return sum(stream[key] for stream in list_streams(cluster) if stream["name"] == "lanes")

    tap = subprocess.Popen([*command, "--rate-mbit-s", "0.01"])
    wait_until(lambda: get_count("accepted_count") >= 3, "three rounds are accepted")
    tap.kill()
    wait_until(lambda: get_count("checkpoint_count") == get_count("accepted_count"), "they have a checkpoint")
    events = parse_lines(cluster.run("results", "--tenant", "acme").stdout)
    assert 0 < len(select_events(events, "dns")) < len(QUERIES)
    cluster.kill("reassembly-0")
    tap = subprocess.Popen(command)
    wait_until(lambda: [stream["state"] for stream in list_streams(cluster)].count("closed") == 2, "the lanes end")
    tap.kill()
    return events


def write_three_holders(cluster: Cluster, directory: Path) -> None:
    cluster.run("pipeline", "apply", write_pipeline(cluster.directory / "pipeline.toml"))
    cluster.run("indicator", "load", "c2", "-", "--tenant", "acme", input="\n".join(LISTED_QUERIES))
    quotas = ("--rate-mbit-s", 1000, "--max-streams", 10, "--packet-retention-s", LIFETIME_S)
    cluster.run("tenant", "set", "acme", *quotas)
    capture = cluster.directory / "capture.pcap"
    capture.write_bytes(build_capture(make_names("erased", 10)))
    run_eagerpipe("send", "--cluster", cluster.issue_credential("tap", "deleted"), capture)
    cluster.run("tenant", "delete", "deleted")
    cluster.run("credential", "revoke", cluster.issue_credential("consumer").read_text().split()[2])
    cluster.issue_credential("analyst")
    cluster.run("secret", "rotate", "--overlap-s", LIFETIME_S)

    capture.write_bytes(build_wrapping_capture())
    cluster.run("send", "--stream", "wrapping", "--chunk-bytes", 200_000, capture)
    cluster.read_results(1, "--stream", "wrapping")
    wait_until(lambda: list(cluster.directory.glob("data/*/log/0/archive/packets-*")), "a segment is archived")
    manifest = {"events": write_lanes(cluster, capture), "settings": list_settings(cluster), "addresses": []}
    cluster_map = cluster.request("controller-0", "/map")
    assert all(entry["standbys"] for role in ("ingress", "sink") for entry in cluster_map[f"{role}_partitions"])
    manifest["cluster_id"] = cluster_map["cluster_id"]
    cluster.kill(*(name for name in list_node_names(cluster) if name != "reassembly-0"))
    store_nodes(cluster, directory, manifest)
    shutil.copy(cluster.directory / "credentials.jsonl", directory / "cluster")


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]), write_three_holders, config=THREE_HOLDERS)
