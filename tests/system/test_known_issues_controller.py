"""Known issues of the controllers' election. Only the check that calls `pytest.fail` is expected to fail."""

import subprocess
import time

import pytest
from conftest import PROGRAM, Cluster, wait_until
from stored_data import CONFIG, run_etcdctl
from test_known_issues_streams import mark_known_issue

ELECTION_TIMEOUT_S = 10


def take_lead_as_released_controller(cluster: Cluster) -> subprocess.Popen[bytes]:
    """Writes the leader key as 0.1.0 and 0.2.0 do, while controller-0 restarts. Returns the lease's renewer."""
    cluster_id = cluster.request("controller-0", "/summary")["cluster_id"]
    cluster.kill("controller-0")
    lease_id = run_etcdctl(cluster, "lease", "grant", "5").split()[1].decode()
    command = ["etcdctl", "--endpoints", cluster.get_node("etcd-0")["admin_url"], "lease", "keep-alive", lease_id]
    renewer = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    cluster.background_processes.append(renewer)
    # The value is the incarnation of a process that no node of this release accepts.
    run_etcdctl(cluster, "put", f"/eagerpipe/{cluster_id}/leader", "12345", "--lease", lease_id)
    cluster.background_processes.append(
        subprocess.Popen([PROGRAM, "node", "run", "--config", cluster.directory / "config/controller-0.toml"])
    )
    return renewer


def test_controller_leads_once_a_released_one_has_stopped(start_cluster):
    cluster = start_cluster(CONFIG)
    take_lead_as_released_controller(cluster).terminate()
    wait_until(cluster.find_leader, "controller-0 leads")


@mark_known_issue("the election in etcd ignores the node protocol")
def test_controller_leads_beside_a_released_one(start_cluster):
    cluster = start_cluster(CONFIG)
    take_lead_as_released_controller(cluster)
    deadline = time.monotonic() + ELECTION_TIMEOUT_S
    while not cluster.find_leader():
        if time.monotonic() > deadline:
            pytest.fail("no controller of this release leads")
        time.sleep(0.2)
