"""An export continues the state of 0.1.0 or 0.2.0, and the cluster is later restored from an older backup."""

import pytest
from conftest import Cluster
from export_destinations import Database, start_database
from node_processes import list_names
from stream_results import SMALL_CLUSTER
from test_export_completeness import export_once
from test_reader_restore import create_backup, restore_backup, send_query

database = pytest.fixture(start_database, name="database")

# No earlier release has the prefix of 4 bytes.
# The encoding of 0.2.0 is the count of the positions, and the first four fields of each. These tests have one.
STREAM_POSITIONS = {
    "0.1.0": "NULL",
    "0.2.0": "substring(stream_positions FROM 5 FOR 29)",
    "0.3.0": "substring(stream_positions FROM 5)",
}


def export_with_state_of_release(cluster: Cluster, server: Database, release: str) -> None:
    export_once(cluster, server.url)
    server.query(
        f"UPDATE eagerpipe_cursors SET partition = partition % 65536, stream_positions = {STREAM_POSITIONS[release]}"
    )


def list_query_names(server: Database) -> list[str]:
    return [event["dns"]["rrname"] for event in server.read_events() if "dns" in event]


@pytest.mark.parametrize("release", STREAM_POSITIONS)
def test_event_indexes_are_raised_only_after_a_restore(start_cluster, tmp_path, database, release):
    cluster = start_cluster(SMALL_CLUSTER.replace("partition_count = 64", "partition_count = 1"))
    cluster.run("consumer", "create", "archive", "--all-tenants")
    create_backup(cluster, tmp_path / "backup")
    send_query(cluster, "first", "reused", is_last=True)
    cluster.read_results(1)
    export_with_state_of_release(cluster, database, release)
    for stream_count, name in enumerate(["upgraded", "restarted"], 2):
        cluster.down()
        cluster.up()
        send_query(cluster, name, name, is_last=True)
        cluster.read_results(stream_count)
        assert export_once(cluster, database.url) == ""
    assert max(event["event_index"] for event in database.read_events()) < 10

    restore_backup(cluster, tmp_path / "backup")
    send_query(cluster, "second", "reused", is_last=True)
    cluster.read_results(1)
    export_once(cluster, database.url)
    assert sorted(list_query_names(database)) == ["first", "restarted", "second", "upgraded"]
    keys = [(event["stream_name"], event["generation"], event["event_index"]) for event in database.read_events()]
    assert len(set(keys)) == len(keys)


@pytest.mark.parametrize(
    "release",
    [
        pytest.param(
            "0.1.0",
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the state has no origins"),
        ),
        "0.3.0",
    ],
)
def test_backlog_of_a_backup_from_before_the_upgrade_is_exported_once(start_cluster, tmp_path, database, release):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "archive", "--all-tenants")
    # The backup has this chunk, and not its result.
    cluster.kill(*list_names(cluster, "classification"))
    send_query(cluster, "first", is_last=True)
    create_backup(cluster, tmp_path / "backup")
    cluster.read_results(1)
    export_with_state_of_release(cluster, database, release)
    restore_backup(cluster, tmp_path / "backup")
    cluster.read_results(1)
    export_once(cluster, database.url)
    names = list_query_names(database)
    assert set(names) == {"first"}
    if len(names) > 1:
        pytest.fail("the result is repeated")
