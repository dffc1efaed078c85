"""Known issues of streams, plugins and readers. Only the check that calls `pytest.fail` is expected to fail."""

import json
import shutil
import subprocess
from contextlib import suppress

import eagerpipe
import pytest
from conftest import TIMEOUT_S, ExitCode, parse_lines, wait_until
from numbered_packets import build_capture, make_names
from stream_results import SMALL_CLUSTER
from test_stage_faults import format_config, wait_for_log_line
from test_stream_requests import CONFIG, describe_stream, send_query


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@mark_known_issue("a new stream takes the newest pipeline version before its factory has returned")
def test_new_stream_flows_while_the_new_factory_runs(start_cluster, tmp_path):
    config = format_config(600, node_count=1)
    cluster = start_cluster(config)
    gate_path, config_path = tmp_path / "gate", tmp_path / "next.toml"
    config_path.write_text(config.replace('.so"\n', f'.so"\nsettings.gate_path = "{gate_path}"\n'))
    send_query(cluster, "before")
    cluster.run("pipeline", "apply", config_path)
    wait_for_log_line(cluster, "waits in its factory")
    version = cluster.request("poison-0", "/status")["map_version"]
    names = [node["name"] for node in cluster.get_nodes("ingress")]
    wait_until(lambda: min(cluster.request(name, "/status")["map_version"] for name in names) >= version, "it is known")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "new") as tap:
        tap.send_chunk(build_capture(["query"]), True)
    early_result = None
    with suppress(subprocess.TimeoutExpired):
        early_result = cluster.run("results", "--wait-streams", 1, timeout=5)
    gate_path.touch()
    assert cluster.read_results(1)
    if not early_result:
        pytest.fail("the stream has waited for the factory")


@mark_known_issue("restored ingress disks do not know the generations since their backup")
def test_generation_is_not_used_again_after_a_restore_of_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    cluster.down()
    subprocess.run(["cp", "-a", cluster.directory / "data", tmp_path / "backup"], check=True)
    cluster.up()
    send_query(cluster, "first", is_last=True)
    generation = describe_stream(cluster)["generation"]
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    (tmp_path / "backup").rename(cluster.directory / "data")
    cluster.up()
    send_query(cluster, "second", is_last=True)
    if describe_stream(cluster)["generation"] == generation:
        pytest.fail("two inputs have the same line keys")


@pytest.mark.parametrize(
    "keeps_quarantine",
    [False, pytest.param(True, marks=mark_known_issue("a quarantined generation outlives its successor's tombstone"))],
)
def test_expiry_after_a_quarantined_generation_is_no_loss(start_cluster, tmp_path, keeps_quarantine):
    cluster = start_cluster(format_config(600, node_count=1) + "[ingress]\ntombstone_lifetime_s = 2\n")
    (directory := tmp_path / "throw_finish").mkdir()  # The plugin fails on chunk 3 of a stream with this name.
    (directory / "1.pcap").write_bytes(build_capture(make_names("first", 200)))
    cluster.run("send", "--chunk-bytes", 1000, directory)
    (directory / "2.pcap").write_bytes(build_capture(make_names("second", 5)))
    cluster.run("send", directory)
    cluster.read_results(2)
    [quarantine] = parse_lines(cluster.run("quarantine", "list").stdout)
    if not keeps_quarantine:
        arguments = ("quarantine", "delete", "--stream", directory.name)
        wait_until(lambda: "deleted 1" in cluster.run(*arguments).stderr, "the quarantine is deleted")

    def is_successor_expired() -> bool:
        streams = json.loads(cluster.run("stream", "list", "--format", "json").stdout)
        return all(stream["generation"] == quarantine["generation"] for stream in streams)

    wait_until(is_successor_expired, "the second generation has expired")
    rerun = cluster.run("send", directory, check=False)
    if rerun.returncode == ExitCode.UNAVAILABLE and "has lost accepted data" in rerun.stderr:
        pytest.fail(rerun.stderr)
    assert rerun.returncode == 0, rerun.stderr


@pytest.mark.parametrize(
    "is_restarted", [True, pytest.param(False, marks=mark_known_issue("a client loads `ca_file` only once"))]
)
def test_waiting_tap_uses_a_renewed_authority(start_cluster, tmp_path, is_restarted):
    cluster = start_cluster(SMALL_CLUSTER.replace("[cluster]\n", "[cluster]\ntls = true\n"))
    authority_path, log_path = cluster.directory / "tls/ca.pem", tmp_path / "tap.log"
    valid_authority = authority_path.read_bytes()
    # The running nodes have loaded the valid certificate.
    command = ["openssl", "x509", "-in", "ca.pem", "-key", "ca.key", "-days", "-1"]
    authority_path.write_bytes(subprocess.check_output(command, cwd=authority_path.parent))
    with log_path.open("w") as log:
        tap = cluster.start("send", "-", stdin=subprocess.PIPE, stderr=log)
    wait_until(lambda: "certificate has expired" in log_path.read_text(), "the tap has loaded the expired authority")
    authority_path.write_bytes(valid_authority)
    if is_restarted:
        tap.kill()
        tap.communicate()
        tap = cluster.start("send", "-", stdin=subprocess.PIPE)
    try:
        tap.communicate(build_capture(["query"]), TIMEOUT_S if is_restarted else 8)
    except subprocess.TimeoutExpired:
        pytest.fail(log_path.read_text())
    assert tap.returncode == 0
