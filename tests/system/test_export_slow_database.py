"""Exports whose statements wait in PostgreSQL."""

import time

import pytest
from conftest import Cluster, wait_until
from export_destinations import Database, start_database
from stream_results import SMALL_CLUSTER
from test_export_completeness import export_once, send_stream, start_exporter

database = pytest.fixture(start_database, name="database")


def block_inserts(server: Database) -> None:
    """They wait until the table `blocker` is empty."""
    server.query(
        "CREATE TABLE blocker AS SELECT 1 AS id; "
        "CREATE FUNCTION wait_for_blocker() RETURNS trigger LANGUAGE plpgsql AS "
        "'BEGIN WHILE EXISTS (SELECT FROM blocker) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END'; "
        "CREATE TRIGGER block AFTER INSERT ON eagerpipe_events EXECUTE FUNCTION wait_for_blocker()"
    )


def wait_for_blocked_statement(server: Database) -> None:
    wait_until(lambda: server.query("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"), "a statement waits")


def count_subscriptions(cluster: Cluster) -> int:
    statuses = [cluster.request(node["name"], "/shards/status", {}) for node in cluster.get_nodes("sink")]
    return sum(shard["subscription_count"] for status in statuses for shard in status)


def test_exporter_keeps_its_links_during_a_commit_of_40_seconds(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    block_inserts(database)
    start_exporter(cluster, database.url, "--jobs", 1)
    wait_until(lambda: count_subscriptions(cluster) == 3, "the exporter reads from each sink node")
    expected = send_stream(cluster, "a")
    wait_for_blocked_statement(database)
    wait_until(lambda: count_subscriptions(cluster) == 3, "the other reader has left")
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        assert count_subscriptions(cluster) == 3
        time.sleep(1)
    database.query("DELETE FROM blocker")
    wait_until(lambda: database.read_events() == expected, "the stream is exported")
