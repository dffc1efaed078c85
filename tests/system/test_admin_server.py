"""No caller without an administrator's credential can exhaust or block the admin API, or learn a tenant's name."""

import re
import signal
import socket
import subprocess
import urllib.error
import urllib.parse
from contextlib import ExitStack

import pytest
from conftest import PROGRAM, wait_until
from stream_results import SMALL_CLUSTER


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(SMALL_CLUSTER + "[nodes.controller]\ncount = 1\n")


def connect_to_node(cluster, name="controller-0"):
    url = urllib.parse.urlsplit(cluster.get_node(name)["admin_url"])
    return socket.create_connection((url.hostname, url.port), 30)


def post_raw_request(cluster, credential_kind, fields, body=""):
    """Returns the response, for which the node may not wait for more than `body`."""
    credential = cluster.get_client_config()["credentials"].get(credential_kind, "")
    head = f"POST /controller/list_consumers HTTP/1.1\r\nAuthorization: Bearer {credential}\r\n{fields}\r\n\r\n"
    with connect_to_node(cluster) as connection:
        connection.sendall((head + body).encode())
        return connection.makefile().read()


def test_request_is_authorized_and_limited_before_its_body_is_read(cluster):
    chunked = "Transfer-Encoding: chunked"
    assert post_raw_request(cluster, "none", chunked).startswith("HTTP/1.1 403")
    assert post_raw_request(cluster, "tap", "Content-Length: 1000000").startswith("HTTP/1.1 403")
    assert post_raw_request(cluster, "tap", "Content-Length: 2", "{}").startswith("HTTP/1.1 403")
    assert "exceeds 16384 bytes" in post_raw_request(cluster, "consumer", "Content-Length: 1000000")
    assert "exceeds 16384 bytes" in post_raw_request(cluster, "consumer", chunked, "100000\r\n" + "a" * 20_000)
    assert "header limit" in post_raw_request(cluster, "none", "\r\n".join(["Field: value"] * 1000))
    assert post_raw_request(cluster, "consumer", chunked, "2\r\n{}\r\n0\r\n\r\n").startswith("HTTP/1.1 200")
    response = post_raw_request(cluster, "admin", "Expect: 100-continue\r\nContent-Length: 2", "{}")
    assert re.findall(r"HTTP/1.1 (\d+)", response) == ["100", "200"]


def test_body_with_many_objects_is_answered(cluster):
    assert cluster.request("controller-0", "/controller/list_consumers", {"items": [{}] * 500_000}) == []
    assert "nested deeper" in post_raw_request(cluster, "admin", "Content-Length: 2000000", "[" * 10**6 + "]" * 10**6)


def test_silent_connections_delay_no_request(cluster):
    with ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(connect_to_node(cluster))
        newest_connection = stack.enter_context(connect_to_node(cluster))
        assert cluster.request("controller-0", "/healthz", credential="") == {"is_alive": True}
        newest_connection.sendall(b"GET /healthz HTTP/1.1\r\n\r\n")
        assert newest_connection.recv(100).startswith(b"HTTP/1.1 200")


def test_listener_outlasts_an_accept_error(cluster, tmp_path, monkeypatch):
    source = """
        #include <errno.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int accept(int listener, void* address, void* size) {
          static int call_count;
          return call_count++ == 0 ? (errno = ENFILE, -1) : syscall(SYS_accept4, listener, address, size, 0);
        }"""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", tmp_path / "accept.so", "-xc", "-"], input=source.encode(), check=True
    )
    cluster.kill("decode-0")
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "accept.so"))
    start_node(cluster, "decode-0")


def start_node(cluster, name):
    command = [PROGRAM, "node", "run", "--config", cluster.directory / f"config/{name}.toml"]
    cluster.background_processes.append(subprocess.Popen(command))

    def is_alive():
        try:
            return cluster.request(name, "/healthz")["is_alive"]
        except OSError:
            return False

    wait_until(is_alive, f"{name} answers", 30)


def test_node_without_a_map_accepts_no_credential(cluster):
    cluster.send_signal("controller-0", signal.SIGSTOP)
    cluster.kill("decode-0", lose_disk=True)
    start_node(cluster, "decode-0")
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster.request("decode-0", "/status")


def test_metrics_have_names_only_for_an_administrator(cluster, capture):
    cluster.run("consumer", "create", "archive")
    cluster.run("send", capture)
    cluster.read_results(1)

    def list_labels(credential):
        texts = [cluster.request(node["name"], "/metrics", credential=credential) for node in cluster.get_nodes("sink")]
        return set(re.findall(r'(?:tenant|consumer)="(\w+)"', "".join(texts)))

    assert list_labels(None) == {"archive", "default"}
    assert len(list_labels("") - {"archive", "default"}) == 2
