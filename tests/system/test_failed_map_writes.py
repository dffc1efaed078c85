"""Controllers whose small etcd requests pass while their large ones are dropped, as on a path with a too small MTU."""

import json
import socket
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from conftest import Cluster, ExitCode, wait_until
from node_processes import get_map_entry, list_names, start_node
from test_known_issues_streams import mark_known_issue

CONFIG = "nodes = { count = 1, ingress.count = 3, sink.count = 3, controller.count = 3 }\n"
MAX_REQUEST_BYTES = 1400


def start_etcd_proxy(url: str, is_faulty: threading.Event) -> str:
    """While `is_faulty` is set, a connection forwards nothing from its first large request on. Returns its URL."""
    address = urlsplit(url).hostname, urlsplit(url).port
    listener = socket.create_server((address[0], 0))

    def forward_data(source: socket.socket, destination: socket.socket, is_request: bool) -> None:
        with suppress(OSError), destination:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_blocked = False
            while data := source.recv(1 << 20):
                is_blocked |= is_request and is_faulty.is_set() and len(data) > MAX_REQUEST_BYTES
                if not is_blocked:
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        with suppress(OSError), listener:
            while True:
                client, server = listener.accept()[0], socket.create_connection(address)
                for arguments in ((client, server, True), (server, client, False)):
                    threading.Thread(target=forward_data, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return "http://{}:{}".format(*listener.getsockname())


def add_etcd_proxies(cluster: Cluster) -> dict[str, threading.Event]:
    """Returns the switch of each controller's fault."""
    faults = {name: threading.Event() for name in list_names(cluster, "controller")}
    for name, is_faulty in faults.items():
        urls = [start_etcd_proxy(member["admin_url"], is_faulty) for member in cluster.get_nodes("etcd")]
        cluster.kill(name)
        start_node(cluster, name, f"etcd.urls={json.dumps(urls)}")
        cluster.wait_until_healthy()
    return faults


def wait_until_sink_is_replaced(cluster: Cluster) -> None:
    """After the failure of sink-0, that takes several writes."""

    def has_no_copies() -> bool:
        return get_map_entry(cluster, "sink-0")["copy_count"] == 0

    wait_until(has_no_copies, "the other sinks hold every partition")


def test_leader_that_cannot_write_the_map_is_replaced(start_cluster):
    cluster = start_cluster(CONFIG)
    faults = add_etcd_proxies(cluster)
    leader = cluster.find_leader()
    faults[leader].set()
    cluster.kill("sink-0")
    wait_until_sink_is_replaced(cluster)
    wait_until(lambda: cluster.find_leader() not in (None, leader), "another controller leads")


@pytest.mark.parametrize("controller_count", [1, 3])
def test_map_is_written_once_the_fault_of_all_controllers_ends(start_cluster, controller_count):
    cluster = start_cluster(CONFIG.replace("controller.count = 3", f"controller.count = {controller_count}"))
    faults = add_etcd_proxies(cluster)

    def count_terms() -> int:
        logs = [(cluster.directory / f"logs/{name}.log").read_text() for name in faults]
        return sum(log.count("this controller leads") for log in logs)

    initial_term_count = count_terms()
    for is_faulty in faults.values():
        is_faulty.set()
    cluster.kill("sink-0")
    wait_until(lambda: count_terms() > initial_term_count + 8, "several terms have failed")
    for is_faulty in faults.values():
        is_faulty.clear()
    wait_until_sink_is_replaced(cluster)


def test_status_names_failed_writes_as_a_cause_of_several_leaders(start_cluster):
    cluster = start_cluster(CONFIG)
    for is_faulty in add_etcd_proxies(cluster).values():
        is_faulty.set()
    cluster.kill("sink-0")

    def find_report() -> str | None:
        lines = cluster.run("status", check=False).stdout.splitlines()
        return next((line for line in lines if "all lead" in line), None)

    assert "writes to etcd fail" in wait_until(find_report, "a preempted leader still waits for its write")


STATUS_IS_DEGRADED = mark_known_issue("status checks the holders only if no leader has confirmed the map")


@pytest.mark.parametrize("are_writes_dropped", [False, pytest.param(True, marks=STATUS_IS_DEGRADED)])
def test_status_is_unavailable_until_a_holder_failure_is_stored(start_cluster, monkeypatch, are_writes_dropped):
    # Campaigns pass, and even the delta of one failure is dropped.
    monkeypatch.setitem(globals(), "MAX_REQUEST_BYTES", 600)
    cluster = start_cluster(CONFIG.replace("controller.count = 3", "controller.count = 1"))
    is_faulty = add_etcd_proxies(cluster)["controller-0"]
    if are_writes_dropped:
        is_faulty.set()
    cluster.kill("ingress-0")
    log_path = cluster.directory / "logs/controller-0.log"
    initial_term_count = log_path.read_text().count("this controller leads")

    def has_write_ended() -> bool:
        if are_writes_dropped:
            return log_path.read_text().count("this controller leads") > initial_term_count
        return "ingress-0 is down" in cluster.run("status", check=False).stdout

    wait_until(has_write_ended, "the failure is stored, or its write has timed out")
    # Between two terms, status exits 11.
    for _ in range(30):
        status = cluster.run("status", check=False)
        if status.returncode != ExitCode.UNAVAILABLE and "ingress-0 is down" not in status.stdout:
            pytest.fail(f"status exits {status.returncode} although ingress-0 is still a holder")
