"""An administrative command that cannot do what it was asked fails, and changes nothing."""

import hmac
import json
import re
import tomllib
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from conftest import Cluster, ExitCode, run_eagerpipe, wait_until
from node_processes import start_node
from stream_results import SMALL_CLUSTER


@pytest.fixture
def new_cluster(tmp_path):
    """A cluster that has only the files of `cluster init`."""
    config_path = tmp_path / "init.toml"
    config_path.write_text(
        '[cluster]\ncontrollers = ["127.0.0.1:7400"]\ncontroller_admin_addresses = ["127.0.0.1:7300"]'
    )
    cluster = Cluster(tmp_path / "new")
    cluster.run("cluster", "init", "--config", config_path)
    return cluster


def issue_credential(cluster: Cluster, path) -> str:
    """Writes a consumer's client file, and returns its credential's identifier."""
    path.write_text(cluster.run("credential", "issue", "--kind", "consumer", "--tenant", "acme").stdout)
    return tomllib.loads(path.read_text())["credentials"]["consumer"].split(".")[3]


def read_files(directory) -> dict:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_only_an_identifier_of_this_cluster_is_revoked(start_cluster, new_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    client_path = tmp_path / "reader.toml"
    identifier = issue_credential(cluster, client_path)
    mistyped = ("1" if identifier[0] == "0" else "0") + identifier[1:]
    for wrong in (mistyped, identifier[:-1], identifier[:16], issue_credential(new_cluster, tmp_path / "other.toml")):
        result = cluster.run("credential", "revoke", wrong, check=False)
        assert result.returncode == ExitCode.BAD_INPUT and "has issued no credential" in result.stderr
    run_eagerpipe("consumer", "list", "--cluster", client_path)
    cluster.run("credential", "revoke", identifier)
    wait_until(
        lambda: run_eagerpipe("results", "--cluster", client_path, check=False).returncode == ExitCode.ACCESS_DENIED,
        "the credential is refused",
    )


def test_cluster_of_an_earlier_release_revokes_identifiers_without_check_digits(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.down()
    cluster_path = cluster.directory / "cluster.toml"
    cluster_path.write_text(cluster_path.read_text().replace("checked_credential_ids = true\n", ""))
    cluster.up()
    client_path = tmp_path / "reader.toml"
    identifier = issue_credential(cluster, client_path)
    assert cluster.run("credential", "revoke", identifier[:-1], check=False).returncode == ExitCode.BAD_INPUT

    claims = "ep1.consumer.acme.0123456789abcdef."
    signature = hmac.digest(tomllib.loads(cluster_path.read_text())["secret"].encode(), claims.encode(), "sha256")
    client_path.write_text(re.sub(r"ep1[\w.]+", claims + signature.hex(), client_path.read_text()))
    run_eagerpipe("consumer", "list", "--cluster", client_path)
    assert "has no check digits" in cluster.run("credential", "revoke", "0123456789abcdef").stderr
    wait_until(
        lambda: run_eagerpipe("results", "--cluster", client_path, check=False).returncode == ExitCode.ACCESS_DENIED,
        "the credential is refused",
    )


def test_certify_replaces_a_key_only_on_request(new_cluster):
    arguments = ("cluster", "certify", "sink-0", "127.0.0.1")
    new_cluster.run(*arguments)
    files = read_files(new_cluster.directory)
    result = new_cluster.run(*arguments, check=False)
    assert result.returncode == 1 and "sink-0.key exists" in result.stderr
    assert read_files(new_cluster.directory) == files
    new_cluster.run(*arguments, "--replace")
    changed_paths = {path for path, content in read_files(new_cluster.directory).items() if content != files[path]}
    assert {path.name for path in changed_paths} == {"sink-0.key", "sink-0.pem"}


def test_new_cluster_overwrites_no_credential_or_authority(new_cluster, tmp_path):
    (new_cluster.directory / "cluster.toml").unlink()
    files = read_files(new_cluster.directory)
    for arguments in (("cluster", "init", "--config", tmp_path / "init.toml"), ("up", "--detach")):
        result = new_cluster.run(*arguments, check=False)
        assert result.returncode == 1 and "client.toml" in result.stderr
        assert read_files(new_cluster.directory) == files


def test_quarantine_delete_of_an_unknown_stream_fails(start_cluster):
    result = start_cluster(SMALL_CLUSTER).run("quarantine", "delete", "--stream", "mistyped", check=False)
    assert result.returncode == ExitCode.BAD_INPUT and "has no quarantined chunk" in result.stderr


@pytest.mark.parametrize(("version", "is_refused"), [("3.4.9", True), ("3.4.16", True), ("3.10.0", False)])
def test_controller_refuses_an_etcd_that_cannot_return_a_large_map(start_cluster, version, is_refused):
    class StatusHandler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"version": version}).encode())

    cluster = start_cluster(SMALL_CLUSTER)
    with ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        cluster.kill("controller-0")
        start_node(cluster, "controller-0", f'etcd.urls=["http://127.0.0.1:{server.server_port}"]')

        def fetch_answer():
            with suppress(OSError):
                return cluster.request("controller-0", "/etcd")

        problem = wait_until(fetch_answer, "the controller answers")["problem"]
        server.shutdown()
    assert ("upgrade it to 3.4.17" in problem) == is_refused, problem
