"""Damaged copies of a partition are combined entry by entry, and `cluster recover` keeps every intact entry."""

import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from conftest import Cluster, parse_lines, wait_until

CONFIG = "[cluster]\npartition_count = 1\n"


def store_results(cluster: Cluster, capture: Path) -> tuple[list[dict[str, Any]], list[str]]:
    """Returns the events of about ten results, and the names of the holders that store them."""
    cluster.run("send", "--chunk-bytes", 200_000, capture)
    events = cluster.read_results(1)
    cluster_map = cluster.request("controller-0", "/map")
    holders = cluster_map["sink_partitions"][0]["holders"]
    return events, [cluster_map["nodes"][holder["node"]]["name"] for holder in holders]


def find_unique_names(events: list[dict[str, Any]]) -> list[tuple[int, bytes]]:
    """Returns, for each result that has one, its sequence and a DNS name that no other result contains."""
    names = {}
    for event in events:
        if name := event.get("dns", {}).get("rrname"):
            other_events = [other for other in events if other["sequence"] != event["sequence"]]
            if name not in json.dumps(other_events):
                names[event["sequence"]] = name.encode()
    return sorted(names.items())


def flip_bit(cluster: Cluster, node_name: str, text: bytes) -> None:
    """Damages the first occurrence of `text` in the node's log."""
    for path in sorted(Path(cluster.get_node(node_name)["data_directory"]).rglob("segment-*")):
        if (offset := path.read_bytes().find(text)) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([text[0] ^ 1]), offset)
            return
    raise AssertionError(f"the log of {node_name} does not contain {text!r}")


def test_copies_that_are_damaged_in_different_results_lose_nothing(
    start_cluster: Callable[..., Cluster], capture: Path
) -> None:
    cluster = start_cluster(CONFIG)
    events, holder_names = store_results(cluster, capture)
    # Damage in the last write would pass for a torn one.
    cluster.run("send", "--stream", "later", capture)
    cluster.read_results(2)
    cluster.down()
    for holder_name, (_, text) in zip(holder_names, find_unique_names(events)[:2], strict=True):
        flip_bit(cluster, holder_name, text)
    cluster.up()
    cluster.wait_until_healthy()
    assert parse_lines(cluster.run("results", "--stream", capture.name).stdout) == events


def test_recover_keeps_the_intact_results_and_reports_the_loss(
    start_cluster: Callable[..., Cluster], capture: Path
) -> None:
    cluster = start_cluster(CONFIG)
    events, (primary_name, backup_name) = store_results(cluster, capture)
    lost_sequence, text = find_unique_names(events)[0]
    flip_bit(cluster, backup_name, text)
    cluster.kill(primary_name, lose_disk=True)
    cluster.up()
    wait_until(lambda: "empty, corrupt or old" in cluster.run("status", check=False).stdout, "the loss is known")

    report = cluster.run("cluster", "recover", "--accept-data-loss").stderr
    assert "sink partition 0 may have lost entries" in report
    assert "1 corrupt entries" in report
    kept_events = parse_lines(cluster.run("results", check=False).stdout)
    assert [event for event in kept_events if event in events] == [
        event for event in events if event["sequence"] != lost_sequence
    ]


def test_holder_whose_files_were_deleted_has_every_result_after_its_restart(
    start_cluster: Callable[..., Cluster], capture: Path
) -> None:
    cluster = start_cluster(f"{CONFIG}[nodes.sink]\ncount = 2\n")
    events, (primary_name, backup_name) = store_results(cluster, capture)
    shutil.rmtree(Path(cluster.get_node(backup_name)["data_directory"], "log"))
    cluster.run("send", "--stream", "later", "--chunk-bytes", 200_000, capture)
    message = "a log file was deleted or replaced; restart the node"
    wait_until(lambda: message in cluster.run("status", check=False).stdout, "status names the deletion")
    cluster.kill(backup_name)
    cluster.up()
    later_events = cluster.read_results(1, "--stream", "later")
    cluster.wait_until_healthy()
    cluster.kill(primary_name, lose_disk=True)
    cluster.up()
    assert len(later_events) == len(events) and cluster.read_results(2) == events + later_events


def test_damage_that_a_start_does_not_verify_is_repaired(start_cluster: Callable[..., Cluster], capture: Path) -> None:
    config = f"{CONFIG}[nodes.sink]\nlog_limit_bytes = {16 << 20}\n"
    cluster = start_cluster(config, "--set", "log.start_verification_bytes=0")
    events, holder_names = store_results(cluster, capture)
    cluster.run("send", "--stream", "later", capture)
    cluster.read_results(2)
    cluster.down()
    for holder_name, (_, text) in zip(holder_names, find_unique_names(events)[:2], strict=True):
        flip_bit(cluster, holder_name, text)
    cluster.up()
    assert parse_lines(cluster.run("results", "--stream", capture.name).stdout) == events
    cluster.wait_until_healthy()
    # Only a read or the scrubber logs this.
    assert any("fails its checksum" in (cluster.directory / f"logs/{name}.log").read_text() for name in holder_names)
