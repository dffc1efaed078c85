"""The steps of docs/operations.md that replace an etcd member without `up`."""

import json
import subprocess
from pathlib import Path

from conftest import Cluster, wait_until


def read_deployment_command(member: dict) -> list[str]:
    """The command of `up`, with the membership check that a deployment has."""
    arguments = Path(f"/proc/{member['pid']}/cmdline").read_text().rstrip("\0").split("\0")
    return [argument for argument in arguments if not argument.startswith("--strict-reconfig-check")]


def start_member(cluster: Cluster, command: list[str]) -> subprocess.Popen:
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    cluster.background_processes.append(process)
    return process


def run_etcdctl(endpoint: str, *arguments: str) -> str:
    """Repeats the command until it succeeds, as the manual says."""

    def try_command() -> str | None:
        command = ["etcdctl", "--endpoints", endpoint, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
        return result.stdout if result.returncode == 0 else None

    return wait_until(try_command, f"etcdctl {' '.join(arguments)} succeeds")


def find_member(endpoint: str, peer_url: str) -> dict:
    members = json.loads(run_etcdctl(endpoint, "member", "list", "--write-out", "json"))["members"]
    return next(member for member in members if member["peerURLs"] == [peer_url])


def create_consumer(cluster: Cluster, name: str) -> None:
    """Needs a leader that can write to etcd."""

    def try_creation() -> bool:
        cluster.run("consumer", "create", name, check=False)
        return name in cluster.run("consumer", "list", check=False).stdout

    wait_until(try_creation, f"consumer {name} exists")


def test_member_without_its_disk_rejoins_as_a_learner(start_cluster):
    cluster = start_cluster("", "--nodes-per-role", 1)
    lost, survivor, _ = members = cluster.get_nodes("etcd")
    commands = [read_deployment_command(member) for member in members]
    cluster.kill("etcd-0", lose_disk=True)
    cluster.kill("etcd-1", "etcd-2")
    survivor_process = start_member(cluster, commands[1])
    start_member(cluster, commands[2])
    endpoint = survivor["admin_url"]

    old_id = find_member(endpoint, lost["peer_url"])["ID"]
    run_etcdctl(endpoint, "member", "remove", f"{old_id:x}")
    run_etcdctl(endpoint, "member", "add", "etcd-0", "--learner", "--peer-urls", lost["peer_url"])
    start_member(cluster, [*commands[0], "--initial-cluster-state", "existing"])
    create_consumer(cluster, "with-learner")
    learner = find_member(endpoint, lost["peer_url"])
    assert learner["isLearner"]
    assert learner["ID"] != old_id
    run_etcdctl(endpoint, "member", "promote", f"{learner['ID']:x}")

    # A quorum now needs the new member's vote.
    survivor_process.kill()
    survivor_process.wait()
    create_consumer(cluster, "after-promotion")
    assert "with-learner" in cluster.run("consumer", "list").stdout
