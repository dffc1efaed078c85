"""Runs eagerpipe-bench on real clusters: each fault scenario, and each feature of the runner."""

import json
import random
import secrets
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD_DIRECTORY, SOURCE_DIRECTORY, is_process_running, parse_lines, run_eagerpipe, wait_until

BENCH = BUILD_DIRECTORY / "eagerpipe-bench"
FAULT_DIRECTORY = SOURCE_DIRECTORY / "bench/scenarios/faults"


def run_bench(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BENCH, *map(str, arguments)], capture_output=True, text=True, timeout=300)


@contextmanager
def start_bench(*arguments: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([BENCH, *map(str, arguments)], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_scenario(scenario: Path, directory: Path, *arguments: object) -> dict[str, Any]:
    """Requires every criterion to hold. A loaded machine may delay the load generator, which is no failure here."""
    path = directory / "report.json"
    result = run_bench("run", scenario, "--report", path, "--logs", directory / "logs", *arguments)
    output = result.stdout + result.stderr
    assert path.stat().st_size > 0, output
    report: dict[str, Any] = json.loads(path.read_text())
    failed_metrics = {criterion["metric"] for criterion in report["criteria"] if not criterion["passed"]}
    assert not report["failure_reasons"], output
    assert all("scheduling delay" in reason for reason in report["invalid_reasons"]), output
    assert result.returncode == (2 if report["invalid_reasons"] else 0)
    assert not failed_metrics, output
    return report


def write_scenario(directory: Path, **changes: Any) -> Path:
    """A short scenario without faults that requires the promises."""
    scenario = json.loads((FAULT_DIRECTORY / "pause_sink_reader.json").read_text()) | {"duration_s": 3, "faults": []}
    path = directory / "scenario.json"
    path.write_text(json.dumps(scenario | changes))
    return path


def list_descendants(pid: int) -> list[int]:
    children = [
        int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()
    ]
    return children + [descendant for child in children for descendant in list_descendants(child)]


# Their criteria of throughput need CPU time, so at most four run at once.
FAULT_SCENARIOS = [
    pytest.param(path, id=path.stem, marks=pytest.mark.xdist_group(f"scenarios{index % 4}"))
    for index, path in enumerate(sorted(FAULT_DIRECTORY.glob("*.json")))
]


@pytest.mark.parametrize("scenario", FAULT_SCENARIOS)
def test_promises_hold_under_fault(scenario: Path, tmp_path: Path) -> None:
    report = run_scenario(scenario, tmp_path)
    assert report["faults"]
    assert all(fault["applied_s"] is not None for fault in report["faults"])


def test_every_load_shape_through_the_real_stages(tmp_path: Path) -> None:
    chunks = {"max_chunk_bytes": 50000, "flush_interval_ms": 200}
    classes = [
        {"name": "bursty", "tenant": "other", "burstiness": {"mean_on_s": 0.2, "mean_off_s": 0.4}},
        {"name": "brief", "mean_lifetime_s": 0.7, "rate_distribution": {"type": "zipf", "exponent": 1}},
        {"name": "distant", "tap_delay_ms": [20, 30], "flush_phase": "aligned"},
        {"name": "rising", "promotion": {"rates_mbit_s": [4], "hold_s": [0.3, 0.6]}},
        {"name": "surge", "active_interval_s": [1, 2]},
    ]
    scenario = write_scenario(
        tmp_path,
        stages={"mode": "real"},
        taps={"host_count": 2, "site_count": 3},
        stream_classes=[{"count": 20, "total_mbit_s": 4} | chunks | entry for entry in classes],
    )
    report = run_scenario(scenario, tmp_path, "--history", tmp_path / "history", "--trace")
    groups = report["metrics"]["groups"]
    assert groups["distant"]["p50_latency_ms"] >= 20
    assert groups["promoted"]["lost_chunk_count"] == 0
    assert 0 < report["metrics"]["no_compute_fraction"] < 1
    assert report["traffic"]["packets_per_gbit"] > 0

    run_bench("check", tmp_path / "history", "--report", tmp_path / "again.json")
    assert json.loads((tmp_path / "again.json").read_text()) == report
    assert run_bench("plot", tmp_path / "report.json", tmp_path / "plots").returncode == 0
    assert {"latency", "ports", "buffers", "timeline"} <= {path.stem for path in (tmp_path / "plots").iterdir()}


def test_replayed_capture_gives_the_flows_of_analyze(tmp_path: Path) -> None:
    capture = tmp_path / "captures" / "a.pcap"
    capture.parent.mkdir()
    run_eagerpipe("generate", "--bytes", "2MB", "--rate-mbit-s", 3, capture)
    distribution = {"type": "captures", "directory": "captures", "streams_per_file": 2}
    stream_class = {"name": "files", "rate_distribution": distribution, "max_chunk_bytes": 65536}
    scenario = write_scenario(tmp_path, stages={"mode": "real"}, stream_classes=[stream_class])
    run_scenario(scenario, tmp_path, "--results", tmp_path / "results")

    def list_flows(text: str, stream_name: str) -> list[Any]:
        lines = [line for line in parse_lines(text) if line["stream_name"] == stream_name]
        return [(line["flow"], line["flow_payload"]) for line in lines if line["event_type"] == "flow"]

    expected = list_flows(run_eagerpipe("analyze", capture).stdout, "a.pcap")
    assert expected
    assert list_flows((tmp_path / "results").read_text(), "a.pcap#1") == expected


def choose_host_addresses(count: int) -> list[str]:
    network = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
    return [f"{network}.{index + 1}:11000" for index in range(count)]


@pytest.mark.parametrize("is_lost", [True, False])
def test_lose_machine_is_valid_only_if_the_host_stops_answering(is_lost: bool, tmp_path: Path) -> None:
    fault = {"at_s": 1, "action": "lose_machine", "target": {"roles": ["ingress"], "select": "first"}}
    scenario = write_scenario(tmp_path, environment="virtual_machines", duration_s=4, faults=[fault])
    nodes = json.loads(scenario.read_text())["nodes"]
    coordinator_count = nodes.pop("coordinator", {"count": 3})["count"]
    addresses = choose_host_addresses(coordinator_count + sum(role["count"] for role in nodes.values()))
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    arguments = [scenario, "--secret-file", tmp_path / "secret"]
    report_path = tmp_path / "report.json"
    with ExitStack() as stack:
        hosts = [stack.enter_context(start_bench("host", *arguments, "--listen", address)) for address in addresses]
        arguments += ["--node-host", ",".join(addresses), "--report", report_path]
        runner = stack.enter_context(start_bench("run", *arguments, stderr=subprocess.PIPE))
        assert runner.stderr is not None
        assert any("lose_machine ingress-0" in line for line in runner.stderr)
        if is_lost:
            hosts[coordinator_count].terminate()
        runner.communicate()
    report = json.loads(report_path.read_text())
    assert all(criterion["passed"] for criterion in report["criteria"])
    assert any("still answers" in reason for reason in report["invalid_reasons"]) != is_lost


def test_nodes_taps_and_consumers_on_remote_hosts(tmp_path: Path) -> None:
    fault = json.loads((FAULT_DIRECTORY / "kill_node_empty.json").read_text())["faults"]
    scenario = write_scenario(tmp_path, environment="virtual_machines", duration_s=4, faults=fault)
    secret, wrong_secret = tmp_path / "secret", tmp_path / "wrong"
    for path in (secret, wrong_secret):
        path.write_text(secrets.token_hex(32) + "\n")
    addresses = choose_host_addresses(5)
    hosts = [start_bench("host", scenario, "--secret-file", secret, "--listen", address) for address in addresses]
    arguments = ["--node-host", ",".join(addresses[:2]), "--tap-host", addresses[2]]
    arguments += ["--consumer-host", ",".join(addresses[3:]), "--secret-file"]
    with hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]:
        for wrong_arguments, cause in (([wrong_secret], "credential"), ([secret, "--set", "a.b=1"], "--set")):
            result = run_bench("run", scenario, *arguments, *wrong_arguments)
            assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
        report = run_scenario(scenario, tmp_path, *arguments, secret)
    assert report["remote_host_count"] == 5
    assert [machine["tcp_mbit_s"] > 0 for machine in report["machines"]] == [True, True]


def test_shared_hosts_with_tls_on_remote_hosts(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, environment="virtual_machines")
    topology = tmp_path / "topology.json"
    topology.write_text(json.dumps({"reassembly": {"count": 4, "shares_hosts_with": "ingress"}}))
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    arguments = ["--secret-file", tmp_path / "secret", "--topology", topology]
    arguments += ["--set", "network.congestion_control=reno"]
    addresses = choose_host_addresses(6)
    with ExitStack() as stack:
        for address in addresses:
            log_directory = tmp_path / "hosts" / address
            stack.enter_context(start_bench("host", scenario, *arguments, "--listen", address, "--logs", log_directory))
        arguments += ["--node-host", ",".join(addresses[:3]), "--tap-host", ",".join(addresses[3:5])]
        arguments += ["--consumer-host", addresses[5], "--waits", tmp_path / "waits.jsonl"]
        report = run_scenario(scenario, tmp_path, *arguments, "--tls")
    assert report["tls"]
    chunks = [json.loads(line) for line in (tmp_path / "waits.jsonl").read_text().splitlines()]
    assert {(chunk["waits_us"][0][1], chunk["waits_us"][-1][1]) for chunk in chunks} == {("tap", "delivery")}
    machines = {path.stem: path.parent for path in tmp_path.glob("hosts/*/*.log")}
    assert [machines[f"reassembly-{index}"] == machines[f"ingress-{index}"] for index in range(4)] == [True] * 4
    assert machines["ingress-0"] != machines["ingress-1"]
    assert report["healthy_sites"]["total_count"] == 4
    assert None not in report["healthy_sites"]["steal_cores"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_nothing(signal_number: int, tmp_path: Path) -> None:
    fault = {"at_s": 0.5, "action": "crash_node", "target": {"roles": ["decode"]}}
    with start_bench("run", write_scenario(tmp_path, duration_s=60, faults=[fault]), stderr=subprocess.PIPE) as runner:
        assert runner.stderr is not None
        assert any("crash_node" in line for line in runner.stderr)
        pids = list_descendants(runner.pid)
        words = [word for pid in pids for word in Path(f"/proc/{pid}/cmdline").read_text().split("\0")]
        directory = Path(*Path(next(word for word in words if word.startswith("/dev/shm/"))).parts[:4])
        runner.send_signal(signal_number)
        runner.wait()
    timeout_s = 0 if signal_number == signal.SIGINT else 60
    wait_until(lambda: not any(map(is_process_running, pids)) and not directory.exists(), "all is gone", timeout_s)


def test_exit_status_tells_a_missed_criterion_from_a_wrong_file(tmp_path: Path) -> None:
    result = run_bench("run", write_scenario(tmp_path, warmup=1))
    assert (result.returncode, "warmup is an unknown key" in result.stderr) == (2, True)
    result = run_bench("run", write_scenario(tmp_path), "--set", "no.such_setting=1")
    assert (result.returncode, "no.such_setting" in result.stderr) == (2, True)
    criteria = [{"metric": "p50_latency_ms", "max": 0}]
    result = run_bench("run", write_scenario(tmp_path, duration_s=1.5, pass_criteria=criteria))
    assert "FAILED" in result.stdout
    assert result.returncode == (2 if "scheduling delay is" in result.stdout else 1)


def test_tls_on_every_link_with_reconnecting_taps(tmp_path: Path) -> None:
    assert run_scenario(FAULT_DIRECTORY / "disconnect_taps.json", tmp_path, "--tls")["tls"]
