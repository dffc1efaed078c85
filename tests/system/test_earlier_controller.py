"""A controller that has missed the upgrade holds the leader key of the releases before 0.4.0."""

import json
import subprocess

from conftest import wait_until
from stored_data import CONFIG, run_etcdctl


def test_controller_deposes_one_of_an_earlier_release_for_good(start_cluster):
    cluster = start_cluster(CONFIG)
    key = f"/eagerpipe/{cluster.request('controller-0', '/summary')['cluster_id']}/leader"
    cluster.kill("controller-0")
    lease_id = run_etcdctl(cluster, "lease", "grant", "5").split()[1].decode()
    command = ["etcdctl", "--endpoints", cluster.get_node("etcd-0")["admin_url"], "lease", "keep-alive", lease_id]
    cluster.background_processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    run_etcdctl(cluster, "put", key, "12345", "--lease", lease_id)
    cluster.up()
    wait_until(cluster.find_leader, "controller-0 leads")
    # Those releases write only while the key has their lease, and campaign only once it has expired.
    (entry,) = json.loads(run_etcdctl(cluster, "get", key, "--write-out=json"))["kvs"]
    assert "lease" not in entry
