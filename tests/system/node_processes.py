"""Nodes that a test runs as its own children, to see their exit status or to start them without `up`."""

import shutil
import subprocess

from conftest import PROGRAM, Cluster, is_node_running, wait_until


def wait_for_exit(node: dict) -> None:
    wait_until(lambda: not is_node_running(node), f"{node['name']} has exited")


def start_node(cluster: Cluster, name: str, *settings: str) -> subprocess.Popen:
    """Each of `settings` is KEY=VALUE. The node is killed at the end of the test."""
    wait_for_exit(cluster.get_node(name))
    command = [PROGRAM, "node", "run", "--config", cluster.directory / f"config/{name}.toml"]
    options = [f"--set={setting}" for setting in settings]
    with (cluster.directory / f"logs/{name}.log").open("a") as log:
        # The scheduler shares a busy CPU by session, and `up` gives each other node its own.
        process = subprocess.Popen([*command, *options], stderr=log, start_new_session=True)
    cluster.background_processes.append(process)
    return process


def start_single_member_etcd(cluster: Cluster, name: str) -> None:
    """Starts that member as an etcd cluster of its own, and waits until it serves."""
    member = cluster.get_node(name)
    wait_for_exit(member)
    options = {"name": name, "data-dir": member["data_directory"], "initial-cluster": f"{name}={member['peer_url']}"}
    options |= dict.fromkeys(("listen-client-urls", "advertise-client-urls"), member["admin_url"])
    options |= dict.fromkeys(("listen-peer-urls", "initial-advertise-peer-urls"), member["peer_url"])
    command = ["etcd", *(f"--{key}={value}" for key, value in options.items())]
    cluster.background_processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))

    def is_serving() -> bool:
        try:
            return cluster.request(name, "/health") is not None
        except OSError:
            return False

    wait_until(is_serving, f"{name} serves")


def list_names(cluster: Cluster, *roles: str) -> list[str]:
    return [node["name"] for role in roles for node in cluster.get_nodes(role)]


def list_data_node_names(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.get_nodes() if node["role"] not in ("controller", "etcd")]


def wipe_disks(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        shutil.rmtree(cluster.get_node(name)["data_directory"])


def get_map_entry(cluster: Cluster, name: str) -> dict:
    """The node's latest entry in the map of controller-0."""
    return [node for node in cluster.request("controller-0", "/summary")["nodes"] if node["name"] == name][-1]
