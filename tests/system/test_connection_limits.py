"""Clients cannot take the file descriptors that a node needs for its log and for other tenants."""

import contextlib
import resource
import socket
import struct
import tomllib

from stream_results import SMALL_CLUSTER

DESCRIPTOR_LIMIT = 256
TAP_SERVICE = 2
ACCEPTED, UNAVAILABLE = 0, 2


def open_tap_link(connection, link_id, credential):
    """Returns the status and the message of the Welcome."""
    hello = struct.pack("<QQIBBBBBI", link_id, 0, 1, TAP_SERVICE, 0, 0, 1, 0, len(credential)) + credential.encode()
    connection.sendall(b"EGPP" + struct.pack("<HH", 1, len(hello)) + hello)
    with connection.makefile("rb") as reader:
        welcome = reader.read(struct.unpack("<4sHH", reader.read(8))[2])
    return welcome[0], welcome[13:].decode()


def test_idle_links_of_one_tenant_are_refused_before_descriptors_run_out(start_cluster, capture):
    # The links answer no ping, so the timeout must outlast the test.
    cluster = start_cluster(SMALL_CLUSTER + "\n[transport]\nlink_timeout_ms = 60000\n")
    issued = cluster.run("credential", "issue", "--kind", "tap", "--tenant", "acme").stdout
    credential = tomllib.loads(issued)["credentials"]["tap"]
    with contextlib.ExitStack() as connections:
        for node in cluster.get_nodes("ingress"):
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
            config = tomllib.loads((cluster.directory / f"config/{node['name']}.toml").read_text())
            host, port = config["network"]["bind"][0].rsplit(":", 1)
            for link_id in range(DESCRIPTOR_LIMIT):
                connection = connections.enter_context(socket.create_connection((host, int(port)), 30))
                status, message = open_tap_link(connection, link_id, credential)
                if status != ACCEPTED:
                    break
            assert status == UNAVAILABLE
            assert "too many connections" in message

        cluster.run("send", capture)
        assert cluster.read_results(1)
        assert any("tenant acme" in warning for warning in cluster.get_status()["warnings"])
