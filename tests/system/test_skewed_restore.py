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
from export_destinations import read_exported_files, start_database
from node_processes import start_node
from numbered_packets import make_names, read_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_python_client_faults import list_holders
from test_reader_restore import Readers, count_stored_streams, get_stream_state, send_query

database = pytest.fixture(start_database, name="database")
ONE_PARTITION_CLUSTER = SMALL_CLUSTER.replace("partition_count = 64", "partition_count = 1")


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


def finish_stream(cluster: Cluster, name: str) -> None:
    cluster.run("stream", "close", name)
    wait_until(lambda: get_stream_state(cluster, name) == "finished", "the stream has finished")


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
        finish_stream(cluster, "open")
    restore_with_earlier_role(cluster, earlier_role, tmp_path)
    cluster.up()
    events = cluster.read_results(1, "--stream", "open")
    assert [event["event_type"] for event in events] == ["dns", "chunk", "error", "chunk"]
    cluster.run("stream", "close", "idle")
    assert "error" not in {event["event_type"] for event in cluster.read_results(1, "--stream", "idle")}


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@pytest.mark.parametrize("has_result", [True, False])
def test_stream_that_is_older_than_a_forgotten_one_gets_an_error(start_cluster, tmp_path, has_result):
    options = ["--set", "sink.retention_s=0", "--set", "sink.tombstone_lifetime_s=1"]
    cluster = start_cluster(ONE_PARTITION_CLUSTER, *options)
    send_query(cluster, "first")
    send_query(cluster, "short", "short", is_last=True)
    cluster.read_results(1)
    cluster.run("export", "--consumer", "archive", "--once", "--to", tmp_path / "output")
    wait_until(lambda: count_stored_streams(cluster) == 1, "the sink has forgotten the short stream")
    if has_result:
        send_query(cluster, "second")
        wait_for_query(cluster, "second")
    create_snapshots(cluster, ["sink"], tmp_path)
    finish_stream(cluster, "open")
    restore_with_earlier_role(cluster, "sink", tmp_path)
    cluster.up()

    def is_stream_over() -> bool:
        return count_stored_streams(cluster) == 0 or '"error"' in cluster.run("results").stdout

    wait_until(is_stream_over, "the sink has ended or forgotten the stream")
    if '"error"' not in cluster.run("results").stdout:
        pytest.fail("the stream has no error event")


def check_recovery_gives_no_second_end(cluster: Cluster, readers: Readers) -> None:
    cluster.up()
    wait_until(lambda: "empty, corrupt or old" in cluster.run("status", check=False).stdout, "the loss is known")
    cluster.run("cluster", "recover", "--accept-data-loss")
    assert "error" in {event["event_type"] for event in cluster.read_results(1)}
    readers.read_results()
    readers.check_queries(["first"])
    check_error_counts(readers, 0)


def check_error_counts(readers: Readers, expected_count: int) -> None:
    for reader, events in readers.read_events().items():
        if (error_count := sum("error" in event for event in events)) != expected_count:
            pytest.fail(f"{reader} has {error_count} error events")


@pytest.mark.parametrize(
    "steps",
    [
        "close read",
        "read close",
        pytest.param("restart close read", marks=mark_known_issue("the sink does not know the last chunk's origin")),
        pytest.param("abort read", marks=mark_known_issue("an abort gives the last chunk another origin")),
    ],
)
def test_only_a_reader_without_the_end_gets_the_error(start_cluster, tmp_path, database, steps):
    cluster = start_cluster(SMALL_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    create_snapshots(cluster, ["sink"], tmp_path)
    send_query(cluster, "second")
    wait_for_query(cluster, "second")
    for step in steps.split():
        if step == "restart":
            cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
            cluster.up()
        elif step == "close":
            finish_stream(cluster, "open")
        elif step == "abort":
            cluster.run("stream", "abort", "open")
            wait_until(lambda: get_stream_state(cluster, "open") == "finished", "the stream has finished")
        else:
            readers.read_results()
    restore_with_earlier_role(cluster, "sink", tmp_path)
    cluster.up()
    assert "error" in {event["event_type"] for event in cluster.read_results(1)}
    readers.read_results()
    readers.check_queries(["first", "second"])
    check_error_counts(readers, int(steps.endswith("close") or "abort" in steps))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_only_a_reader_without_the_end_gets_the_error_after_a_deletion(start_cluster, tmp_path, database, is_deleted):
    cluster = start_cluster(ONE_PARTITION_CLUSTER, "--set", "sink.retention_s=0")
    readers = Readers(cluster, tmp_path, database)
    cluster.run("consumer", "create", "idle")
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    readers.read_results()
    if is_deleted:
        cluster.run("consumer", "delete", "idle")
        wait_until(lambda: not cluster.run("results").stdout, "the sink has deleted the result")
        cluster.run("consumer", "create", "idle")
    create_snapshots(cluster, ["sink"], tmp_path)
    finish_stream(cluster, "open")
    readers.read_results()
    restore_with_earlier_role(cluster, "sink", tmp_path)
    cluster.up()
    assert "error" in {event["event_type"] for event in cluster.read_results(1)}
    readers.read_results()
    readers.check_queries(["first"])
    check_error_counts(readers, 0)


@pytest.mark.parametrize(
    "has_new_origin", [False, pytest.param(True, marks=mark_known_issue("the last chunk's origin is unknown"))]
)
def test_only_a_reader_without_the_end_gets_the_error_of_a_recovery(start_cluster, tmp_path, database, has_new_origin):
    cluster = start_cluster(ONE_PARTITION_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    send_query(cluster, "first")
    wait_for_query(cluster, "first")
    create_snapshots(cluster, ["sink"], tmp_path)
    if has_new_origin:
        cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
        cluster.up()
    finish_stream(cluster, "open")
    readers.read_results()
    holder = cluster.get_node(list_holders(cluster, "sink", "open")[0])
    cluster.kill(*(node["name"] for node in cluster.get_nodes("sink")), lose_disk=True)
    shutil.move(tmp_path / holder["name"], holder["data_directory"])
    check_recovery_gives_no_second_end(cluster, readers)


def test_recovery_from_a_standby_gives_no_second_end(start_cluster, tmp_path, database):
    cluster = start_cluster(ONE_PARTITION_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    send_query(cluster, "first")
    finish_stream(cluster, "open")
    readers.read_results()
    cluster.kill(*list_holders(cluster, "sink", "open"), lose_disk=True)
    check_recovery_gives_no_second_end(cluster, readers)


def test_line_keys_stay_unique_if_only_ingress_is_behind(start_cluster, tmp_path, database):
    cluster = start_cluster(ONE_PARTITION_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    send_query(cluster, "first", is_last=True)
    create_snapshots(cluster, ["ingress"], tmp_path)
    names = make_names("stream", 12)
    for name in names:
        send_query(cluster, name, name, is_last=True)
    cluster.read_results(13)
    readers.read_results()
    restore_with_earlier_role(cluster, "ingress", tmp_path)
    cluster.up()
    send_query(cluster, "new", names[0], is_last=True)
    wait_for_query(cluster, "new")
    readers.read_results()
    readers.check_query_names(sorted(["first", "new", *names]))
    if readers.list_exports_with_repeated_keys():
        pytest.fail("line keys repeat")


@pytest.mark.parametrize(
    "is_forgotten", [False, pytest.param(True, marks=mark_known_issue("only the destination knows the generation"))]
)
def test_line_keys_of_a_forgotten_stream_are_not_used_again(start_cluster, tmp_path, is_forgotten):
    options = ["--set", "sink.retention_s=0", "--set", "sink.tombstone_lifetime_s=1"] if is_forgotten else []
    cluster = start_cluster(ONE_PARTITION_CLUSTER, *options)
    export_command = ("export", "--consumer", "archive", "--once", "--to", tmp_path / "output")
    cluster.run(*export_command)
    send_query(cluster, "first", is_last=True)
    create_snapshots(cluster, ["ingress"], tmp_path)
    names = make_names("stream", 12)
    for name in names:
        send_query(cluster, name, name, is_last=True)
    cluster.read_results(13)
    cluster.run(*export_command)
    wait_until(lambda: not is_forgotten or count_stored_streams(cluster) == 0, "the sink has forgotten the streams")
    restore_with_earlier_role(cluster, "ingress", tmp_path)
    cluster.up()
    send_query(cluster, "new", names[0], is_last=True)
    wait_for_query(cluster, "new")
    cluster.run(*export_command)
    queries = [event for event in read_exported_files(tmp_path / "output") if "dns" in event]
    first, second = (event for event in queries if event["stream_name"] == names[0])
    if all(first[key] == second[key] for key in ("generation", "sequence", "event_index")):
        pytest.fail("line keys repeat")


@mark_known_issue("no tombstone is compared with the sink")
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
