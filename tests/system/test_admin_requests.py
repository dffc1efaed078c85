"""Who may make an admin request, and what the controllers keep of it."""

import json
import subprocess
import tomllib
import urllib.error
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster, ExitCode, run_eagerpipe, wait_until
from stream_results import SMALL_CLUSTER


def test_tenant_uses_a_consumer_only_as_its_owner(
    start_cluster: Callable[..., Cluster], capture: Path, tmp_path: Path
) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "archive")
    cluster.run("send", capture)
    line_count = len(cluster.read_results(1))
    reader = cluster.issue_credential("consumer", "default")
    export = ("export", "--cluster", reader, "--consumer", "archive", "--once", "--to", tmp_path / "output")
    delete = ("consumer", "delete", "--cluster", reader, "archive")

    assert run_eagerpipe(*export, check=False).returncode != 0
    assert run_eagerpipe(*delete, check=False).returncode == ExitCode.ACCESS_DENIED
    set_owner = ("consumer", "set-owner", "archive", "tenant")
    assert run_eagerpipe(*set_owner, "--cluster", reader, check=False).returncode == ExitCode.ACCESS_DENIED

    cluster.run(*set_owner)
    assert cluster.run("consumer", "list").stdout.split()[-3:] == ["archive", "default", "tenant"]
    run_eagerpipe(*export)
    assert sum(len(path.read_text().splitlines()) for path in (tmp_path / "output").glob("*.jsonl")) == line_count
    run_eagerpipe(*delete)

    credential_id = tomllib.loads(reader.read_text())["credentials"]["consumer"].split(".")[3]
    log = "".join(path.read_text() for path in cluster.directory.glob("logs/controller-*.log"))
    request = f'consumer credential {credential_id} of tenant default requested delete_consumer {{"name":"archive"}}'
    assert log.count(f"{request}\n") == 2
    assert log.count(f"{request}, which failed") == 1


def test_cost_factor_needs_the_emulator(start_cluster: Callable[..., Cluster]) -> None:
    with pytest.raises(urllib.error.HTTPError) as refusal:
        start_cluster(SMALL_CLUSTER).request("decode-0", "/shards/set_cost_factor", {"factor": 2})
    assert "[emulator]" in json.load(refusal.value)["error"]


def test_etcd_is_compacted_although_each_leader_writes_little(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(SMALL_CLUSTER + "[nodes.controller]\ncount = 1\n")
    command = ["etcdctl", "--endpoints", cluster.get_node("etcd-0")["admin_url"], "get", "key"]
    cluster.run("consumer", "create", "first")
    revision = json.loads(subprocess.check_output([*command, "--write-out", "json"]))["header"]["revision"]
    cluster.kill("controller-0")
    cluster.up()
    cluster.run("consumer", "create", "second")

    def is_compacted() -> bool:
        return "compacted" in subprocess.run([*command, f"--rev={revision}"], capture_output=True, text=True).stderr

    wait_until(is_compacted, "the first leader's writes are compacted", timeout_s=10)
