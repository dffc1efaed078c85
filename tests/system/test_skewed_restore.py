"""The backups of different machines are never simultaneous."""

import json
import shutil
import signal
import threading
from collections.abc import Container
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster, wait_until
from node_processes import start_node
from numbered_packets import read_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_reader_restore import get_stream_state, send_query


def create_snapshots(cluster: Cluster, roles: Container[str], directory: Path) -> None:
    nodes = [node for node in cluster.get_nodes() if node["role"] in roles]
    for node in nodes:
        cluster.send_signal(node["name"], signal.SIGSTOP)
    for node in nodes:
        shutil.copytree(node["data_directory"], directory / node["name"])
    for node in nodes:
        cluster.send_signal(node["name"], signal.SIGCONT)


def restore_with_earlier_role(cluster: Cluster, role: str, directory: Path) -> None:
    """`directory` has the snapshots of `role`. The others are taken now, and the cluster is left stopped."""
    create_snapshots(cluster, {node["role"] for node in cluster.get_nodes()} - {role}, directory)
    cluster.down()
    for node in cluster.get_nodes():
        shutil.rmtree(node["data_directory"])
        shutil.move(directory / node["name"], node["data_directory"])


def test_ingress_behind_the_sink_accepts_no_chunk_that_the_sink_would_take_for_a_replay(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    create_snapshots(cluster, ["ingress"], tmp_path)
    send_query(cluster, "second")
    wait_for_query(cluster, "second")
    restore_with_earlier_role(cluster, "ingress", tmp_path)
    # Without this stage, no route can tell ingress the sink's position.
    process_file = cluster.directory / "cluster.json"
    processes = json.loads(process_file.read_text())
    decode = cluster.get_node("decode-0")
    process_file.write_text(json.dumps(processes | {"nodes": [node for node in processes["nodes"] if node != decode]}))
    cluster.up()
    processes = json.loads(process_file.read_text())
    process_file.write_text(json.dumps(processes | {"nodes": [*processes["nodes"], decode]}))

    timer = threading.Timer(2, start_node, [cluster, "decode-0"])
    timer.start()
    try:
        with pytest.raises(eagerpipe.Error, match="aborted"):
            send_query(cluster, "third")
    finally:
        timer.join()
    assert "error" in {event["event_type"] for event in cluster.read_results(1)}


@pytest.mark.parametrize("earlier_role", ["sink", "ingress"])
def test_stream_whose_end_no_snapshot_can_give_gets_an_error(start_cluster, tmp_path, earlier_role):
    cluster = start_cluster(SMALL_CLUSTER)
    send_query(cluster, "idle", "idle")
    wait_for_query(cluster, "idle")
    if earlier_role == "ingress":
        create_snapshots(cluster, ["ingress"], tmp_path)
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    if earlier_role == "sink":
        create_snapshots(cluster, ["sink"], tmp_path)
        cluster.run("stream", "close", "open")
        wait_until(lambda: get_stream_state(cluster, "open") == "finished", "the stream has finished")
    restore_with_earlier_role(cluster, earlier_role, tmp_path)
    cluster.up()
    events = cluster.read_results(1, "--stream", "open")
    assert [event["event_type"] for event in events] == ["dns", "chunk", "error", "chunk"]
    cluster.run("stream", "close", "idle")
    assert "error" not in {event["event_type"] for event in cluster.read_results(1, "--stream", "idle")}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no tombstone is compared with the sink")
def test_stream_between_the_snapshots_is_sent_again_or_reported(start_cluster, tmp_path, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    create_snapshots(cluster, ["sink"], tmp_path)
    cluster.run("send", capture)
    wait_until(lambda: get_stream_state(cluster, capture.name) == "finished", "the stream has finished")
    restore_with_earlier_role(cluster, "sink", tmp_path)
    cluster.up()
    rerun = cluster.run("send", capture, check=False)
    if rerun.returncode == 0 and not read_delivery(cluster).counts:
        pytest.fail("the results are missing, and the rerun has sent nothing")
