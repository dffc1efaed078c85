"""What an operator sees of taps: `tap list`, the metrics by tenant and their alerts. Also the taps' systemd units."""

import json
import re
import shlex
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from conftest import PROGRAM, SOURCE_DIRECTORY, Cluster, run_eagerpipe, wait_until
from numbered_packets import build_capture, build_records, make_names
from stream_results import SMALL_CLUSTER

UNIT_NAMES = ("eagerpipe-send@.service", "eagerpipe-export@.service")


def list_taps(cluster: Cluster) -> dict[str, dict[str, Any]]:
    return {tap["name"]: tap for tap in json.loads(cluster.run("tap", "list", "--format", "json").stdout)}


def sum_metric(cluster: Cluster, name: str) -> float:
    text = "".join(cluster.request(node["name"], "/metrics") for node in cluster.get_nodes("ingress"))
    return sum(map(float, re.findall(rf'^eagerpipe_tenant_{name}{{tenant="default"}} (\S+)', text, re.MULTILINE)))


def test_tap_list_shows_drops_a_full_spool_and_a_lost_tap(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    directory = tmp_path / "hq"
    directory.mkdir()
    # The damaged range counts as one dropped packet.
    (directory / "0.pcap").write_bytes(build_capture(["a"]) + b"\xff" * 40 + build_records(make_names("b", 9)))
    (directory / "1.pcap").write_bytes(build_capture(["c"]))
    options = ["--spool-bytes", "1MB", "--chunk-bytes", 20_000, "--flush-interval-ms", 20]
    sender = cluster.start("send", "--follow", *options, directory, stderr=subprocess.DEVNULL)
    tap = wait_until(lambda: (tap := list_taps(cluster).get("hq")) and tap["dropped_packet_count"] and tap, "it drops")
    assert (tap["tenant"], tap["state"], tap["spool_limit_bytes"]) == ("default", "connected", 1_000_000)
    assert f"eagerpipe {tap['version']}\n" == run_eagerpipe("--version").stdout
    assert tap["address"].startswith("127.") and tap["host"] and tap["last_packet_age_s"] is not None
    assert sum_metric(cluster, "dropped_packet_total") == tap["dropped_packet_count"]

    cluster.run("tenant", "set", "default", "--rate-mbit-s", 0.01)
    (directory / "2.pcap").write_bytes(build_capture(make_names("d", 40_000)))
    wait_until(lambda: sum_metric(cluster, "full_spool") == 1, "the spool is nearly full")
    wait_until(
        lambda: re.search(r"default +hq +busy .* \d+% .*tenant_quota", cluster.run("tap", "list").stdout), "busy"
    )

    sender.kill()
    wait_until(lambda: list_taps(cluster)["hq"]["state"] == "disconnected", "the tap is gone")
    assert sum_metric(cluster, "disconnected_tap") == 1
    assert cluster.run("tap", "list", "--tenant", "acme", "--format", "json").stdout == "[]\n"


def test_alerts_name_the_tenant_of_a_silent_or_dropping_tap(tmp_path: Path) -> None:
    subprocess.run([SOURCE_DIRECTORY / "scripts/unpack-package", "prometheus"], check=True)
    series = {
        'silent_tap{tenant="acme"}': "1x10",
        'silent_tap{tenant="bolt"}': "0 1 1 0x7",
        'disconnected_tap{tenant="bolt"}': "2x10",
        'full_spool{tenant="acme"}': "0x5 1x4",
        'dropped_packet_total{tenant="acme"}': "0x7 500x2",
        'dropped_packet_total{tenant="bolt"}': "9x10",
    }
    expected_alerts = {"TapSilent": "acme", "TapGone": "bolt", "SpoolFilling": "acme", "PacketsDropped": "acme"}
    test = {
        "interval": "1m",
        "input_series": [{"series": f"eagerpipe_tenant_{name}", "values": values} for name, values in series.items()],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname, tenant) (ALERTS{alertstate="firing"})',
                "eval_time": "10m",
                "exp_samples": [
                    {"labels": f'{{alertname="Eagerpipe{name}",tenant="{tenant}"}}', "value": 1}
                    for name, tenant in expected_alerts.items()
                ],
            }
        ],
    }
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [f"{SOURCE_DIRECTORY}/examples/prometheus_alerts.yml"], "tests": [test]}))
    subprocess.run([SOURCE_DIRECTORY / "build/prometheus/usr/bin/promtool", "test", "rules", path], check=True)


def read_unit(name: str) -> str:
    return (SOURCE_DIRECTORY / "packaging" / name).read_text().replace("/usr/bin/eagerpipe", str(PROGRAM))


def test_systemd_accepts_the_units(tmp_path: Path) -> None:
    for name in UNIT_NAMES:
        (tmp_path / name).write_text(read_unit(name))
        command = ["systemd-analyze", "verify", "--man=no", "--recursive-errors=no", tmp_path / name]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, result.stderr) == (0, "")


def test_commands_of_the_units_deliver_a_capture(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    (tmp_path / "captures").mkdir()
    (tmp_path / "captures/0.pcap").write_bytes(build_capture(["unit-query"]))
    options = {"send": f"--follow {tmp_path}/captures", "export": f"--to {tmp_path}/results"}
    for name, (verb, kind) in zip(UNIT_NAMES, (("send", "tap"), ("export", "consumer")), strict=True):
        client_file = cluster.issue_credential(kind, "acme")
        line = re.findall(r"^ExecStart=(.*)", read_unit(name), re.MULTILINE)[0]
        line = line.replace(f"/etc/eagerpipe/{verb}/%i.toml", str(client_file)).replace("%S", str(tmp_path))
        line = line.replace("%i", "hq").replace(f"${verb.upper()}_OPTIONS", options[verb])
        cluster.background_processes.append(subprocess.Popen(shlex.split(line)))

    def is_exported() -> bool:
        return any(b"unit-query" in path.read_bytes() for path in tmp_path.glob("results/**/*.jsonl*"))

    wait_until(is_exported, "the query is exported")
