"""The backups of different machines are never simultaneous."""

import json
import shutil
import signal
import threading
from collections.abc import Container
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster
from node_processes import start_node
from numbered_packets import wait_for_query
from stream_results import SMALL_CLUSTER
from test_reader_restore import send_query


def create_snapshots(cluster: Cluster, roles: Container[str], directory: Path) -> None:
    nodes = [node for node in cluster.get_nodes() if node["role"] in roles]
    for node in nodes:
        cluster.send_signal(node["name"], signal.SIGSTOP)
    for node in nodes:
        shutil.copytree(node["data_directory"], directory / node["name"])
    for node in nodes:
        cluster.send_signal(node["name"], signal.SIGCONT)


def test_ingress_behind_the_sink_accepts_no_chunk_that_the_sink_would_take_for_a_replay(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    create_snapshots(cluster, ["ingress"], tmp_path)
    send_query(cluster, "second")
    wait_for_query(cluster, "second")
    create_snapshots(cluster, {node["role"] for node in cluster.get_nodes()} - {"ingress"}, tmp_path)
    cluster.down()
    for node in cluster.get_nodes():
        shutil.rmtree(node["data_directory"])
        shutil.move(tmp_path / node["name"], node["data_directory"])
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
