"""Readers neither skip nor repeat a result when their destination, their consumer or the sink has changed."""

import json
import os
import shutil
import signal
import socket
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from export_destinations import POSTGRESQL_DIRECTORIES, Database, read_exported_files, start_database
from numbered_packets import build_capture, make_names
from stream_results import SMALL_CLUSTER, analyze, generate_capture, get_chunks, group_by_stream
from test_stored_data import count_unread_bytes

database = pytest.fixture(start_database, name="database")

CHUNK_OPTIONS = ("--chunk-bytes", 10_000)
TABLES = ("eagerpipe_events", "eagerpipe_exporters", "eagerpipe_cursors")
DOWNGRADE_TO_RELEASE_0_1_0 = """
    UPDATE eagerpipe_events SET event_index = 0;
    ALTER TABLE eagerpipe_events DROP start_time, DROP end_time;
    ALTER TABLE eagerpipe_exporters DROP first_consumer_id, DROP tenant;
    ALTER TABLE eagerpipe_cursors DROP stream_positions"""


def export_once(cluster: Cluster, destination: object, *arguments: object, exit_code: int = 0) -> str:
    """Returns stderr."""
    result = cluster.run("export", "--consumer", "archive", "--once", "--to", destination, *arguments, check=False)
    assert result.returncode == exit_code, result.stderr
    return result.stderr


def send_stream(cluster: Cluster, name: str) -> list[dict[str, Any]]:
    """Returns the stream's results as `analyze` gives them, once the sink has them."""
    path = generate_capture(cluster.directory.parent / name, 100_000)
    cluster.run("send", path)
    cluster.read_results(1, "--stream", name)
    return analyze(path)


def wait_until_results_are_deleted(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run("results").stdout == "", "the sink has deleted the exported results")


def send_until_result_count(cluster: Cluster, path: Path, result_count: int) -> None:
    """Leaves the stream open, with at least `result_count` results."""
    tap = cluster.start("send", *CHUNK_OPTIONS, "--rate-mbit-s", 0.4, path)
    wait_until(lambda: len(get_chunks(parse_lines(cluster.run("results").stdout))) >= result_count, "results exist")
    tap.kill()
    tap.wait()


def recover_from_loss_of_sink_disks(cluster: Cluster) -> None:
    cluster.kill(*(node["name"] for node in cluster.get_nodes("sink")), lose_disk=True)
    cluster.up()
    wait_until(lambda: "empty, corrupt or old" in cluster.run("status", check=False).stdout, "the loss is known")
    cluster.run("cluster", "recover", "--accept-data-loss")
    cluster.wait_until_healthy()


def select_destination(request: pytest.FixtureRequest, tmp_path: Path, kind: str) -> tuple[object, Any]:
    """Returns the argument of --to, and a function that reads the exported events."""
    if kind == "files":
        return tmp_path / "output", lambda: read_exported_files(tmp_path / "output")
    server: Database = request.getfixturevalue("database")
    return server.url, server.read_events


@pytest.mark.parametrize("kind", ["files", "postgresql"])
def test_administrator_exports_every_tenant_and_a_scope_never_changes(start_cluster, tmp_path, request, kind):
    cluster = start_cluster(SMALL_CLUSTER)
    destination, read_events = select_destination(request, tmp_path, kind)
    for tenant in ("acme", "globex"):
        client_path = cluster.issue_credential("tap", tenant)
        run_eagerpipe("send", "--cluster", client_path, generate_capture(tmp_path / tenant, 100_000))
    expected = group_by_stream(cluster.read_results(2, "--all-tenants"))
    assert "created consumer archive for all tenants" in export_once(cluster, destination)
    assert group_by_stream(read_events()) == expected
    assert "cannot change" in export_once(cluster, destination, "--tenant", "acme", exit_code=ExitCode.USAGE)

    cluster.run("consumer", "delete", "archive")
    cluster.run("consumer", "create", "archive", "--tenant", "acme")
    assert "cursors of this consumer name are for all" in export_once(cluster, destination, exit_code=ExitCode.USAGE)
    assert 'reads only tenant "acme"' in export_once(cluster, tmp_path / "acme-output")
    assert read_exported_files(tmp_path / "acme-output") == expected["acme", 0]


def test_new_and_restored_destinations_get_the_retained_results(start_cluster, tmp_path, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    database.query(";".join(f"CREATE TABLE {table}_backup AS TABLE {table}" for table in TABLES))
    expected += send_stream(cluster, "b")
    export_once(cluster, database.url)
    database.query(";".join(f"TRUNCATE {table}; INSERT INTO {table} TABLE {table}_backup" for table in TABLES))
    expected += send_stream(cluster, "c")
    export_once(cluster, database.url)
    assert database.read_events() == expected
    export_once(cluster, tmp_path / "new")
    assert group_by_stream(read_exported_files(tmp_path / "new")) == group_by_stream(expected)


def test_successor_fails_for_results_that_were_deleted_after_its_predecessor(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    cluster.run("export", "--consumer", "former", "--once", "--to", tmp_path / "output")
    cluster.run("consumer", "delete", "former")
    send_stream(cluster, "a")
    cluster.run("export", "--consumer", "other", "--once", "--to", tmp_path / "other")
    wait_until_results_are_deleted(cluster)
    assert "--accept-missing" in export_once(cluster, tmp_path / "output", exit_code=ExitCode.UNAVAILABLE)


def test_deleted_results_fail_only_a_destination_that_should_have_them(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    other_export = ("export", "--consumer", "other", "--once", "--to", tmp_path / "other")
    send_stream(cluster, "a")
    cluster.run(*other_export)
    wait_until_results_are_deleted(cluster)
    assert "deleted" in cluster.run("results", "--stream", "a").stderr

    assert "before the consumer existed" in export_once(cluster, tmp_path / "first")
    expected = send_stream(cluster, "b")
    assert "deleted" not in export_once(cluster, tmp_path / "first")
    cluster.run(*other_export)
    wait_until_results_are_deleted(cluster)
    for _ in range(2):
        assert "destination is new" in export_once(cluster, tmp_path / "second", exit_code=ExitCode.UNAVAILABLE)

    cluster.run("consumer", "delete", "archive")
    send_stream(cluster, "c")
    cluster.run(*other_export)
    wait_until_results_are_deleted(cluster)
    assert "consumer was deleted" in export_once(cluster, tmp_path / "first", exit_code=ExitCode.UNAVAILABLE)
    expected += send_stream(cluster, "d")
    assert "results are missing" in export_once(cluster, tmp_path / "first", "--accept-missing")
    assert "missing" not in export_once(cluster, tmp_path / "first")
    assert read_exported_files(tmp_path / "first") == expected


@pytest.mark.parametrize("kind", ["files", "postgresql"])
def test_open_stream_is_exported_once_across_a_recovery(start_cluster, tmp_path, request, kind):
    cluster = start_cluster(SMALL_CLUSTER)
    destination, read_events = select_destination(request, tmp_path, kind)
    path = generate_capture(tmp_path / "open", 1_000_000)
    send_until_result_count(cluster, path, 3)
    export_once(cluster, destination)
    last_exported_sequence = read_events()[-1]["sequence"]

    # The killed ingress nodes forget which results the sink had, so they compute some of them again.
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
    recover_from_loss_of_sink_disks(cluster)
    cluster.run("send", *CHUNK_OPTIONS, path)
    assert cluster.read_results(1)[0]["sequence"] <= last_exported_sequence
    assert "recovered with data loss" in export_once(cluster, destination)
    assert read_events() == analyze(path, *CHUNK_OPTIONS)
    assert export_once(cluster, destination) == ""


def test_lost_results_are_named_unless_they_were_exported(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    path, destination = generate_capture(tmp_path / "open", 1_000_000), tmp_path / "output"
    send_until_result_count(cluster, path, 2)
    export_once(cluster, destination)
    first_lost = read_exported_files(destination)[-1]["sequence"] + 1
    send_until_result_count(cluster, path, first_lost + 4)
    recover_from_loss_of_sink_disks(cluster)
    cluster.run("send", *CHUNK_OPTIONS, path)
    result = cluster.run("results", "--wait-streams", 1)
    last_lost = parse_lines(result.stdout)[0]["sequence"] - 1
    assert f'chunks 0 to {last_lost} of stream "open"' in result.stderr
    assert f'chunks {first_lost} to {last_lost} of stream "open"' in export_once(cluster, destination)
    expected = [event for event in analyze(path, *CHUNK_OPTIONS) if not first_lost <= event["sequence"] <= last_lost]
    assert read_exported_files(destination) == expected


@pytest.mark.parametrize("kind", ["files", "postgresql"])
def test_result_larger_than_the_sinks_log_is_exported_once(start_cluster, tmp_path, request, kind):
    log_bytes = 8 << 20
    cluster = start_cluster(f"{SMALL_CLUSTER}log_limit_bytes = {log_bytes}")
    destination, read_events = select_destination(request, tmp_path, kind)
    path = tmp_path / "flows"
    run_eagerpipe("generate", "--bytes", 2_000_000, "--shape", "one-packet-flows", path)
    assert len(run_eagerpipe("analyze", path).stdout) > 2 * log_bytes
    cluster.run("consumer", "create", "archive")
    cluster.run("send", path)
    wait_until(lambda: cluster.run("results").stdout, "the first piece exists")
    # Another process continues the result, and no file becomes complete by its age or size.
    export_once(cluster, destination)
    exporter = cluster.start("export", "--consumer", "archive", "--to", destination, "--rotate-interval-s", 3600)
    # A full sink deletes the last result as soon as it is exported, so `results` may never show it.
    wait_until(
        lambda: json.loads(cluster.run("stream", "describe", path.name).stdout)["state"] == "finished", "the end"
    )
    exporter.kill()
    exporter.wait()
    export_once(cluster, destination)
    assert read_events() == analyze(path)


@pytest.mark.parametrize("kind", ["files", "postgresql"])
def test_line_larger_than_the_sinks_log_outlasts_restarts_of_its_exporter(start_cluster, tmp_path, request, kind):
    log_bytes = 8 << 20
    stage = f'[[pipeline.stages]]\ntype = "synthetic"\nsettings.result_bytes = {log_bytes}'
    cluster = start_cluster(f"{SMALL_CLUSTER}log_limit_bytes = {log_bytes}\n{stage}")
    destination, read_events = select_destination(request, tmp_path, kind)
    cluster.run("consumer", "create", "archive")
    path = generate_capture(tmp_path / "capture", 1000)
    cluster.run("send", path)

    def export_retained_pieces() -> list[Any]:
        assert "lost" not in export_once(cluster, destination)
        if kind == "postgresql":  # The line lacks the fields that read_events compares with the columns.
            return parse_lines(request.getfixturevalue("database").query("SELECT event FROM eagerpipe_events"))
        return read_events()

    expected = analyze(path, "--config", cluster.directory.with_suffix(".toml"))
    assert wait_until(export_retained_pieces, "the line is exported", TIMEOUT_S) == expected


def test_line_larger_than_the_sinks_log_outlasts_a_new_consumer_name(start_cluster, tmp_path):
    log_bytes = 8 << 20
    stage = f'[[pipeline.stages]]\ntype = "synthetic"\nsettings.result_bytes = {log_bytes}'
    cluster = start_cluster(f"{SMALL_CLUSTER}log_limit_bytes = {log_bytes}\n{stage}", "--set", "sink.retention_s=0")
    destination = tmp_path / "output"
    cluster.run("consumer", "create", "first")
    path = generate_capture(tmp_path / "capture", 1000)
    cluster.run("send", path)
    wait_until(lambda: count_unread_bytes(cluster, "first") > 0, "the sink has the first piece")
    cluster.run("export", "--consumer", "first", "--once", "--to", destination)
    wait_until(lambda: "no longer retains" in cluster.run("results").stderr, "the sink has deleted the first piece")
    assert read_exported_files(destination) == []
    cluster.run("consumer", "delete", "first")

    def export_retained_pieces() -> list[Any]:
        assert "lost" not in export_once(cluster, destination)
        return read_exported_files(destination)

    expected = analyze(path, "--config", cluster.directory.with_suffix(".toml"))
    assert wait_until(export_retained_pieces, "the line is exported", TIMEOUT_S) == expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an abort cannot withdraw delivered pieces")
def test_rerun_after_an_abort_within_a_result_repeats_no_event(start_cluster, tmp_path):
    # The capture is one chunk, whose result exceeds the sink's log.
    cluster = start_cluster(f"{SMALL_CLUSTER}log_limit_bytes = {8 << 20}\n")
    cluster.run("consumer", "create", "archive")
    names, destination = make_names("q", 18_000), tmp_path / "output"
    (tmp_path / "capture").write_bytes(build_capture(names))
    send = ("send", "--chunk-bytes", 2_000_000, tmp_path / "capture")
    cluster.run(*send)
    wait_until(lambda: count_unread_bytes(cluster, "archive") > 0, "the sink has the first piece")
    cluster.run("stream", "abort", "capture")

    def export_until_end_count(end_count: int) -> list[Any]:
        export_once(cluster, destination)
        events = read_exported_files(destination)
        return events if sum(event["chunk"]["is_last"] for event in events if "chunk" in event) == end_count else []

    events = wait_until(lambda: export_until_end_count(1), "the aborted generation has ended")
    assert events[-2]["error"]["message"].endswith("so a rerun repeats them")
    cluster.run(*send)
    events = wait_until(lambda: export_until_end_count(2), "the rerun has ended")
    queries = [event["dns"]["rrname"] for event in events if "dns" in event]
    assert set(queries) == set(names)
    if len(queries) > len(names):
        pytest.fail("the events of the pieces are repeated")


def test_up_gives_the_client_file_of_the_first_release_access_to_its_consumers(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    client_path = cluster.directory / "client.toml"
    current_text = client_path.read_text()
    # Release 0.1.0 wrote a credential with a random identifier, and its exporter reads with that.
    issued = tomllib.loads(cluster.run("credential", "issue", "--kind", "consumer", "--tenant", "default").stdout)
    old_text = current_text.replace(
        cluster.get_client_config()["credentials"]["consumer"], issued["credentials"]["consumer"]
    )
    client_path.write_text(old_text)
    cluster.up()
    assert client_path.read_text() == current_text

    cluster.run("credential", "revoke", "0" * 16)
    client_path.write_text(old_text)
    cluster.up()
    assert client_path.read_text() == old_text


def test_database_without_utf8_is_refused_before_any_export(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    for encoding in ("LATIN1", "SQL_ASCII"):
        database.query(f"CREATE DATABASE {encoding} ENCODING '{encoding}' TEMPLATE template0")
        url = database.get_url(encoding.lower())
        assert f"encoding is {encoding}" in export_once(cluster, url, exit_code=ExitCode.BAD_CONFIGURATION)
    assert "archive" not in cluster.run("consumer", "list").stdout


def test_role_without_create_exports_and_only_the_owner_upgrades_tables(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    analyst_url = database.get_url(user="analyst")
    export_once(cluster, database.url)
    database.query(
        "REVOKE CREATE ON SCHEMA public FROM PUBLIC; CREATE ROLE analyst LOGIN; "
        "GRANT INSERT ON eagerpipe_events TO analyst; "
        "GRANT SELECT, INSERT, UPDATE ON eagerpipe_exporters, eagerpipe_cursors TO analyst"
    )
    expected = send_stream(cluster, "a")
    assert export_once(cluster, analyst_url) == ""

    database.query(DOWNGRADE_TO_RELEASE_0_1_0)
    expected += send_stream(cluster, "b")
    assert "only their owner can upgrade them" in export_once(
        cluster, analyst_url, exit_code=ExitCode.BAD_CONFIGURATION
    )
    expected += send_stream(cluster, "c")
    assert "upgrading the tables" in export_once(cluster, database.url)
    assert database.read_events() == expected


def test_table_upgrade_takes_no_time_from_the_flow_member_of_a_plugin_event(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    database.query(DOWNGRADE_TO_RELEASE_0_1_0)
    database.query(
        "INSERT INTO eagerpipe_events VALUES "
        """('default', 'a', 0, 0, 0, 'own', '2024-05-01Z', '{"flow": {"start": "first", "end": "last"}}'), """
        """('default', 'a', 0, 0, 0, 'flow', '2024-05-01Z', '{"flow": {"start": 17, "end": 18}}')"""
    )
    export_once(cluster, database.url)
    query = "SELECT count(*) FROM eagerpipe_events WHERE start_time = timestamp AND end_time = timestamp"
    assert database.query(query) == "2\n"


def test_dump_with_a_snapshot_from_before_the_table_upgrade_has_the_events(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    database.query(DOWNGRADE_TO_RELEASE_0_1_0)
    dump_path = f"{database.directory}/dump"
    # pg_dump takes its snapshot before it waits for the upgrade's locks.
    command = [POSTGRESQL_DIRECTORIES[-1] / "psql", "-XAtq", database.url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as session:
        print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot();", file=session.stdin, flush=True)
        snapshot = session.stdout.readline().strip()
        assert "upgrading the tables" in export_once(cluster, database.url)
        database.run_tool("pg_dump", "--clean", "--snapshot", snapshot, "-f", dump_path, database.url)
    database.run_tool("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", dump_path, database.url)
    assert "upgrading the tables" in export_once(cluster, database.url)
    assert database.read_events() == expected


def test_table_upgrade_accepts_an_event_column_of_type_json(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    database.query(DOWNGRADE_TO_RELEASE_0_1_0 + "; ALTER TABLE eagerpipe_events ALTER event TYPE json")
    export_once(cluster, database.url)
    assert database.read_events() == expected


CREATE_UPDATE_TRIGGER = """
    CREATE FUNCTION protect() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; END$$;
    CREATE TRIGGER append_only BEFORE UPDATE ON eagerpipe_events FOR EACH ROW EXECUTE FUNCTION protect()"""
CREATE_UPDATE_RULE = "CREATE RULE append_only AS ON UPDATE TO eagerpipe_events DO INSTEAD NOTHING"


@pytest.mark.parametrize(
    ("kind", "statement", "exit_code", "message"),
    [
        ("RULE", CREATE_UPDATE_RULE, ExitCode.BAD_CONFIGURATION, "a rule or a trigger"),
        ("TRIGGER", CREATE_UPDATE_TRIGGER.format("RETURN OLD"), ExitCode.BAD_CONFIGURATION, "a rule or a trigger"),
        ("TRIGGER", CREATE_UPDATE_TRIGGER.format("RAISE 'append-only'"), 1, "append-only"),
    ],
    ids=["rule", "silent_trigger", "raising_trigger"],
)
def test_upgrade_of_an_append_only_table_changes_nothing(start_cluster, database, kind, statement, exit_code, message):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    database.query(f"{DOWNGRADE_TO_RELEASE_0_1_0}; {statement}")
    queries = [f"TABLE {table}" for table in TABLES]
    rows = list(map(database.query, queries))
    assert message in export_once(cluster, database.url, exit_code=exit_code)
    assert list(map(database.query, queries)) == rows
    database.query(f"ALTER TABLE eagerpipe_events DISABLE {kind} append_only")
    export_once(cluster, database.url)
    assert database.read_events() == expected
    assert database.query("SELECT count(*) FROM eagerpipe_events WHERE start_time IS NULL") == "0\n"


def test_new_tables_need_no_replica_identity_in_a_published_database(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    database.query("CREATE PUBLICATION everything FOR ALL TABLES")
    export_once(cluster, database.url)
    assert database.read_events() == expected


def start_exporter(cluster: Cluster, destination: object, *arguments: object) -> subprocess.Popen[str]:
    return cluster.start(
        "export", "--consumer", "archive", "--to", destination, *arguments, stderr=subprocess.PIPE, text=True
    )


def test_exporter_exits_after_a_restore_and_its_next_run_fills_the_gap(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    exporter = start_exporter(cluster, database.url)
    for name, statement in (
        ("b", "CREATE TABLE {0}_backup AS TABLE {0}"),
        ("c", "DELETE FROM {0}; INSERT INTO {0} TABLE {0}_backup"),
    ):
        expected += send_stream(cluster, name)
        wait_until(lambda: database.read_events() == expected, "the stream is exported")  # noqa: B023
        database.query(";".join(map(statement.format, TABLES)))
    assert "restored" in exporter.communicate(timeout=30)[1] and exporter.returncode == 1
    export_once(cluster, database.url)
    assert database.read_events() == expected


def test_exporter_exits_after_a_restore_of_its_directory_and_its_next_run_fills_the_gap(start_cluster, tmp_path):
    cluster, destination = start_cluster(SMALL_CLUSTER), tmp_path / "output"
    expected = send_stream(cluster, "a")
    export_once(cluster, destination)
    backup_directory = shutil.copytree(destination, tmp_path / "backup")
    exporter = start_exporter(cluster, destination, "--rotate-interval-s", 0.1)
    expected += send_stream(cluster, "b")
    wait_until(lambda: read_exported_files(destination) == expected, "the stream is exported")
    exporter.send_signal(signal.SIGSTOP)
    shutil.rmtree(destination)
    backup_directory.rename(destination)
    exporter.send_signal(signal.SIGCONT)
    assert "start the export again" in exporter.communicate(timeout=30)[1] and exporter.returncode == 1
    export_once(cluster, destination)
    assert read_exported_files(destination) == expected


@pytest.mark.parametrize("kind", ["files", "postgresql"])
def test_new_consumer_name_continues_a_destination(start_cluster, tmp_path, request, kind):
    cluster = start_cluster(SMALL_CLUSTER)
    destination, read_events = select_destination(request, tmp_path, kind)
    client_path = cluster.issue_credential("tap", "acme")
    run_eagerpipe("send", "--cluster", client_path, generate_capture(tmp_path / "acme", 100_000))
    send_stream(cluster, "a")
    export_once(cluster, destination, "--tenant", "default")
    send_stream(cluster, "b")
    export = ("export", "--once", "--to", destination, "--consumer")
    cluster.run(*export, "everything")
    assert "exports the same results" in export_once(cluster, destination, exit_code=ExitCode.USAGE)
    assert "consumer delete everything" in cluster.run(*export, "renamed", check=False).stderr
    assert "renamed" not in cluster.run("consumer", "list").stdout

    cluster.run("consumer", "delete", "everything")
    send_stream(cluster, "c")
    expected = group_by_stream(cluster.read_results(4, "--all-tenants"))
    cluster.run(*export, "renamed")
    assert group_by_stream(read_events()) == expected


def test_destination_of_the_first_release_needs_a_run_of_its_deleted_consumer(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url)
    database.query(DOWNGRADE_TO_RELEASE_0_1_0)
    cluster.run("consumer", "delete", "archive")
    expected += send_stream(cluster, "b")
    successor = ("export", "--once", "--to", database.url, "--consumer", "successor")
    refusal = cluster.run(*successor, check=False)
    assert refusal.returncode == ExitCode.USAGE and "run export once with that name" in refusal.stderr
    export_once(cluster, database.url, "--all-tenants")
    cluster.run("consumer", "delete", "archive")
    expected += send_stream(cluster, "c")
    cluster.run(*successor)
    assert database.read_events() == expected


def test_recreated_consumer_of_an_empty_destination_reports_deleted_results(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    export_once(cluster, tmp_path / "first")
    cluster.run("consumer", "delete", "archive")
    send_stream(cluster, "a")
    cluster.run("export", "--consumer", "other", "--once", "--to", tmp_path / "other")
    wait_until_results_are_deleted(cluster)
    assert "consumer was deleted" in export_once(cluster, tmp_path / "first", exit_code=ExitCode.UNAVAILABLE)


def test_each_transaction_has_its_own_durability_and_timeout(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    database.query(
        "CREATE FUNCTION list_session_settings() RETURNS text LANGUAGE sql AS "
        "$$SELECT string_agg(name || '=' || setting, ' ') FROM pg_settings WHERE source = 'session'$$; "
        "ALTER TABLE eagerpipe_cursors ADD settings text DEFAULT list_session_settings(); "
        # As behind a connection pooler, the next transaction has none of the session's settings.
        "CREATE FUNCTION reset_session() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RESET ALL; RETURN NULL; END$$; "
        "CREATE TRIGGER reset_session AFTER INSERT ON eagerpipe_cursors EXECUTE FUNCTION reset_session()"
    )
    start_exporter(cluster, database.url, "--jobs", 1)
    expected = []
    for name in ("a", "b"):
        expected.extend(send_stream(cluster, name))
        wait_until(lambda: database.read_events() == expected, "the stream is exported")
    required = {"synchronous_commit=on", "idle_in_transaction_session_timeout=20000"}
    rows = database.query("SELECT settings FROM eagerpipe_cursors").splitlines()
    assert [required <= set(row.split()) for row in rows] == [True, True]


def test_interrupted_single_export_fails(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    send_stream(cluster, "a")
    cluster.run("consumer", "create", "archive", "--all-tenants")
    cluster.kill(*(node["name"] for node in cluster.get_nodes("sink")))
    exporter = start_exporter(cluster, tmp_path / "output", "--once")
    assert "waiting" in exporter.stderr.readline()
    exporter.terminate()
    assert "stopped before" in exporter.stderr.read() and exporter.wait(TIMEOUT_S) == 1


def test_running_readers_neither_repeat_nor_fail_after_a_recovery(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    path, output_path = generate_capture(tmp_path / "open", 1_000_000), tmp_path / "results.jsonl"
    with output_path.open("w") as output:
        cluster.start("results", "--follow", stdout=output)
    exporter = start_exporter(cluster, tmp_path / "output", "--rotate-interval-s", 0.1)
    send_until_result_count(cluster, path, 3)
    wait_until(lambda: output_path.read_text() == cluster.run("results").stdout, "the reader has every result")
    wait_until(
        lambda: read_exported_files(tmp_path / "output") == parse_lines(output_path.read_text()), "so has export"
    )
    cluster.kill(*(node["name"] for node in cluster.get_nodes("ingress")))
    recover_from_loss_of_sink_disks(cluster)
    cluster.run("send", *CHUNK_OPTIONS, path)
    expected = analyze(path, *CHUNK_OPTIONS)
    wait_until(lambda: read_exported_files(tmp_path / "output") == expected, "the stream is exported")
    wait_until(lambda: output_path.read_text().endswith('"is_last":true}}\n'), "the reader has the stream's end")
    exporter.terminate()
    assert (parse_lines(output_path.read_text()) == expected, exporter.wait(TIMEOUT_S)) == (True, 0)


def test_results_fails_when_a_deletion_overtakes_it(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0")
    send_stream(cluster, "a")
    output_path = tmp_path / "results.jsonl"
    with output_path.open("w") as output:
        reader = cluster.start("results", "--follow", stdout=output)
    wait_until(output_path.read_text, "the reader has a result")
    reader.send_signal(signal.SIGSTOP)
    cluster.down()
    cluster.up()
    cluster.run("send", "--stream", "a", generate_capture(tmp_path / "other", 100_000, seed=2))
    cluster.read_results(2)
    export_once(cluster, tmp_path / "output")
    wait_until_results_are_deleted(cluster)
    reader.send_signal(signal.SIGCONT)
    assert reader.wait(30) == ExitCode.UNAVAILABLE


def test_cpp_consumer_reconnects_between_calls_and_waits_without_limit(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    command = [BUILD_DIRECTORY / "tests/polling_client", cluster.directory]

    def count_subscriptions() -> int:
        return sum(
            cluster.request(node["name"], "/shards/status", {})[0]["subscription_count"]
            for node in cluster.get_nodes("sink")
        )

    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as client:
        client.stdin.write("\n")
        assert client.stdout.readline() == "0\n"
        cluster.down()
        cluster.up()
        wait_until(count_subscriptions, "the consumer has reconnected without a call", 30)
        client.stdin.write("wait\n")
        send_stream(cluster, "a")
        assert client.stdout.readline() == "1\n"


def test_refused_export_leaves_the_epoch(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    export_once(cluster, database.url)
    exporters = database.query("TABLE eagerpipe_exporters")
    export_once(cluster, database.url, "--tenant", "acme", exit_code=ExitCode.USAGE)
    assert database.query("TABLE eagerpipe_exporters") == exporters


def test_exporter_probes_an_idle_database_connection(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        start_exporter(cluster, f"postgresql://127.0.0.1:{port}?connect_timeout=0")

        def find_keepalive_timer() -> str | None:
            rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            return next((row[5][3:] for row in rows if row[2] == f"0100007F:{port:04X}" and row[5][:2] == "02"), None)

        assert int(wait_until(find_keepalive_timer, "the connection is idle"), 16) <= 60 * os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("first_scope", [["--tenant", "default"], ["--all-tenants"]])
def test_second_of_two_exporters_that_begin_at_once_continues_after_its_refusal(start_cluster, database, first_scope):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    cluster_id = cluster.request("controller-0", "/summary")["cluster_id"]

    def wait_for_advisory_lock(condition: str) -> None:
        statement = f"SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND {condition}"
        wait_until(lambda: database.query(statement), f"an advisory lock is {condition}")

    # The second exporter takes this lock after it has listed the destination's consumers, and before it adds its own.
    with subprocess.Popen([POSTGRESQL_DIRECTORIES[-1] / "psql", "-X", database.url], stdin=subprocess.PIPE) as session:
        session.stdin.write(f"SELECT pg_advisory_lock(hashtext('{cluster_id}'), hashtext('second'));\n".encode())
        session.stdin.flush()
        wait_for_advisory_lock("granted")
        second_command = ("export", "--consumer", "second", "--once", "--to", database.url)
        second = cluster.start(*second_command, stderr=subprocess.PIPE, text=True)
        wait_for_advisory_lock("NOT granted")
        first = cluster.start("export", "--consumer", "first", *first_scope, "--to", database.url)
        wait_until(lambda: database.read_events() == expected, "the first exporter has exported the stream")
    assert "has begun to export to this destination; start the export again" in second.communicate(timeout=TIMEOUT_S)[1]
    assert second.returncode == 1

    if first_scope == ["--all-tenants"]:
        assert "consumer delete first" in cluster.run(*second_command, check=False).stderr
        cluster.run("consumer", "delete", "first")
    cluster.run(*second_command)
    expected += send_stream(cluster, "b")
    assert first.wait(TIMEOUT_S) != 0
    cluster.run(*second_command)
    assert database.read_events() == expected


def test_successor_excludes_an_exporter_that_restarts_while_its_consumer_is_created(start_cluster, database):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, database.url, "--tenant", "default")

    def read_epoch(consumer: str) -> object:
        return database.query(f"SELECT epoch FROM eagerpipe_exporters WHERE consumer = '{consumer}'")

    cluster.send_signal("controller-0", signal.SIGSTOP)
    cluster.start("export", "--consumer", "wide", "--to", database.url)
    wait_until(lambda: read_epoch("wide"), "the successor has opened the database")
    epoch = read_epoch("archive")
    predecessor = cluster.start("export", "--consumer", "archive", "--to", database.url)
    wait_until(lambda: read_epoch("archive") != epoch, "the predecessor has opened the database")
    cluster.send_signal("controller-0", signal.SIGCONT)
    expected += send_stream(cluster, "b")
    assert predecessor.wait(TIMEOUT_S) in (1, ExitCode.USAGE)
    wait_until(lambda: len(database.read_events()) >= len(expected), "the successor has exported the second stream")
    assert database.read_events() == expected
