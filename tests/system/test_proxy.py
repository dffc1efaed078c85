"""Customers' programs run in a network namespace from which only HAProxy's port is reachable."""

import ctypes
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from capture_records import list_records
from conftest import PROGRAM, SOURCE_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from eagerpipe.transport import get_proxy_server_name
from export_destinations import read_exported_files
from stream_results import SMALL_CLUSTER, analyze, generate_capture, group_by_stream, remove_positions

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None)
HAPROXY = shutil.which("haproxy") or "/usr/sbin/haproxy"
PROXY_HOSTS = ["192.0.2.1", "192.0.2.2"]
PROXIES = [f"{host}:443" for host in PROXY_HOSTS]
CUSTOMER_HOST = "192.0.2.100"
# It has both addresses.
PROXY_NAME = "proxy.example"
CHUNK_BYTES = 50_000
PYTHON_CLIENT = """
import eagerpipe, json, sys
with open(sys.argv[3], "rb") as file:
    eagerpipe.send_file(eagerpipe.Cluster(sys.argv[1]), "python", file)
for result in eagerpipe.read_results(eagerpipe.Cluster(sys.argv[2]), "python", follow=True):
    for event in result.parse_events():
        print(json.dumps(event))
    if result.is_last:
        break
"""


class Site:
    """The cluster on the loopback interface of one namespace, its proxies, and the customer's namespace."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.proxies: list[subprocess.Popen[bytes]] = []
        hosts_path = directory / "hosts"
        hosts_path.write_text("".join(f"{host} {PROXY_NAME}\n" for host in PROXY_HOSTS))
        script = f"mount --bind {hosts_path} /etc/hosts; echo; exec cat"
        holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-ec", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        cluster.background_processes.append(holder)
        assert holder.stdout.readline()
        self._prefix = ["nsenter", "--net", "--mount", f"--target={holder.pid}"]
        commands = [f"ip link add name public type veth peer name uplink netns {holder.pid}", "ip link set public up"]
        for command in commands + [f"ip address add {host}/24 dev public" for host in PROXY_HOSTS]:
            subprocess.run(command.split(), check=True)
        self.run("sh", "-ec", f"ip address add {CUSTOMER_HOST}/24 dev uplink; ip link set uplink up")

    def run(self, *command: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a program at the customer's site."""
        arguments = [*self._prefix, *map(str, command)]
        environment = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "clients/python")}
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_S, env=environment)
        assert not check or result.returncode == 0, result.stderr
        return result

    def start(self, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([*self._prefix, PROGRAM, *map(str, arguments)], **options)
        self.cluster.background_processes.append(process)
        return process

    def issue_credential(self, kind: str, *proxies: str) -> Path:
        return self.cluster.issue_credential(kind, "acme", *(f"--proxy={proxy}" for proxy in proxies))

    def get_config_path(self, index: int) -> Path:
        return self.directory / f"haproxy-{index}.cfg"

    def start_proxy(self, index: int) -> subprocess.Popen[bytes]:
        """Its workers are in the returned process's group."""
        self.cluster.run("proxy", "config", "--bind", PROXIES[index], "--output", self.get_config_path(index))
        proxy = subprocess.Popen([HAPROXY, "-W", "-db", "-f", self.get_config_path(index)], start_new_session=True)
        self.proxies.append(proxy)

        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((PROXY_HOSTS[index], 443)) == 0

        wait_until(is_listening, "the proxy listens")
        return proxy

    def connect(self, destination: str) -> ssl.SSLSocket:
        """Makes a TLS handshake with HOST:PORT through the first proxy."""
        host, port = destination.removeprefix("https://").rsplit(":", 1)
        context = ssl.create_default_context(cafile=self.cluster.directory / "tls/ca.pem")
        context.check_hostname = False
        connection = socket.create_connection((PROXY_HOSTS[0], 443), TIMEOUT_S)
        return context.wrap_socket(connection, server_hostname=get_proxy_server_name((host, int(port))))


@pytest.fixture
def network_namespace() -> Iterator[None]:
    with Path("/proc/thread-self/ns/net").open() as original_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            pytest.skip("network namespaces are not permitted")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert LIBC.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def site(network_namespace: None, start_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Site]:
    config = SMALL_CLUSTER.replace("[cluster]\n", "[cluster]\ntls = true\n")
    site = Site(start_cluster(config, "--set", "packets.limit_bytes=500000000"), tmp_path)
    yield site
    for proxy in site.proxies:
        with suppress(ProcessLookupError):
            os.killpg(proxy.pid, signal.SIGKILL)
        proxy.wait()


def analyze_as_customer(capture: Path, stream_name: str) -> list[dict[str, Any]]:
    names = {"tenant": "acme", "stream_name": stream_name}
    return remove_positions([event | names for event in analyze(capture)])


def count_ended_streams(events: list[dict[str, Any]]) -> int:
    return sum(event["event_type"] == "chunk" and event["chunk"]["is_last"] for event in events)


@pytest.mark.parametrize(
    ("signal_number", "proxies"), [(signal.SIGKILL, PROXIES), (signal.SIGSTOP, [f"{PROXY_NAME}:443"])]
)
def test_delivers_exactly_once_while_nodes_and_a_proxy_fail(site: Site, signal_number: int, proxies: list[str]) -> None:
    capture = generate_capture(site.directory / "capture.pcap", 3_000_000)
    content = capture.read_bytes()
    names = [f"site-{index}" for index in range(8)]
    for name in names:
        os.mkfifo(site.directory / name)
    # The second proxy starts late, so that the clients use the one that fails.
    first_proxy = site.start_proxy(0)
    output_directory = site.directory / "export"
    site.start(
        *("export", "--cluster", site.issue_credential("consumer", *proxies), "--consumer", "archive"),
        *("--to", output_directory, "--rotate-interval-s", 0.2),
    )
    wait_until(lambda: "archive" in site.cluster.run("consumer", "list").stdout, "the consumer exists")
    tap = site.start(
        *("send", "--cluster", site.issue_credential("tap", *proxies), "--chunk-bytes", CHUNK_BYTES),
        *(site.directory / name for name in names),
    )
    pipes = [(site.directory / name).open("wb") for name in names]

    def fail_proxy() -> None:
        site.start_proxy(1)
        os.killpg(first_proxy.pid, signal_number)

    faults = [
        lambda: None,
        lambda: site.cluster.send_signal("ingress-0", signal_number),
        fail_proxy,
        lambda: site.cluster.send_signal("sink-1", signal_number),
    ]
    part_bytes = len(content) // len(faults) + 1

    def has_exported(offset: int) -> bool:
        events = read_exported_files(output_directory)
        return {event["stream_name"] for event in events if event.get("chunk", {}).get("offset", 0) > offset} == set(
            names
        )

    for index, start_fault in enumerate(faults):
        start, middle = index * part_bytes, index * part_bytes + part_bytes // 2
        for pipe in pipes:
            pipe.write(content[start:middle])
        start_fault()
        for pipe in pipes:
            pipe.write(content[middle : start + part_bytes])
        wait_until(lambda middle=middle: has_exported(middle), f"every stream has continued after fault {index}")
    for pipe in pipes:
        pipe.close()
    assert tap.wait(TIMEOUT_S) == 0
    wait_until(lambda: count_ended_streams(read_exported_files(output_directory)) == len(names), "all is exported")
    streams = group_by_stream(read_exported_files(output_directory))
    assert sorted(streams) == [(name, 0) for name in names]
    expected = analyze_as_customer(capture, "")
    for events in streams.values():
        assert remove_positions([event | {"stream_name": ""} for event in events]) == expected
    if signal_number == signal.SIGSTOP:
        site.cluster.kill("ingress-0", "sink-1")


def test_serves_each_client_and_nothing_else(site: Site, capture: Path) -> None:
    site.start_proxy(0)
    direct = site.issue_credential("tap")
    assert site.run(PROGRAM, "send", "--cluster", direct, "--timeout-s", 1, capture, check=False).returncode != 0
    # A file of an earlier release needs only this line.
    tap = site.directory / "edited.toml"
    tap.write_text(f'proxy = "{PROXIES[0]}"\n' + direct.read_text())
    consumer, analyst = (site.issue_credential(kind, f"{PROXY_NAME}:443") for kind in ("consumer", "analyst"))

    site.run(PROGRAM, "send", "--cluster", tap, "--stream", "hq", capture)
    results = site.run(PROGRAM, "results", "--cluster", consumer, "--wait-streams", 1)
    assert remove_positions(parse_lines(results.stdout)) == analyze_as_customer(capture, "hq")
    site.run(PROGRAM, "packets", "--cluster", analyst, "--output", site.directory / "packets.pcapng")
    assert list_records((site.directory / "packets.pcapng").read_bytes()) == list_records(capture.read_bytes())
    results = site.run(sys.executable, "-c", PYTHON_CLIENT, tap, consumer, capture)
    assert remove_positions(parse_lines(results.stdout)) == analyze_as_customer(capture, "python")

    for node in site.cluster.get_nodes():
        if node["role"] == "etcd":
            continue
        config = tomllib.loads((site.cluster.directory / f"config/{node['name']}.toml").read_text())
        for address, is_routed in [
            (config["network"]["bind"][0], node["role"] in ("ingress", "sink")),
            (node["admin_url"], node["role"] == "controller"),
        ]:
            if is_routed:
                site.connect(address).close()
            else:
                with pytest.raises(OSError):
                    site.connect(address)
    with site.connect(site.cluster.get_node("controller-0")["admin_url"]) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: controller\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 403"
    administrator = site.cluster.directory / "proxied.toml"
    administrator.write_text(f'proxy = "{PROXIES[0]}"\n' + (site.cluster.directory / "client.toml").read_text())
    result = site.run(PROGRAM, "node", "drain", "--cluster", administrator, "sink-0", check=False)
    assert result.returncode == ExitCode.ACCESS_DENIED and "proxy" in result.stderr

    # The customer's machine verifies the controller, although it cannot check its name.
    other = site.directory / "other"
    (site.directory / "init.toml").write_text(
        '[cluster]\ncontrollers = ["127.0.0.1:1"]\ncontroller_admin_addresses = ["127.0.0.1:2"]\n'
    )
    run_eagerpipe("cluster", "init", "--cluster", other, "--config", site.directory / "init.toml")
    site.run(PROGRAM, "consumer", "list", "--cluster", consumer)
    consumer.write_text(consumer.read_text().replace(str(site.cluster.directory), str(other)))
    result = site.run(PROGRAM, "consumer", "list", "--cluster", consumer, check=False)
    assert result.returncode == ExitCode.UNREACHABLE


def test_follower_routes_to_a_node_that_joins_later(site: Site) -> None:
    cluster = site.cluster
    proxy = site.start_proxy(0)
    follower = subprocess.Popen(
        [PROGRAM, "proxy", "config", "--cluster", site.issue_credential("analyst"), "--bind", PROXIES[0]]
        + ["--output", site.get_config_path(0), "--follow", f"kill -USR2 {proxy.pid}"]
    )
    cluster.background_processes.append(follower)
    settings = {
        "node.name": "ingress-3",
        "node.host": "new",
        "node.data_directory": str(cluster.directory / "data/new"),
    }
    settings |= {"network.bind": [f"127.0.0.9:{1000 + 100 * port}" for port in range(4)], "admin.bind": "127.0.0.1:999"}
    command = [PROGRAM, "node", "run", "--config", cluster.directory / "config/ingress-0.toml"]
    cluster.background_processes.append(
        subprocess.Popen(command + [f"--set={key}={json.dumps(value)}" for key, value in settings.items()])
    )

    def count_primaries() -> int:
        nodes = cluster.request("controller-0", "/summary")["nodes"]
        return sum(node["primary_count"] for node in nodes if node["name"] == "ingress-3")

    wait_until(lambda: "127.0.0.9:1000" in site.get_config_path(0).read_text(), "the file has the new node")
    for name in ("ingress-0", "ingress-1"):
        cluster.run("node", "drain", name)
    assert count_primaries() >= 16
    inputs = [site.directory / f"site-{index}" for index in range(32)]
    for path in inputs:
        generate_capture(path, 10_000)
    site.run(PROGRAM, "send", "--cluster", site.issue_credential("tap", PROXIES[0]), *inputs)
    assert count_ended_streams(cluster.read_results(len(inputs), "--tenant", "acme")) == len(inputs)
    assert follower.poll() is None


def test_refuses_a_proxy_without_tls(tmp_path: Path) -> None:
    for text, message in [('proxy = "192.0.2.1:443"', "ca_file"), ('proxy = "192.0.2.1"', "HOST:PORT")]:
        (tmp_path / "client.toml").write_text(text)
        result = run_eagerpipe("results", "--cluster", tmp_path, check=False)
        assert result.returncode == ExitCode.BAD_CONFIGURATION and message in result.stderr
