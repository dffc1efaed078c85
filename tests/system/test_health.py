"""`status`, `top`, `config check` and the metrics report what does not work."""

import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from conftest import ExitCode, is_node_running, run_eagerpipe, wait_until
from stream_results import SMALL_CLUSTER, generate_capture

EMULATED_CLUSTER = SMALL_CLUSTER.replace("[nodes]\n", "[nodes]\nport_rates_mbit_s = [1000, 1000, 1000, 1000]\n")
# The streams of start_streams keep both nodes 72% busy.
TWO_SLOW_STAGE_NODES = """
[nodes.slow]
count = 2
[[pipeline.stages]]
role = "slow"
type = "synthetic"
settings = { ns_per_byte = 160, uses_cpu = false, result_bytes = 256 }
"""


def read_metric(cluster, node_name, series):
    lines = cluster.request(node_name, "/metrics").splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"eagerpipe_{series} "))


def sum_ingress_metric(cluster, series):
    return sum(read_metric(cluster, node["name"], series) for node in cluster.get_nodes("ingress"))


def wait_for_problem(cluster, text):
    wait_until(lambda: any(text in problem for problem in cluster.get_status()["problems"]), f"status says {text!r}")


def run_openssl(options, *arguments):
    subprocess.run(["openssl", *options.split(), *arguments], check=True)


def start_streams(cluster, tmp_path):
    capture = generate_capture(tmp_path / "long.pcap", 60_000_000)
    paths = [tmp_path / f"stream-{index}" for index in range(12)]
    for path in paths:
        path.symlink_to(capture)
    cluster.start("send", "--rate-mbit-s", 6, "--chunk-bytes", 20_000, *paths)


def test_drained_node_without_a_spare_is_a_problem(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    assert any("role decode has no spare node" in warning for warning in cluster.get_status()["warnings"])
    cluster.run("node", "drain", "sink-0")
    wait_for_problem(cluster, "role sink would not continue")
    assert cluster.run("status", check=False).returncode == ExitCode.DEGRADED
    cluster.run("node", "drain", "sink-0", "--cancel")
    cluster.wait_until_healthy()


def test_stage_without_headroom_for_a_failure_is_a_warning(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER + TWO_SLOW_STAGE_NODES)

    def has_warning():
        return any("no headroom for a failure" in warning for warning in cluster.get_status()["warnings"])

    assert not has_warning()
    start_streams(cluster, tmp_path)
    wait_until(has_warning, "status warns of the missing headroom")


def test_full_disk_that_no_node_can_replace_is_a_problem(start_cluster, capture):
    cluster = start_cluster(EMULATED_CLUSTER.replace("count = 3", "count = 2"))
    cluster.request("ingress-0", "/faults/disk", {"is_full": True})
    tap = cluster.start("send", capture)
    wait_for_problem(cluster, "the disk of node ingress-0 fails")
    assert read_metric(cluster, "ingress-0", "log_has_disk_error") == 1
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster.request("ingress-0", "/readyz")
    cluster.request("ingress-0", "/faults/disk", {})
    assert tap.wait(60) == 0
    cluster.wait_until_healthy()


def test_stage_node_that_cannot_save_its_map_is_a_problem(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    directory = Path(cluster.get_node("decode-0")["data_directory"])
    directory.rename(directory.with_suffix(".moved"))
    directory.write_text("")
    cluster.run("consumer", "create", "changes-the-map")
    wait_for_problem(cluster, "the disk of node decode-0 fails: cannot save the cluster map")
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster.request("decode-0", "/readyz")


def test_etcd_alarm_is_a_problem(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    assert read_metric(cluster, "controller-0", "etcd_is_healthy") == 1
    url = cluster.get_node("etcd-0")["admin_url"] + "/v3/maintenance/alarm"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(url, b'{"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"}', timeout=10).close()
    wait_for_problem(cluster, "NOSPACE")
    wait_until(lambda: read_metric(cluster, "controller-0", "etcd_is_healthy") == 0, "the metric shows the alarm")


def test_dead_port_is_a_problem(start_cluster, tmp_path):
    cluster = start_cluster(EMULATED_CLUSTER)
    start_streams(cluster, tmp_path)
    cluster.request("reassembly-0", "/faults/port", {"port_index": 2, "drop_receive": True})
    wait_for_problem(cluster, "port 2 of node reassembly-0 is down")
    assert [read_metric(cluster, "reassembly-0", f'port_is_up{{port="{port}"}}') for port in range(4)] == [1, 1, 0, 1]
    cluster.request("reassembly-0", "/faults/port", {"drop_receive": False})
    cluster.wait_until_healthy()


def test_dead_port_of_an_idle_node_is_attributed_to_that_node_only(start_cluster):
    cluster = start_cluster(EMULATED_CLUSTER)
    cluster.request("decode-0", "/faults/port", {"port_index": 1, "drop_transmit": True})
    wait_for_problem(cluster, "port 1 of node decode-0 is down")
    assert len(cluster.get_status()["problems"]) == 1


def test_killed_tap_is_reported_until_its_stream_is_closed(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = cluster.start("send", "--rate-mbit-s", 0.1, "--chunk-bytes", 2000, capture)
    wait_until(lambda: sum_ingress_metric(cluster, "ingress_chunk_total"), "a chunk has arrived")
    assert sum_ingress_metric(cluster, "ingress_disconnected_stream") == 0
    tap.kill()
    wait_until(lambda: sum_ingress_metric(cluster, "ingress_disconnected_stream") == 1, "the metric shows the stream")
    assert "1 open streams have no tap" in cluster.run("status").stdout
    assert "no tap is connected" in cluster.run("stream", "list").stdout
    cluster.run("stream", "close", capture.name)
    wait_until(lambda: sum_ingress_metric(cluster, "ingress_disconnected_stream") == 0, "the stream is closed")


def test_dropped_packet_is_counted(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    directory = tmp_path / "rotated"
    directory.mkdir()
    (directory / "0.pcap").write_bytes(capture.read_bytes()[:-1])
    os.utime(directory / "0.pcap", (time.time() - 7200,) * 2)  # No writer will complete it.
    generate_capture(directory / "1.pcap", 100_000, seed=7)
    cluster.run("send", directory, check=False)
    assert sum_ingress_metric(cluster, "ingress_dropped_packet_total") == 1


def test_top_and_histograms_show_a_slow_disk(start_cluster, tmp_path):
    cluster = start_cluster(EMULATED_CLUSTER)
    for node in cluster.get_nodes("sink"):
        cluster.request(node["name"], "/faults/disk", {"delay_ms": 150})
    start_streams(cluster, tmp_path)

    def shows_sink_commit():
        print(output := cluster.run("top", "--count", 1).stdout)
        rows = [line.split()[:2] for line in output.splitlines()]
        return ["HOP", "QUEUE"] in rows and rows[rows.index(["HOP", "QUEUE"]) + 1] in (
            ["sink", "backup"],
            ["sink", "log_write"],
        )

    wait_until(shows_sink_commit, "the longest wait is the sink's commit")
    labels = '{queue="backup",role="sink"}'
    # Chunks are sampled, so a single node may have no wait.
    lines = "".join(cluster.request(node["name"], "/metrics") for node in cluster.get_nodes("sink")).splitlines()
    sum_s, count = (
        sum(
            float(line.split()[-1])
            for line in lines
            if line.startswith(f"eagerpipe_chunk_wait_seconds_{part}{labels} ")
        )
        for part in ("sum", "count")
    )
    assert sum_s / count > 0.1


def test_sighup_drains_the_node(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.send_signal("ingress-1", signal.SIGHUP)
    wait_until(lambda: not is_node_running(cluster.get_node("ingress-1")), "ingress-1 has exited")
    assert "draining" in (cluster.directory / "logs/ingress-1.log").read_text()


def test_config_check_refuses_unusable_certificates_and_repeated_addresses(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER.replace("[cluster]\n", "[cluster]\ntls = true\n"))
    assert read_metric(cluster, "decode-0", "certificate_remaining_seconds") > 3000 * 86400
    path = cluster.directory / "config/decode-0.toml"
    config = tomllib.loads(path.read_text())
    authority, certificate, key = (path.parent / config["tls"][f"{name}_file"] for name in ("ca", "certificate", "key"))

    def sign_certificate(day_count, signer):
        names = "subjectAltName=IP:127.0.0.1,IP:" + config["admin"]["bind"].split(":")[0]
        request = tmp_path / "node.csr"
        run_openssl("req -new -subj /CN=node -addext", names, "-key", key, "-out", request)
        run_openssl(f"x509 -req -copy_extensions copy -days {day_count} -in", request, *signer, "-out", certificate)

    def get_refusal():
        result = run_eagerpipe("config", "check", path, check=False)
        assert result.returncode == ExitCode.BAD_CONFIGURATION
        return result.stderr

    # `up` keeps no key of its authority, so the cluster gets a second one.
    signer, signer_key = tmp_path / "signer.pem", tmp_path / "signer.key"
    run_openssl("req -x509 -newkey rsa:2048 -nodes -days 100 -subj /CN=signer -out", signer, "-keyout", signer_key)
    authority.write_text(authority.read_text() + signer.read_text())
    cluster_signer = ["-CA", signer, "-CAkey", signer_key]
    sign_certificate(2, cluster_signer)
    cluster.down()
    cluster.up()
    wait_for_problem(cluster, "the certificate of node decode-0 expires")

    first_address, second_address = config["network"]["bind"][:2]
    path.write_text(path.read_text().replace(second_address, first_address))
    assert "is used twice" in get_refusal()
    sign_certificate(-1, cluster_signer)
    assert "expired" in get_refusal()
    sign_certificate(2, ["-key", key])
    assert "does not verify" in get_refusal()
    shutil.copy(signer_key, key)
    assert "tls.key_file" in get_refusal()
