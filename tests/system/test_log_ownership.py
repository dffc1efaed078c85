"""A node refuses a log that is not its own, and following the message gets all results back."""

import json
import re
import shutil
from pathlib import Path

import pytest
from conftest import SOURCE_DIRECTORY, Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from node_processes import get_map_entry, start_node
from stored_data import CONFIG, restore_archive
from stream_results import group_by_stream

# A refused sink must not leave its second shard to the owner of the directory.
SHARDED_CONFIG = f"{CONFIG}sink.shard_count = 2\n"


def read_directory_tree(data_directory: Path) -> dict[Path, bytes | None]:
    return {path: path.read_bytes() if path.is_file() else None for path in data_directory.rglob("*")}


def start_refused_node(cluster: Cluster, name: str, data_directory: Path, *settings: str) -> str:
    """Runs the node on `data_directory`, checks that it exits without changing that, and returns its stderr."""
    files = read_directory_tree(data_directory)
    options = [f"--set={setting}" for setting in (f"node.data_directory='{data_directory}'", *settings)]
    config_path = cluster.directory / f"config/{name}.toml"
    result = run_eagerpipe("node", "run", "--config", config_path, *options, check=False, timeout=30)
    assert result.returncode == ExitCode.BAD_CONFIGURATION, result.stderr
    assert any(files.values()) and read_directory_tree(data_directory) == files
    return result.stderr


def test_log_of_another_role_or_name_is_refused(start_cluster, capture):
    cluster = start_cluster(SHARDED_CONFIG)
    cluster.run("send", capture)
    events = cluster.read_results(1)
    cluster.down()
    data_directory = cluster.directory / "data"
    assert "files of ingress node ingress-0" in start_refused_node(cluster, "sink-0", data_directory / "ingress-0")
    message = start_refused_node(cluster, "sink-0", data_directory / "sink-0", "node.name='renamed'")
    assert "files of sink node sink-0" in message
    other_path = cluster.directory / "other.toml"
    other_path.write_text(re.sub(r"(?m)^id = .*", "id = '1234'", (cluster.directory / "cluster.toml").read_text()))
    message = start_refused_node(cluster, "sink-0", data_directory / "sink-0", f"node.cluster_file='{other_path}'")
    assert "0000000000001234" in message
    cluster.up()
    cluster.wait_until_healthy()
    assert parse_lines(cluster.run("results").stdout) == events


def test_log_without_an_identity_is_refused_by_its_entries_and_its_map(start_cluster, tmp_path):
    cluster = start_cluster(SHARDED_CONFIG)
    cluster.down()
    shutil.unpack_archive(SOURCE_DIRECTORY / "tests/stored_data/0.1.0.tar.xz", tmp_path / "archive")
    cluster_id = json.loads((tmp_path / "archive/manifest.json").read_text())["cluster_id"]
    identity_path = cluster.directory / "cluster.toml"
    identity = identity_path.read_text()
    identity_path.write_text(re.sub(r"(?m)^id = .*", f"id = '{cluster_id}'", identity))
    data_directory = tmp_path / "archive/cluster/data"
    assert "files of another role" in start_refused_node(cluster, "sink-0", data_directory / "ingress-0")
    assert "files of another role" in start_refused_node(cluster, "ingress-0", data_directory / "sink-0")
    assert "another name" in start_refused_node(cluster, "sink-0", data_directory / "sink-0", "node.name='renamed'")

    # Each node now starts on its own directory, as the refused nodes have left it.
    refused_path = Path(shutil.make_archive(str(tmp_path / "refused"), "tar", tmp_path / "archive"))
    identity_path.write_text(identity)
    cluster.up()
    with restore_archive(refused_path, cluster, tmp_path / "restored", "disks") as manifest:
        streams = group_by_stream(parse_lines(cluster.run("results", "--all-tenants").stdout))
    expected = group_by_stream(manifest["events"])
    assert {key: streams[key][: len(events)] for key, events in expected.items()} == expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a log of 0.2.0 does not name its node")
def test_volumes_that_were_exchanged_at_the_upgrade_can_be_put_back(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    first, second = (Path(node["data_directory"]) for node in cluster.get_nodes("sink"))

    def exchange_volumes() -> None:
        first.rename(tmp_path / "volume")
        second.rename(first)
        (tmp_path / "volume").rename(second)

    archive_path = SOURCE_DIRECTORY / "tests/stored_data/0.2.0.tar.xz"
    with restore_archive(archive_path, cluster, tmp_path / "archive", "disks", should_start=False):
        exchange_volumes()
        cluster.up()
        cluster.wait_until_healthy()
    cluster.down()
    exchange_volumes()
    cluster.allow_exit_of_each_node()
    if "has log files of sink node" in cluster.run("up", "--detach", check=False).stderr:
        pytest.fail("the nodes refuse their own volumes")


def test_node_changes_its_role_after_its_removal(start_cluster):
    cluster = start_cluster(CONFIG.replace("sink.count = 2", "sink.count = 3"))
    cluster.run("node", "drain", "sink-2")
    cluster.kill("sink-2", lose_disk=True)
    log_path = cluster.directory / "logs/sink-2.log"
    start_node(cluster, "sink-2", "node.role='ingress'")
    wait_until(lambda: "run `node remove sink-2`" in log_path.read_text(), "the node is refused")
    cluster.run("node", "remove", "sink-2")
    wait_until(lambda: get_map_entry(cluster, "sink-2")["role"] == "ingress", "the node has joined")
    cluster.wait_until_healthy()
