"""Exports whose statements wait in PostgreSQL."""

import subprocess
import time
from contextlib import ExitStack

import eagerpipe
import pytest
from conftest import Cluster, wait_until
from export_destinations import POSTGRESQL_DIRECTORIES, Database, start_database
from numbered_packets import build_capture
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


def count_blocked_statements(server: Database) -> int:
    return int(server.query("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))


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
    wait_until(lambda: count_blocked_statements(database), "the commit waits")
    wait_until(lambda: count_subscriptions(cluster) == 3, "the other reader has left")
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        assert count_subscriptions(cluster) == 3
        time.sleep(1)
    database.query("DELETE FROM blocker")
    wait_until(lambda: database.read_events() == expected, "the stream is exported")


def test_new_exporter_takes_over_from_one_whose_slow_commits_overlap(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    database.query(
        "CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS "
        "'BEGIN PERFORM pg_sleep(1 + random()); RETURN NULL; END'; "
        "CREATE TRIGGER delay AFTER INSERT ON eagerpipe_cursors EXECUTE FUNCTION delay_commit()"
    )
    with ExitStack() as stack:
        client = eagerpipe.Cluster(cluster.directory)
        taps = [stack.enter_context(eagerpipe.Tap(client, f"stream-{number}")) for number in range(32)]

        def send_queries() -> bool:
            return all(tap.send_chunk(build_capture(["query"])) is None for tap in taps)

        exporter = start_exporter(cluster, database.url)
        wait_until(lambda: send_queries() and count_blocked_statements(database) > 4, "commits overlap")
        start_exporter(cluster, database.url)
        wait_until(lambda: send_queries() and exporter.poll() == 1, "the first exporter is replaced")


def test_commit_reads_no_replaced_cursor_while_a_snapshot_keeps_them(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    # As in a large table, a statement then uses an index, and each update adds an index entry.
    database.query("ALTER DATABASE postgres SET enable_seqscan = off; CREATE INDEX ON eagerpipe_cursors (entry_index)")

    def count_rows(query: str) -> int:
        return int(database.query(f"SELECT count(*) FROM {query}"))

    command = [POSTGRESQL_DIRECTORIES[-1] / "psql", "-Xq", database.url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as session:
        print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT;", file=session.stdin, flush=True)
        wait_until(lambda: count_rows("pg_stat_activity WHERE state = 'idle in transaction'"), "the snapshot exists")
        exporter = start_exporter(cluster, database.url, "--jobs", 1)
        commit_count = 16
        with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "b") as tap:
            for sequence in range(commit_count):
                tap.send_chunk(build_capture(["query"]))
                query = f"eagerpipe_events WHERE stream_name = 'b' AND sequence = {sequence}"
                wait_until(lambda query=query: count_rows(query), "the result is exported")
        exporter.terminate()
        exporter.wait()
    wait_until(lambda: count_rows("pg_stat_activity WHERE application_name = 'eagerpipe'") == 0, "it has reported")
    # Each index lookup of a commit finds one entry. Only an exporter's start reads the others.
    query = "SELECT idx_tup_read - idx_scan FROM pg_stat_user_indexes WHERE indexrelname = 'eagerpipe_cursors_pkey'"
    assert int(database.query(query)) < commit_count


def test_cursor_keys_wrap_around(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "a") as tap:

        def export_query(count: int) -> None:
            tap.send_chunk(build_capture([f"query{count}"]))
            query = "SELECT count(*) FROM eagerpipe_events WHERE event_type = 'dns'"
            wait_until(lambda: database.query(query) == f"{count}\n", "the query is exported")

        export_once(cluster, database.url)
        exporter = start_exporter(cluster, database.url)
        export_query(1)
        exporter.terminate()
        exporter.wait()
        database.query(f"UPDATE eagerpipe_cursors SET partition = partition | {2**31 - 2**16}")
        start_exporter(cluster, database.url)
        export_query(2)
        export_query(3)
    assert int(database.query("SELECT min(partition) FROM eagerpipe_cursors")) < 2**20
