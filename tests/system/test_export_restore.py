"""Exports after a restore of the destination or the cluster, and after a change of consumers."""

import shutil
import time

import eagerpipe
import pytest
from conftest import wait_until
from export_destinations import read_exported_files
from numbered_packets import build_capture, wait_for_query
from stream_results import SMALL_CLUSTER
from test_export_completeness import export_once, send_stream


@pytest.mark.parametrize("suffix", [".old", "-old"])
def test_replaced_state_that_is_kept_hides_no_result(start_cluster, tmp_path, suffix):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, tmp_path / "output")
    restored_directory = shutil.copytree(tmp_path / "output", tmp_path / "restored")
    expected += send_stream(cluster, "b")
    export_once(cluster, tmp_path / "output")
    (tmp_path / "output/.eagerpipe-archive").rename(restored_directory / f".eagerpipe-archive{suffix}")
    export_once(cluster, restored_directory)
    assert read_exported_files(restored_directory) == expected


def test_tenants_continue_an_export_of_all_tenants_together(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    export = ("export", "--to", tmp_path / "output", "--rotate-interval-s", 0.1, "--consumer")
    cluster.run(*export, "all", "--once")
    cluster.run("consumer", "delete", "all")
    cluster.start(*export, "first", "--tenant", "default")
    expected = send_stream(cluster, "a")
    wait_until(lambda: read_exported_files(tmp_path / "output") == expected, "the first exporter runs")
    assert "another process" in cluster.run(*export, "wide", "--once", check=False).stderr
    assert "wide" not in cluster.run("consumer", "list").stdout
    cluster.run(*export, "second", "--tenant", "acme", "--once")


def send_and_export(cluster, directory, name):
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "open") as tap:
        tap.send_chunk(build_capture([name]))
    wait_for_query(cluster, name)
    return export_once(cluster, directory)


@pytest.fixture
def restored_cluster(start_cluster, tmp_path):
    """Its open stream has had a chunk since the backup, which the directory "output" has."""
    cluster = start_cluster(SMALL_CLUSTER)
    send_and_export(cluster, tmp_path / "output", "first")
    cluster.down()
    shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.up()
    send_and_export(cluster, tmp_path / "output", "second")
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    (tmp_path / "backup").rename(cluster.directory / "data")
    cluster.up()
    return cluster


def test_stream_that_was_open_in_a_backup_is_exported(restored_cluster, tmp_path):
    assert "restored" in send_and_export(restored_cluster, tmp_path / "output", "third")
    events = read_exported_files(tmp_path / "output")
    assert [event["dns"]["rrname"] for event in events if "dns" in event] == ["first", "second", "third"]


def test_restore_repeats_no_line_key(restored_cluster, tmp_path):
    send_and_export(restored_cluster, tmp_path / "output", "third")
    events = read_exported_files(tmp_path / "output")
    assert len({(event["generation"], event["sequence"], event["event_index"]) for event in events}) == len(events)


def test_restore_is_reported_once(restored_cluster, tmp_path):
    export_once(restored_cluster, tmp_path / "output")
    restored_cluster.down()
    time.sleep(1)  # The resolution of a partition's index offset.
    restored_cluster.up()
    assert "restored" not in export_once(restored_cluster, tmp_path / "output")
