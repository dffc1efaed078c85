"""`secret rotate`, and the commands that list and renew credentials."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

import eagerpipe
import pytest
from conftest import PROGRAM, TIMEOUT_S, Cluster, ExitCode, run_eagerpipe, wait_until
from export_destinations import read_exported_files
from node_processes import get_map_entry, start_node
from numbered_packets import PCAP_HEADER, build_record
from stream_results import SMALL_CLUSTER


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def get_id(client_path: Path) -> str:
    return client_path.read_text().split()[2]


def renew_credential(cluster: Cluster, client_path: Path) -> None:
    client_path.write_text(cluster.run("credential", "renew", get_id(client_path)).stdout)


def list_credentials(cluster: Cluster) -> dict[str, dict[str, Any]]:
    entries = json.loads(cluster.run("credential", "list", "--tenant", "acme", "--format", "json").stdout)
    return {entry["id"]: entry for entry in entries}


def start_client(cluster: Cluster, client_path: Path, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
    process = subprocess.Popen([PROGRAM, *map(str, arguments), "--cluster", client_path], **options)
    cluster.background_processes.append(process)
    return process


def read_as(client_path: Path) -> int:
    return run_eagerpipe("results", "--cluster", client_path, check=False).returncode


def test_renewed_clients_continue_and_the_others_expire(cluster: Cluster, tmp_path: Path) -> None:
    tap_path, python_path = cluster.issue_credential("tap"), cluster.issue_credential("tap")
    exporter_path, old_path = cluster.issue_credential("consumer"), cluster.issue_credential("consumer")
    output_directory = tmp_path / "export"
    exporter = start_client(
        cluster, exporter_path, "export", "--consumer", "a", "--to", output_directory, "--rotate-interval-s", 0.1
    )
    wait_until(lambda: "acme" in cluster.run("consumer", "list").stdout, "the consumer exists")
    old_reader = start_client(cluster, old_path, "results", "--follow", stdout=subprocess.DEVNULL)
    tap_options = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    tap = start_client(cluster, tap_path, "send", "--flush-interval-ms", 20, "-", **tap_options)
    python_tap = eagerpipe.Tap(eagerpipe.Cluster(python_path), "python")
    tap.stdin.write(PCAP_HEADER)
    python_tap.send_chunk(PCAP_HEADER)
    names: list[str] = []

    def send_query(has_finished: Callable[[], bool]) -> bool:
        names.append(f"query-{len(names)}")
        tap.stdin.write(build_record(names[-1]))
        python_tap.send_chunk(build_record(names[-1]))
        return has_finished()

    cluster.kill("sink-2")
    rotation = cluster.start("secret", "rotate")
    wait_until(lambda: send_query(lambda: rotation.poll() is not None), "the secret is rotated")
    assert rotation.returncode == 0
    for path in (tap_path, python_path, exporter_path):
        renew_credential(cluster, path)
    cluster.up()
    assert read_as(old_path) == 0 and old_reader.poll() is None
    states = {identifier: entry["state"] for identifier, entry in list_credentials(cluster).items()}
    assert states == {get_id(old_path): "expiring"} | dict.fromkeys(
        map(get_id, (tap_path, python_path, exporter_path)), "valid"
    )

    cluster.run("secret", "expire", "--overlap-s", 2)
    expiry_time = datetime.fromisoformat(list_credentials(cluster)[get_id(old_path)]["expiry_time"])
    wait_until(lambda: send_query(lambda: old_reader.poll() is not None), "the old reader has exited")
    assert old_reader.returncode == ExitCode.ACCESS_DENIED and time.time() >= expiry_time.timestamp()
    assert read_as(old_path) == ExitCode.ACCESS_DENIED
    assert list_credentials(cluster)[get_id(old_path)]["state"] == "expired"

    def list_exported_names(stream_name: str) -> list[str]:
        events = read_exported_files(output_directory)
        return [e["dns"]["rrname"] for e in events if e["event_type"] == "dns" and e["stream_name"] == stream_name]

    send_query(bool)
    python_tap.send_chunk(b"", is_last=True)
    messages = tap.communicate(timeout=TIMEOUT_S)[1]
    assert tap.returncode == 0 and b"credential" not in messages
    for stream_name in ("stdin", "python"):
        wait_until(lambda name=stream_name: names[-1] in list_exported_names(name), "the last query is exported")
        assert list_exported_names(stream_name) == names
    assert exporter.poll() is None

    cluster.down()
    cluster.up()
    assert (read_as(old_path), read_as(exporter_path)) == (ExitCode.ACCESS_DENIED, 0)
    # An identifier outlasts its renewal, and an expired credential can be renewed.
    cluster.run("credential", "revoke", get_id(exporter_path))
    renew_credential(cluster, old_path)
    assert (read_as(old_path), read_as(exporter_path)) == (0, ExitCode.ACCESS_DENIED)
    assert list_credentials(cluster)[get_id(exporter_path)]["state"] == "revoked"


def test_nodes_with_their_own_cluster_files(cluster: Cluster, tmp_path: Path, capture: Path) -> None:
    present_file = cluster.directory / "cluster.toml"
    files = {name: tmp_path / f"{name}.toml" for name in ("ingress-0", "sink-0")}
    cluster.kill(*files)
    for path in files.values():
        shutil.copy(present_file, path)
    wait_until(lambda: all(get_map_entry(cluster, name)["state"] == "down" for name in files), "both nodes are down")
    start_node(cluster, "ingress-0", f"node.cluster_file={files['ingress-0']}")
    wait_until(lambda: get_map_entry(cluster, "ingress-0")["state"] == "up", "ingress-0 is up")
    old_path = cluster.issue_credential("consumer")

    result = cluster.run("secret", "rotate", "--overlap-s", 0, "--timeout-s", 2, check=False)
    assert result.returncode == ExitCode.UNAVAILABLE and "ingress-0" in result.stderr
    assert read_as(old_path) == 0
    cluster.run("send", "--stream", "between", capture)
    cluster.read_results(1)

    shutil.copy(present_file, files["ingress-0"])
    result = cluster.run("secret", "rotate", "--overlap-s", 0)
    assert "generation 1 " in result.stderr and "sink-0 is down" in result.stderr
    wait_until(lambda: read_as(old_path) == ExitCode.ACCESS_DENIED, "the old credential is refused")

    start_node(cluster, "sink-0", f"node.cluster_file={files['sink-0']}")
    log_path = cluster.directory / "logs/sink-0.log"
    wait_until(lambda: "needs the present cluster.toml" in log_path.read_text(), "sink-0 is refused")
    assert get_map_entry(cluster, "sink-0")["state"] == "down"
    cluster.run("send", "--stream", "after", capture)
    cluster.read_results(2)
    shutil.copy(present_file, files["sink-0"])
    cluster.wait_until_healthy()


def test_node_stops_if_its_map_has_retired_its_secret(cluster: Cluster, tmp_path: Path) -> None:
    old_file = shutil.copy(cluster.directory / "cluster.toml", tmp_path / "old.toml")
    old_path = cluster.issue_credential("consumer")
    old_administrator = shutil.copy(cluster.directory / "client.toml", tmp_path / "administrator.toml")
    cluster.run("secret", "rotate")
    result = run_eagerpipe("secret", "expire", "--cluster", old_administrator, "--overlap-s", 10**9, check=False)
    assert result.returncode == ExitCode.ACCESS_DENIED and "generation 1" in result.stderr
    middle_path = cluster.issue_credential("consumer")
    cluster.run("secret", "rotate", "--overlap-s", 3600)
    # The second rotation has also shortened the first one's overlap.
    credentials = list_credentials(cluster)
    assert len({entry["expiry_time"] for entry in credentials.values()}) == 1
    cluster.run("secret", "expire", "--overlap-s", 7200)
    assert [entry == credentials[key] for key, entry in list_credentials(cluster).items()] == [True, False]
    assert (read_as(old_path), read_as(middle_path)) == (0, 0)
    cluster.kill("ingress-1")
    node = start_node(cluster, "ingress-1", f"node.cluster_file={old_file}")
    assert node.wait(TIMEOUT_S) == ExitCode.BAD_CONFIGURATION


def test_renews_only_what_the_cluster_has_issued(cluster: Cluster) -> None:
    path = cluster.issue_credential("consumer")
    credential = path.read_text().split('"')[-2]
    registry = cluster.directory / "credentials.jsonl"
    registry.write_text(registry.read_text()[:-5])
    other_path = cluster.issue_credential("tap")
    assert list(list_credentials(cluster)) == [get_id(other_path)]
    for argument, exit_code in [
        (get_id(path), ExitCode.BAD_INPUT),
        (credential.replace(".acme.", ".other."), ExitCode.ACCESS_DENIED),
        (credential, 0),
    ]:
        assert cluster.run("credential", "renew", argument, check=False).returncode == exit_code
    assert list(list_credentials(cluster)) == [get_id(path), get_id(other_path)]
    assert cluster.run("secret", "expire", "--overlap-s", 0, check=False).returncode == ExitCode.BAD_INPUT


def test_controller_that_has_missed_the_rotation_stops_leading(cluster: Cluster, tmp_path: Path) -> None:
    old_file = shutil.copy(cluster.directory / "cluster.toml", tmp_path / "old.toml")
    old_path = cluster.issue_credential("consumer")
    cluster.kill("controller-2")
    cluster.run("secret", "rotate", "--overlap-s", 0)
    cluster.kill("controller-0", "controller-1")
    node = start_node(cluster, "controller-2", f"node.cluster_file={old_file}")
    assert node.wait(TIMEOUT_S) == ExitCode.BAD_CONFIGURATION
    cluster.up()
    assert read_as(old_path) == ExitCode.ACCESS_DENIED
