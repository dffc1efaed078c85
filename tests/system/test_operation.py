"""Configuration, credentials, TLS and the operator's commands."""

import json
import os
import re
import signal
import socket
import subprocess
import urllib.error

import pytest
from conftest import (
    PROGRAM,
    SOURCE_DIRECTORY,
    TIMEOUT_S,
    Cluster,
    ExitCode,
    is_node_running,
    run_eagerpipe,
    wait_until,
)

SMALL = ("--nodes-per-role", 1)


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ("nodes.count = 0", "nodes.count = 0 is invalid"),
        ("nodes.sink.count = 1", "nodes.sink.count = 1 is invalid"),
        ("nodes.decoder.count = 2", "nodes.decoder.count=2"),
        ("nodes.port_rates_mbit_s = [10, -1]", "nodes.port_rates_mbit_s = [ 10, -1 ]"),
        ('transport.transfer_mode = "lazy"', 'transport.transfer_mode = "lazy" is invalid; expected one of eager'),
        ("admission.enabled = 1", "admission.enabled = 1 is invalid; expected true or false"),
        ("nodes.sink.sink.retention = 5", "unknown key in sink.retention=5"),
        ("\n[nodes", "up.toml:2"),
    ],
)
def test_wrong_configuration_names_key_and_value(tmp_path, config, expected):
    (tmp_path / "up.toml").write_text(config)
    result = Cluster(tmp_path / "cluster").run("up", "--config", tmp_path / "up.toml", "--detach", check=False)
    assert result.returncode == ExitCode.BAD_CONFIGURATION
    assert expected in result.stderr
    assert not (tmp_path / "cluster/cluster.json").exists()


def test_listening_beyond_loopback_needs_tls_or_the_waiver(tmp_path):
    (tmp_path / "init.toml").write_text(
        '[cluster]\ncontrollers = ["192.0.2.1:7400"]\ncontroller_admin_addresses = ["192.0.2.1:7300"]'
    )
    run_eagerpipe("cluster", "init", "--cluster", tmp_path, "--config", tmp_path / "init.toml")
    run_eagerpipe("cluster", "certify", "--cluster", tmp_path, "sink-0", "192.0.2.2")
    node = """
        node = { name = "sink-0", role = "sink", cluster_file = "cluster.toml", data_directory = "data" }
        admin.bind = "127.0.0.1:7300"
        network.bind = ["192.0.2.2:7400"]
    """
    tls = 'tls = { ca_file = "tls/ca.pem", certificate_file = "tls/sink-0.pem", key_file = "tls/sink-0.key" }'

    def check(addition):
        (tmp_path / "node.toml").write_text(node + addition)
        return run_eagerpipe("config", "check", tmp_path / "node.toml", check=False)

    assert "network.allow_plaintext = true" in check("").stderr
    assert check("admin.allow_plaintext = true").returncode == ExitCode.BAD_CONFIGURATION
    assert check("network.allow_plaintext = true").returncode == 0
    refusal = check(tls)
    assert refusal.returncode == ExitCode.BAD_CONFIGURATION and "does not name 127.0.0.1" in refusal.stderr
    run_eagerpipe("cluster", "certify", "--cluster", tmp_path, "--replace", "sink-0", "127.0.0.1")
    assert "log.limit_bytes = 1073741824" in check(tls).stdout

    node = node.replace('role = "sink"', 'role = "ingress"')
    settings = check(tls).stdout
    assert f"node.transfer_buffer_limit_bytes = {512 << 20}" in settings
    assert f"log.preallocation_limit_bytes = {1 << 30}" in settings
    assert f"log.preallocation_limit_bytes = {8 << 30}" in check(f"{tls}\nlog.limit_bytes = {4 << 30}").stdout


def test_failed_start_leaves_nothing_running(start_cluster):
    cluster = start_cluster("", *SMALL)
    cluster.down()
    (cluster.directory / "config/decode-0.toml").write_text("node.name = 5")
    result = cluster.run("up", "--detach", check=False)
    assert "decode-0 has exited" in result.stderr and "node.name = 5" in result.stderr
    assert not any(is_node_running(node) for node in cluster.get_nodes())
    cluster.allow_exit_of_each_node()


def test_foreground_cluster_stops_on_sigint(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        process = cluster.start("up", *SMALL, stderr=subprocess.PIPE, text=True)
        assert "is ready" in process.stderr.readline()
        cluster.allow_exit_of_each_node()
        process.send_signal(signal.SIGINT)
        assert process.wait(timeout=60) == 0
        assert not any(is_node_running(node) for node in cluster.get_nodes())
    finally:
        cluster.close()


def test_credentials_over_tls(start_cluster, capture, tmp_path):
    cluster = start_cluster("cluster.tls = true", *SMALL)
    cluster.run("status")

    def run_as(path, *arguments):
        return run_eagerpipe(*arguments, "--cluster", path, check=False)

    tap, reader, stranger = (
        cluster.issue_credential("tap", "acme"),
        cluster.issue_credential("consumer", "acme"),
        cluster.issue_credential("consumer", "other"),
    )
    assert run_as(tap, "send", capture).returncode == 0
    assert '"tenant":"acme"' in run_as(reader, "results", "--wait-streams", 1).stdout
    assert run_as(stranger, "results").stdout == ""
    assert run_as(stranger, "results", "--tenant", "acme").stdout == ""
    assert run_as(stranger, "consumer", "create", "spy", "--tenant", "acme").returncode == ExitCode.ACCESS_DENIED
    assert run_as(stranger, "node", "drain", "sink-0").returncode == ExitCode.ACCESS_DENIED
    assert run_as(tap, "results").returncode == ExitCode.ACCESS_DENIED
    assert run_as(reader, "status").returncode == ExitCode.ACCESS_DENIED

    forged = tmp_path / "forged.toml"
    forged.write_text(tap.read_text().replace(".acme.", ".other."))
    assert run_as(forged, "send", capture).returncode == ExitCode.ACCESS_DENIED

    follower = subprocess.Popen([PROGRAM, "results", "--follow", "--cluster", reader], stdout=subprocess.PIPE)
    cluster.background_processes.append(follower)
    assert follower.stdout.readline()
    cluster.run("credential", "revoke", reader.read_text().split()[2])
    follower.communicate(timeout=60)
    assert follower.returncode == ExitCode.ACCESS_DENIED


def test_admin_api_guards_and_metrics(start_cluster, capture):
    cluster = start_cluster("", *SMALL)
    for path, body, credential, status in [
        ("/status", None, "", 403),
        ("/map", None, cluster.get_client_config()["credentials"]["tap"], 403),
        ("/faults/reset_connections", {}, None, 404),
        ("/shards/close_stream", {"tenant": 5}, None, 400),
    ]:
        with pytest.raises(urllib.error.HTTPError) as error:
            cluster.request("ingress-0", path, body, credential)
        assert error.value.code == status
    assert cluster.request("ingress-0", "/healthz", credential="") == {"is_alive": True}
    assert cluster.request("ingress-0", "/readyz", credential="") == {"is_ready": True}

    cluster.run("consumer", "create", "reader")
    # A tenant's metrics exist while it has an open stream.
    tap = cluster.start("send", "-", stdin=subprocess.PIPE)
    tap.stdin.write(capture.read_bytes())
    tap.stdin.flush()
    alert_rules = (SOURCE_DIRECTORY / "examples/prometheus_alerts.yml").read_text()

    def has_all_metrics():
        nodes = [node["name"] for node in cluster.get_nodes() if node["role"] != "etcd"]
        metrics = "".join(cluster.request(name, "/metrics", credential="") for name in nodes)
        return set(re.findall(r"eagerpipe_\w+", alert_rules)) <= set(re.findall(r"eagerpipe_\w+", metrics))

    wait_until(has_all_metrics, "every metric of the alert rules is served")
    tap.stdin.close()
    assert tap.wait(timeout=60) == 0


def test_stream_commands_and_pipeline_apply(start_cluster, capture, tmp_path):
    cluster = start_cluster("", *SMALL)
    name = "red\x1b[31m"
    tap = cluster.start("send", "--stream", name, "--chunk-bytes", 100_000, "-", stdin=subprocess.PIPE)
    tap.stdin.write(capture.read_bytes())
    tap.stdin.flush()

    def count_results():
        return sum(
            stream["result_count"] for stream in json.loads(cluster.run("stream", "list", "--format=json").stdout)
        )

    wait_until(count_results, "the stream has results")
    assert json.loads(cluster.run("stream", "describe", name).stdout)["route"][0] == "reassembly-0"
    for output in (cluster.run("stream", "list").stdout, cluster.run("top", "--count", 1).stdout):
        assert "red\\x1b[31m" in output
    tap.kill()
    cluster.run("stream", "close", name)
    assert cluster.read_results(1)[-1]["chunk"]["is_last"]
    assert cluster.run("stream", "close", "missing", check=False).returncode == ExitCode.BAD_INPUT

    pipeline = tmp_path / "pipeline.toml"
    stages = [f'[[pipeline.stages]]\ntype = "{stage}"\n' for stage in cluster.get_status()["roles"][1:-1]]
    pipeline.write_text("".join(stages[1:]))
    assert "only settings can change" in cluster.run("pipeline", "apply", pipeline, check=False).stderr
    pipeline.write_text("".join([stages[0], "settings.tcp_timeout_s = 100\n", *stages[1:]]))
    cluster.run("pipeline", "apply", pipeline)
    wait_until(
        lambda: all(cluster.request(f"ingress-{i}", "/summary")["pipeline_version"] == 2 for i in (0, 1)), "applied"
    )
    cluster.run("send", capture)
    assert cluster.read_results(1, "--stream", capture.name)[-1]["chunk"]["pipeline_version"] == 2


def test_output_to_full_disk_fails_the_command(tmp_path):
    config = '[cluster]\ncontrollers = ["127.0.0.1:7400"]\ncontroller_admin_addresses = ["127.0.0.1:7300"]\n'
    (tmp_path / "init.toml").write_text(config)
    run_eagerpipe("cluster", "init", "--cluster", tmp_path, "--config", tmp_path / "init.toml")
    arguments = ("credential", "issue", "--cluster", tmp_path, "--kind", "admin")
    with open("/dev/full", "w") as full_disk:
        result = run_eagerpipe(*arguments, check=False, capture_output=False, stdout=full_disk, stderr=subprocess.PIPE)
    assert (result.returncode, "No space left on device" in result.stderr) == (1, True)


def test_connection_closed_by_node_fails_the_command_with_a_message(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        config = f'[cluster]\ncontrollers = ["{address}"]\ncontroller_admin_addresses = ["{address}"]\n'
        (tmp_path / "init.toml").write_text(config)
        run_eagerpipe("cluster", "init", "--cluster", tmp_path, "--config", tmp_path / "init.toml")
        server.settimeout(TIMEOUT_S)
        command = subprocess.Popen(
            [PROGRAM, "consumer", "list", "--cluster", tmp_path], stderr=subprocess.PIPE, text=True
        )
        with server.accept()[0] as connection:
            connection.recv(1)
            # The command sees the end of the stream only after the reset, so the write of its TLS alert fails.
            command.send_signal(signal.SIGSTOP)
            os.waitpid(command.pid, os.WUNTRACED)
            connection.shutdown(socket.SHUT_WR)
        command.send_signal(signal.SIGCONT)
        assert "no controller is reachable" in command.communicate(timeout=TIMEOUT_S)[1], command.returncode
    assert command.returncode == ExitCode.UNREACHABLE
