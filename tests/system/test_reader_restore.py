"""Every kind of reader gets each result once through restores and recoveries, although it restarts between them."""

import json
import shutil
import subprocess
import tomllib
from operator import itemgetter
from pathlib import Path
from typing import Any

import eagerpipe
import pytest
from conftest import BUILD_DIRECTORY, Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from export_destinations import Database, read_exported_files, start_database
from numbered_packets import build_capture, make_names, wait_for_query
from stream_results import SMALL_CLUSTER, generate_capture
from test_export_completeness import CHUNK_OPTIONS, recover_from_loss_of_sink_disks, send_until_result_count

database = pytest.fixture(start_database, name="database")


class Readers:
    """Two exports and both libraries. Each read is a new process or object."""

    def __init__(self, cluster: Cluster, directory: Path, server: Database) -> None:
        self._cluster, self._directory, self._server = cluster, directory, server
        self._consumer_names = {"files": directory / "output", "database": server.url}
        self._python_cursors = "[]"
        self._library_events: dict[str, list[dict[str, Any]]] = {"python": [], "c++": []}

    def read_results(self) -> None:
        for name, destination in self._consumer_names.items():
            self._cluster.run("export", "--consumer", name, "--once", "--to", destination)
        cursors = dict(json.loads(self._python_cursors))
        for result in eagerpipe.read_results(eagerpipe.Cluster(self._cluster.directory), cursors=cursors):
            self._library_events["python"] += result.parse_events()
        self._python_cursors = json.dumps(list(cursors.items()))
        command = [BUILD_DIRECTORY / "tests/cursor_client", self._cluster.directory, self._directory / "cursors"]
        self._library_events["c++"] += parse_lines(subprocess.check_output(command, text=True, timeout=60))

    def replace_consumers(self) -> None:
        for name in self._consumer_names:
            self._cluster.run("consumer", "delete", name)
        self._consumer_names = {f"{name}-next": value for name, value in self._consumer_names.items()}

    def read_exports(self) -> dict[str, list[dict[str, Any]]]:
        return {"files": read_exported_files(self._directory / "output"), "database": self._server.read_events()}

    def read_events(self) -> dict[str, list[dict[str, Any]]]:
        return self.read_exports() | self._library_events

    def check_query_names(self, expected_names: list[str]) -> None:
        for reader, events in self.read_events().items():
            assert sorted(event["dns"]["rrname"] for event in events if "dns" in event) == expected_names, reader

    def list_exports_with_repeated_keys(self) -> list[str]:
        get_key = itemgetter("stream_name", "generation", "sequence", "event_index")
        return [reader for reader, events in self.read_exports().items() if len({*map(get_key, events)}) < len(events)]

    def check_queries(self, expected_names: list[str]) -> None:
        self.check_query_names(expected_names)
        assert not self.list_exports_with_repeated_keys()


def send_query(cluster: Cluster, query_name: str, stream_name: str = "open", is_last: bool = False) -> None:
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), stream_name) as tap:
        tap.send_chunk(build_capture([query_name]), is_last)


def list_queries(directory: Path) -> list[str]:
    return [event["dns"]["rrname"] for event in read_exported_files(directory) if "dns" in event]


def count_stored_streams(cluster: Cluster) -> int:
    statuses = [cluster.request(node["name"], "/shards/status", {}) for node in cluster.get_nodes("sink")]
    return sum(shard["stored_stream_count"] for status in statuses for shard in status)


def get_stream_state(cluster: Cluster, name: str) -> str:
    return json.loads(cluster.run("stream", "describe", name).stdout)["state"]


def create_backup(cluster: Cluster, backup_directory: Path) -> None:
    cluster.down()
    shutil.copytree(cluster.directory / "data", backup_directory)
    cluster.up()


def restore_backup(cluster: Cluster, backup_directory: Path) -> None:
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(backup_directory, cluster.directory / "data")
    cluster.up()


def lose_sink_disks(cluster: Cluster) -> None:
    """Ingress restarts too, so it computes every result since its checkpoints again."""
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
    recover_from_loss_of_sink_disks(cluster)


@pytest.mark.parametrize(
    "steps",
    [
        "restore send restore send",
        "restore+recover send recover send",
        "restore replace send restore replace send",
    ],
)
def test_each_result_arrives_once_through_restores_and_recoveries(start_cluster, tmp_path, database, steps):
    cluster = start_cluster(SMALL_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    send_query(cluster, "stored")
    wait_for_query(cluster, "stored")
    # The backup has this chunk, and not its result.
    cluster.kill(*(node["name"] for node in cluster.get_nodes("classification")))
    send_query(cluster, "pending")
    create_backup(cluster, tmp_path / "backup")
    names = ["stored", "pending"]
    for number, step in enumerate(["send", "send", *steps.split()]):
        if step.startswith("restore"):
            restore_backup(cluster, tmp_path / "backup")
        if step.endswith("recover"):
            lose_sink_disks(cluster)
        if step == "replace":
            readers.read_results()
            readers.replace_consumers()
        if step == "send":
            # The backup has the first of these streams, and lacks the second.
            for stream_name in ("open", "later"):
                names.append(f"{stream_name}-{number}")
                send_query(cluster, names[-1], stream_name)
                wait_for_query(cluster, names[-1])
            readers.read_results()
            readers.check_queries(sorted(names))


@pytest.mark.parametrize(("step", "count"), [("restore", 1), ("restore", 5), ("recover", 1)])
def test_return_to_later_disks_delivers_their_unread_results(start_cluster, tmp_path, database, step, count):
    cluster = start_cluster(SMALL_CLUSTER)
    readers = Readers(cluster, tmp_path, database)
    readers.read_results()
    names = []

    def send_queries(suffix: str) -> None:
        for stream_name in ("open", suffix):
            names.append(f"{stream_name}-{suffix}")
            send_query(cluster, names[-1], stream_name)
            wait_for_query(cluster, names[-1])

    send_queries("first")
    create_backup(cluster, tmp_path / "earlier")
    send_queries("read")
    readers.read_results()
    send_queries("unread")
    create_backup(cluster, tmp_path / "later")
    for suffix in make_names("abandoned", count):
        if step == "restore":
            restore_backup(cluster, tmp_path / "earlier")
        else:
            recover_from_loss_of_sink_disks(cluster)
        send_queries(suffix)
        readers.read_results()
    restore_backup(cluster, tmp_path / "later")
    if step == "recover":
        readers.replace_consumers()
    send_queries("last")
    readers.read_results()
    readers.check_queries(sorted(names))


def restore_after_many_later_streams(
    start_cluster, tmp_path, database, should_replace_consumers: bool = False
) -> tuple[Readers, list[str]]:
    """Returns the readers, and the sorted names of the queries that they must have."""
    cluster = start_cluster(SMALL_CLUSTER.replace("partition_count = 64", "partition_count = 1"))
    readers = Readers(cluster, tmp_path, database)
    readers.read_results()
    cluster.kill(*(node["name"] for node in cluster.get_nodes("classification")))
    names = ["first", "second", "open"]
    for name in names:
        send_query(cluster, name, name, is_last=name != "open")
    create_backup(cluster, tmp_path / "backup")
    cluster.run("stream", "close", "open")
    for name in make_names("later", 100):
        names.append(name)
        send_query(cluster, name, name, is_last=True)
    cluster.read_results(len(names))
    readers.read_results()
    restore_backup(cluster, tmp_path / "backup")
    if should_replace_consumers:
        readers.replace_consumers()
    # The first continues a generation, and the second uses one again.
    send_query(cluster, "new")
    send_query(cluster, "reused", "later-0")
    for name in ("first", "second", "new", "reused"):
        wait_for_query(cluster, name)
    readers.read_results()
    return readers, sorted([*names, "new", "reused"])


def test_restore_repeats_no_result_or_line_key_of_a_stream_with_many_later_ones(start_cluster, tmp_path, database):
    readers, names = restore_after_many_later_streams(start_cluster, tmp_path, database)
    readers.check_queries(names)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a new consumer name gets no notice of a restore")
def test_new_consumer_name_renumbers_lines_after_a_restore(start_cluster, tmp_path, database):
    readers, names = restore_after_many_later_streams(start_cluster, tmp_path, database, should_replace_consumers=True)
    readers.check_query_names(names)
    if readers.list_exports_with_repeated_keys():
        pytest.fail("line keys repeat")


def test_restore_repeats_no_result_from_before_many_idle_streams(start_cluster, tmp_path, database):
    cluster = start_cluster(SMALL_CLUSTER.replace("partition_count = 64", "partition_count = 1"))
    readers = Readers(cluster, tmp_path, database)
    # The backup has this chunk, and not its result.
    cluster.kill(*(node["name"] for node in cluster.get_nodes("classification")))
    send_query(cluster, "first", is_last=True)
    create_backup(cluster, tmp_path / "backup")
    wait_for_query(cluster, "first")
    names = make_names("later", 70)
    for name in names:
        eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), f"idle-{name}").disconnect()
        send_query(cluster, name, name, is_last=True)
    cluster.read_results(1 + len(names))
    readers.read_results()
    restore_backup(cluster, tmp_path / "backup")
    cluster.read_results(1)
    readers.read_results()
    readers.check_queries(sorted(["first", *names]))


def test_old_ingress_disks_repeat_no_finished_stream(start_cluster, tmp_path):
    config = SMALL_CLUSTER.replace("partition_count = 64", "partition_count = 1")
    cluster = start_cluster(config, "--set", "sink.retention_s=0", "--set", "sink.tombstone_lifetime_s=1")
    send_query(cluster, "first")
    create_backup(cluster, tmp_path / "backup")
    cluster.run("stream", "close", "open")
    cluster.read_results(1)
    cluster.start("export", "--consumer", "archive", "--to", tmp_path / "output", "--rotate-interval-s", 0.1)
    wait_until(lambda: count_stored_streams(cluster) == 0, "the sink has forgotten the first stream")
    names = make_names("later", 80)
    for name in names:
        send_query(cluster, name, name, is_last=True)
    wait_until(lambda: count_stored_streams(cluster) == 0, "the sink has forgotten every stream")
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")), lose_disk=True)
    for node in cluster.get_nodes("ingress"):
        directory = Path(node["data_directory"])
        shutil.copytree(tmp_path / "backup" / directory.relative_to(cluster.directory / "data"), directory)
    cluster.up()
    wait_until(lambda: "empty, corrupt or old" in cluster.run("status", check=False).stdout, "the loss is known")
    cluster.run("cluster", "recover", "--accept-data-loss")
    cluster.run("stream", "close", "open")
    wait_until(lambda: get_stream_state(cluster, "open") == "finished", "the stream has ended again")
    send_query(cluster, "last", "last")
    wait_until(lambda: "last" in list_queries(tmp_path / "output"), "a new stream is exported")
    assert sorted(list_queries(tmp_path / "output")) == sorted(["first", *names, "last"])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a reader keeps no hash of each result")
def test_input_that_is_sent_again_after_a_restore_is_exported_once(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    create_backup(cluster, tmp_path / "backup")
    for is_restored in (False, True):
        if is_restored:
            restore_backup(cluster, tmp_path / "backup")
        send_query(cluster, "query", is_last=True)
        wait_for_query(cluster, "query")
        cluster.run("export", "--consumer", "archive", "--once", "--to", tmp_path / "output")
    if list_queries(tmp_path / "output") != ["query"]:
        pytest.fail("the query is exported twice")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a restored stream has the flows of its backup")
def test_flow_that_was_open_in_a_backup_has_one_event(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    send_query(cluster, "query")
    create_backup(cluster, tmp_path / "backup")
    for is_restored in (False, True):
        if is_restored:
            restore_backup(cluster, tmp_path / "backup")
        cluster.run("stream", "close", "open")
        cluster.read_results(1)
        cluster.run("export", "--consumer", "archive", "--once", "--to", tmp_path / "output")
    assert list_queries(tmp_path / "output") == ["query"]
    if [event["event_type"] for event in read_exported_files(tmp_path / "output")].count("flow") > 1:
        pytest.fail("the flow has two events")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a revocation exists only in the map")
def test_revocation_outlasts_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    client_path = cluster.issue_credential("consumer", "default")
    revoke = ("credential", "revoke", tomllib.loads(client_path.read_text())["credentials"]["consumer"].split(".")[3])

    def is_refused() -> bool:
        return run_eagerpipe("results", "--cluster", client_path, check=False).returncode == ExitCode.ACCESS_DENIED

    create_backup(cluster, tmp_path / "backup")
    cluster.run(*revoke)
    wait_until(is_refused, "the credential is revoked")
    restore_backup(cluster, tmp_path / "backup")
    was_refused = is_refused()
    # As the manual says.
    cluster.run(*revoke)
    wait_until(is_refused, "the credential is revoked again")
    if not was_refused:
        pytest.fail("the credential was valid after the restore")


def test_successor_gets_the_unread_results_of_later_disks(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    export = ("export", "--once", "--to", tmp_path / "output", "--consumer")
    cluster.run(*export, "first")
    create_backup(cluster, tmp_path / "earlier")
    send_query(cluster, "unread")
    wait_for_query(cluster, "unread")
    create_backup(cluster, tmp_path / "later")
    restore_backup(cluster, tmp_path / "earlier")
    send_query(cluster, "abandoned")
    wait_for_query(cluster, "abandoned")
    cluster.run(*export, "first")
    wait_until(lambda: not cluster.run("results").stdout, "the sink has deleted the exported results")
    cluster.run("consumer", "delete", "first")
    cluster.run(*export, "second")
    restore_backup(cluster, tmp_path / "later")
    cluster.run("consumer", "delete", "first")
    cluster.run(*export, "second")
    assert list_queries(tmp_path / "output") == ["abandoned", "unread"]


def test_reader_that_restarts_with_its_cursors_gets_no_result_again_after_a_recovery(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    path, cursors = generate_capture(tmp_path / "open", 1_000_000), {}

    def read_sequences() -> set[int]:
        results = eagerpipe.read_results(eagerpipe.Cluster(cluster.directory), cursors=cursors, on_missing=print)
        return {result.sequence for result in results}

    send_until_result_count(cluster, path, 3)
    earlier_sequences = read_sequences()
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
    recover_from_loss_of_sink_disks(cluster)
    cluster.run("send", *CHUNK_OPTIONS, path)
    cluster.read_results(1)
    assert not earlier_sequences & read_sequences()
