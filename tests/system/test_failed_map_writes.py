"""Controllers whose small etcd requests pass while their large ones are dropped, as on a path with a too small MTU."""

import json
import socket
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from conftest import Cluster, wait_until
from node_processes import get_map_entry, list_names, start_node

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
