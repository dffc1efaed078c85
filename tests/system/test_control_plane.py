"""Failover of nodes, controllers and etcd members, with real processes."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from conftest import (
    PROGRAM,
    Cluster,
    ExitCode,
    is_node_running,
    is_process_running,
    parse_lines,
    run_eagerpipe,
    wait_until,
)

# A third of 4,096 partitions, less the 18% that the balancer tolerates once a new term has interrupted its moves.
MIN_SHARE = 1100


def send_and_compare(cluster: Cluster, capture: Path, name: str) -> None:
    cluster.run("send", "--stream", name, "--chunk-bytes", 100_000, capture)
    compare_results(cluster, capture, name)


def compare_results(cluster: Cluster, capture: Path, name: str) -> None:
    expected = run_eagerpipe("analyze", "--stream", name, "--chunk-bytes", 100_000, capture).stdout
    assert cluster.read_results(1, "--stream", name) == parse_lines(expected)


def get_node_state(cluster: Cluster, name: str) -> dict:
    return [node for node in cluster.get_status()["nodes"] if node["name"] == name][-1]


def test_down_and_up_keep_results(cluster, capture):
    send_and_compare(cluster, capture, "first")
    cluster.run("status")
    cluster.down()
    assert not any(is_node_running(node) for node in cluster.get_nodes())
    assert cluster.run("status", check=False).returncode == ExitCode.UNREACHABLE
    cluster.up()
    cluster.wait_until_healthy()
    compare_results(cluster, capture, "first")


def test_one_node_per_role_and_the_leader_fail_with_their_disks(cluster, capture):
    send_and_compare(cluster, capture, "before")
    leader = wait_until(cluster.find_leader, "a controller leads")
    survivor_pid = cluster.get_node("ingress-1")["pid"]
    cluster.kill("ingress-0", "decode-0", "sink-0", leader, leader.replace("controller", "etcd"), lose_disk=True)
    send_and_compare(cluster, capture, "during")
    # That stream has needed only its own two partitions.
    wait_until(lambda: cluster.run("status", check=False).returncode == ExitCode.DEGRADED, "all have a primary")
    cluster.up()
    cluster.wait_until_healthy()
    assert cluster.get_node("ingress-1")["pid"] == survivor_pid
    wait_until(lambda: get_node_state(cluster, "sink-0")["primary_count"] > MIN_SHARE, "sink-0 has its share again")
    # Only the members that were replaced and one other remain.
    cluster.kill("sink-1", next(f"etcd-{index}" for index in range(3) if not leader.endswith(str(index))))
    compare_results(cluster, capture, "before")


def test_paused_node_is_replaced_and_rejoins(cluster, capture):
    cluster.send_signal("sink-1", signal.SIGSTOP)
    send_and_compare(cluster, capture, "during")
    wait_until(lambda: get_node_state(cluster, "sink-1")["state"] == "down", "sink-1 is down")
    cluster.send_signal("sink-1", signal.SIGCONT)
    cluster.wait_until_healthy()
    compare_results(cluster, capture, "during")


def test_new_streams_open_without_controllers_and_etcd(cluster, capture):
    cluster.kill(*(node["name"] for role in ("controller", "etcd") for node in cluster.get_nodes(role)), "decode-1")
    send_and_compare(cluster, capture, "alone")
    status = cluster.run("status", check=False)
    assert status.returncode == ExitCode.DEGRADED
    assert "no controller leads" in status.stdout

    cluster.kill("ingress-0", "sink-0")
    send_and_compare(cluster, capture, "elected")
    wait_until(lambda: cluster.run("status", check=False).returncode == ExitCode.DEGRADED, "all have a primary")
    assert "the other holders serve the partitions of node ingress-0" in cluster.run("status", check=False).stdout

    cluster.kill("ingress-1")
    status = cluster.run("status", check=False)
    assert status.returncode == ExitCode.UNAVAILABLE
    assert "partitions of node ingress-0 are not served" in status.stdout


def test_status_reports_a_holder_that_is_cut_off_without_a_leader(start_cluster):
    cluster = start_cluster("nodes = { count = 1, port_rates_mbit_s = [0], ingress.count = 3, sink.count = 2 }\n")
    cluster.kill(*(node["name"] for node in cluster.get_nodes("controller")))
    cluster.request("ingress-0", "/faults/peers", {"blocked_nodes": ["ingress-1", "ingress-2"]})
    wait_until(lambda: cluster.run("status", check=False).returncode == ExitCode.UNAVAILABLE, "status exits 11", 20)


def test_controllers_that_hear_only_the_other_nodes_keep_one_leader(start_cluster):
    cluster = start_cluster(
        "nodes = { count = 1, controller.count = 3, controller.port_rates_mbit_s = [0], ingress.count = 2, "
        "sink.count = 2 }\n"
    )
    names = [node["name"] for node in cluster.get_nodes("controller")]

    def count_terms() -> int:
        logs = [(cluster.directory / f"logs/{name}.log").read_text() for name in names]
        return sum(log.count("this controller leads") for log in logs)

    # The controllers' timing decides whether they alternate, so the fault is repeated.
    for _ in range(3):
        cluster.wait_until_healthy()
        previous_term_count = count_terms()
        for name in names:
            cluster.request(name, "/faults/peers", {"blocked_nodes": [other for other in names if other != name]})
        wait_until(lambda count=previous_term_count: count_terms() > count, "a standby has taken the lead")
        time.sleep(4)
        # Each may preempt each other one once. As many terms again are allowed for leases that expire under load.
        assert count_terms() - previous_term_count <= 2 * len(names) * (len(names) - 1)
        for name in names:
            cluster.request(name, "/faults/peers", {"blocked_nodes": []})
        time.sleep(2)  # The links between the controllers connect again.


@pytest.mark.parametrize("lost_member_count", [2, 3])
def test_map_is_restored_from_the_nodes_when_etcd_has_lost_it(cluster, capture, lost_member_count):
    cluster.run("consumer", "create", "reader")
    send_and_compare(cluster, capture, "first")
    cluster.down()
    for node in cluster.get_nodes("etcd")[:lost_member_count] + cluster.get_nodes("controller"):
        shutil.rmtree(node["data_directory"])
    cluster.up()
    assert "reader" in cluster.run("consumer", "list").stdout
    compare_results(cluster, capture, "first")


def test_loss_of_two_holders_is_reported_and_needs_an_override(cluster, capture):
    cluster.down()
    for name in ("ingress-0", "ingress-1"):
        shutil.rmtree(cluster.get_node(name)["data_directory"])
    cluster.up()
    status = cluster.run("status", check=False)
    assert status.returncode == ExitCode.UNAVAILABLE
    assert "the copies on ingress-0 and ingress-1 and ingress-2 are empty, corrupt or old" in status.stdout
    cluster.run("cluster", "recover", "--accept-data-loss")
    cluster.wait_until_healthy()
    cluster.run("send", "--stream", "after", "--chunk-bytes", 100_000, capture)
    expected = parse_lines(run_eagerpipe("analyze", "--stream", "after", "--chunk-bytes", 100_000, capture).stdout)
    # The generations of a recovered partition start at a million, and flow identifiers depend on the generation.
    actual = [event | {"flow_id": None} for event in cluster.read_results(1)]
    assert actual == [event | {"generation": 1_000_000, "flow_id": None} for event in expected]


def test_node_with_a_full_disk_loses_its_partitions(start_cluster, capture):
    cluster = start_cluster("nodes.port_rates_mbit_s = [0, 0]")
    cluster.request("ingress-0", "/faults/disk", {"is_full": True})
    for index in range(6):
        send_and_compare(cluster, capture, f"stream-{index}")
    assert any("ingress-0 gets no partitions" in problem for problem in cluster.get_status()["problems"])


def test_drained_node_can_be_removed(cluster, capture):
    send_and_compare(cluster, capture, "first")
    assert "is up" in cluster.run("node", "remove", "sink-2", check=False).stderr
    cluster.run("node", "drain", "sink-2")
    assert "too few other sink nodes" in cluster.run("node", "drain", "sink-1", check=False).stderr
    cluster.run("node", "remove", "sink-2")
    cluster.kill("sink-2", lose_disk=True)
    cluster.run("status")
    compare_results(cluster, capture, "first")


def test_sigterm_drains_before_the_exit(cluster):
    pid = cluster.get_node("ingress-1")["pid"]
    cluster.send_signal("ingress-1", signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid), "ingress-1 has exited")
    assert cluster.get_status()["partitions"]["ingress"]["under_replicated_count"] == 0
    assert get_node_state(cluster, "ingress-1")["copy_count"] == 0


def test_node_keeps_the_shards_on_its_disk(start_cluster, capture):
    cluster = start_cluster("nodes.shard_count = 2", "--nodes-per-role", 2)
    send_and_compare(cluster, capture, "first")
    cluster.down()
    for path in (cluster.directory / "config").glob("sink-*.toml"):
        path.write_text(path.read_text().replace("shard_count = 2", "shard_count = 1"))
    cluster.up()
    assert len(cluster.request("sink-0", "/status")["shards"]) == 2
    compare_results(cluster, capture, "first")


def test_etcd_member_with_a_corrupt_disk_is_replaced(start_cluster):
    cluster = start_cluster("", "--nodes-per-role", 1)
    cluster.kill("etcd-1")
    for path in Path(cluster.get_node("etcd-1")["data_directory"]).glob("member/wal/*.wal"):
        path.write_bytes(b"\x10" * 4096)
    cluster.up()
    cluster.wait_until_healthy()


def test_node_run_joins_and_a_duplicate_name_does_not(start_cluster, tmp_path):
    cluster = start_cluster("", "--nodes-per-role", 1)
    host = cluster.get_client_config()["seeds"][0].split(":")[0]

    def start_node(name, tcp_port):
        path = tmp_path / f"{tcp_port}.toml"
        path.write_text(f"""
            node.name = "{name}"
            node.role = "sink"
            node.cluster_file = "{cluster.directory}/cluster.toml"
            node.data_directory = "data-{tcp_port}"
            network.bind = ["{host}:{tcp_port}"]
            admin.bind = "{host}:{tcp_port + 1}"
        """)
        process = subprocess.Popen([PROGRAM, "node", "run", "--config", path], stderr=subprocess.PIPE, text=True)
        cluster.background_processes.append(process)
        return process

    start_node("new", 31000)
    wait_until(
        lambda: any(
            node["name"] == "new" and node["primary_count"] > MIN_SHARE for node in cluster.get_status()["nodes"]
        ),
        "the new node has its share",
    )
    duplicate = start_node("sink-0", 31002)
    assert any("another running process has the node name sink-0" in line for line in duplicate.stderr)
