"""Reassembly on the ingress hosts, and the congestion control setting."""

from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster, ExitCode, parse_lines, run_eagerpipe


def send_capture(cluster: Cluster, capture: Path) -> float:
    """Checks the results, and returns the fraction of the bytes that reached reassembly through ports."""
    cluster.run("send", capture)
    assert cluster.read_results(1) == parse_lines(run_eagerpipe("analyze", capture).stdout)
    nodes = [node for node in cluster.get_status()["nodes"] if node["role"] == "reassembly"]
    return sum(port["received_bytes"] for node in nodes for port in node["status"]["ports"]) / capture.stat().st_size


@pytest.mark.parametrize("config", ["", "cluster.tls = true\nnodes.port_rates_mbit_s = [1000, 1000]"])
def test_up_runs_reassembly_on_the_ingress_hosts(
    start_cluster: Callable[..., Cluster], capture: Path, config: str
) -> None:
    cluster = start_cluster(config)
    hosts = {node["name"]: node["host"] for node in cluster.get_status()["nodes"]}
    assert hosts["ingress-1"] == hosts["reassembly-1"] != hosts["ingress-2"]
    assert hosts["decode-1"] == ""
    assert hosts["ingress-1"] in cluster.run("status").stdout
    assert hosts["ingress-1"] in run_eagerpipe("config", "check", cluster.directory / "config/ingress-1.toml").stderr
    assert send_capture(cluster, capture) < 0.5


def test_separate_hosts_use_ports(start_cluster: Callable[..., Cluster], capture: Path) -> None:
    cluster = start_cluster('nodes.reassembly.shares_hosts_with = ""')
    assert not any(node["host"] for node in cluster.get_status()["nodes"])
    assert send_capture(cluster, capture) > 1


def test_unknown_host_role_is_refused(tmp_path: Path) -> None:
    config = tmp_path / "cluster.toml"
    config.write_text('nodes.reassembly.shares_hosts_with = "ingres"')
    result = run_eagerpipe("up", "--cluster", tmp_path / "cluster", "--config", config, check=False)
    assert (result.returncode, '"ingres"' in result.stderr) == (ExitCode.BAD_CONFIGURATION, True)


def test_unknown_congestion_control_is_refused(tmp_path: Path) -> None:
    setting = "network.congestion_control"
    result = run_eagerpipe("up", "--cluster", tmp_path / "refused", "--set", f"{setting}=renno", check=False)
    assert result.returncode == ExitCode.BAD_CONFIGURATION
    assert setting in result.stderr
    assert "the kernel does not have it" in result.stderr
