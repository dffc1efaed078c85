"""A cluster from `cluster init`, with a network namespace per host and a file system per node.

It needs private network and mount namespaces. All files are under the working directory.
"""

import fcntl
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import threading
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from captures import STAGE_ROLES, format_pipeline
from history import run_shell, wait_until
from profiles import Profile

LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
ADMIN_FILE = "cluster"
# Sources and destinations, of which an empty list matches every address.
AddressPair = tuple[list[str], list[str]]


@dataclass(eq=False)
class Node:
    name: str
    role: str
    host: str
    addresses: list[str]
    port: int = 7400
    admin_port: int = 7300
    command: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] = field(init=False)
    is_expected_running: bool = False

    @property
    def mount_point(self) -> Path:
        return Path("data") / self.name

    @property
    def data_directory(self) -> Path:
        return self.mount_point / "files"


class Cluster:
    def __init__(self, program: str, profile: Profile) -> None:
        self.program = program
        self.profile = profile
        self.nodes: dict[str, Node] = {}
        self._lock = threading.Lock()
        self._scheme = "https" if profile.has_tls else "http"
        self._add_nodes()
        self._create_network()
        self._initialize()
        for node in self.list_nodes_except("proxy"):
            self._create_disk(node)
            if profile.has_tls:
                self.run_command("cluster", "certify", node.name, *node.addresses).check_returncode()
            node.command = self._build_etcd_command(node) if node.role == "etcd" else self._write_config(node)
        for node in self.list_nodes_except("proxy"):
            self.start_node(node)

    def _add_nodes(self) -> None:
        holder_count = self.profile.holder_node_count
        counts = {"etcd": 3, "controller": 3, "ingress": holder_count, "sink": holder_count}
        counts |= dict.fromkeys(STAGE_ROLES, 2) | {"proxy": 2 * self.profile.has_proxies}
        if self.profile.shares_hosts:
            counts["reassembly"] = holder_count
        for role, count in counts.items():
            for index in range(count):
                name = f"{role}-{index}"
                if role == "reassembly" and self.profile.shares_hosts:
                    ingress = self.nodes[f"ingress-{index}"]
                    self.nodes[name] = Node(name, role, ingress.host, ingress.addresses, 7500, 7301)
                    continue
                port_count = 1 if role in ("etcd", "controller", "proxy") else 2
                addresses = [f"10.201.{port}.{len(self.nodes) + 10}" for port in range(port_count)]
                self.nodes[name] = Node(name, role, name, addresses)

    def _create_network(self) -> None:
        def get_mac_address(address: str) -> str:
            return f"02:00:00:00:00:{int(address.split('.')[3]):02x}"

        hosts = {node.host: node.addresses for node in self.nodes.values()}
        # Permanent neighbor entries do not count against the kernel's machine-wide limit of the ARP table.
        all_addresses = [
            "10.201.0.1",
            "10.201.1.1",
            *(address for addresses in hosts.values() for address in addresses),
        ]
        for device in ("br0", "eth0"):
            lines = [
                f"neigh replace {a} lladdr {get_mac_address(a)} dev {device} nud permanent\n" for a in all_addresses
            ]
            Path(f"config/neighbors-{device}").write_text("".join(lines))
        script = """
            ip link set lo up; mount -t tmpfs run /run
            ip link add br0 type bridge; ip link set br0 address 02:00:00:00:00:01 up
            ip addr add 10.201.0.1/24 dev br0; ip addr add 10.201.1.1/24 dev br0
        """
        for index, (host, addresses) in enumerate(hosts.items()):
            script += f"""
                ip netns add {host}; ip link add v{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {host}
                ip link set v{index} master br0 up; ip -n {host} link set lo up
                ip -n {host} link set eth0 address {get_mac_address(addresses[0])} up
                for address in {" ".join(addresses)}; do ip -n {host} addr add $address/24 dev eth0; done
                ip -n {host} route add 10.201.0.0/16 dev eth0; ip -n {host} -batch config/neighbors-eth0
            """
        run_shell(script + "ip -batch config/neighbors-br0")

    def _initialize(self) -> None:
        controllers = [node.addresses[0] for node in self.list_nodes("controller")]
        values = {
            "cluster.controllers": [f"{address}:7400" for address in controllers],
            "cluster.controller_admin_addresses": [f"{address}:7300" for address in controllers],
            "cluster.seeds": [f"{self.nodes[name].addresses[0]}:7400" for name in ("ingress-0", "sink-1")],
            "cluster.tls": self.profile.has_tls,
            "cluster.partition_count": self.profile.partition_count,
        }
        Path("config/init.toml").write_text(format_toml(values) + format_pipeline(0))
        self.run_command("cluster", "init", "--config", "config/init.toml").check_returncode()

    def _create_disk(self, node: Node) -> None:
        path, size = node.mount_point, f"{self.profile.disk_gib}g"
        path.mkdir()
        if self.profile.file_system == "tmpfs":
            run_shell(f"mount -t tmpfs -o size={size} data {path}")
        else:
            run_shell(f"truncate -s {size} {path}.image; mkfs.ext4 -q {path}.image; mount -o loop {path}.image {path}")

    def _build_etcd_command(self, node: Node) -> list[str]:
        url = f"{self._scheme}://{node.addresses[0]}"
        members = [f"{member.name}={self._scheme}://{member.addresses[0]}:2380" for member in self.list_nodes("etcd")]
        command = f"""
            etcd --name {node.name} --data-dir {node.data_directory} --initial-cluster {",".join(members)}
            --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379
            --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380
            --heartbeat-interval 50 --election-timeout 500 --pre-vote --snapshot-count 500
            --max-request-bytes 10485760 --logger zap --log-level error
        """
        for prefix in ("--", "--peer-") if self.profile.has_tls else ():
            command += f"""
                {prefix}client-cert-auth {prefix}trusted-ca-file cluster/tls/ca.pem
                {prefix}cert-file cluster/tls/{node.name}.pem {prefix}key-file cluster/tls/{node.name}.key
            """
        return command.split()

    def _write_config(self, node: Node) -> list[str]:
        values = self.profile.settings | {
            "node.name": node.name,
            "node.role": node.role,
            "node.host": node.host,
            "node.cluster_file": "../cluster/cluster.toml",
            "node.data_directory": f"../{node.data_directory}",
            "network.bind": [f"{address}:{node.port}" for address in node.addresses],
            "admin.bind": f"{node.addresses[0]}:{node.admin_port}",
        }
        if self.profile.has_tls:
            values["tls.ca_file"] = "../cluster/tls/ca.pem"
            values["tls.certificate_file"] = f"../cluster/tls/{node.name}.pem"
            values["tls.key_file"] = f"../cluster/tls/{node.name}.key"
        else:
            values |= {"network.allow_plaintext": True, "admin.allow_plaintext": True}
        if node.role == "controller":
            urls = [f"{self._scheme}://{member.addresses[0]}:2379" for member in self.list_nodes("etcd")]
            index = self.list_nodes("controller").index(node)
            values.pop("emulator.port_rates_mbit_s", None)
            values["etcd.urls"] = urls[index:] + urls[:index]
            values["controller.initial_map_file"] = "../cluster/initial.map"
            values["controller.expected_node_count"] = len(self.list_nodes_except("etcd", "proxy"))
        else:
            values["node.shard_count"] = self.profile.shard_count
        Path(f"config/{node.name}.toml").write_text(format_toml(values))
        return [self.program, "node", "run", "--config", f"config/{node.name}.toml"]

    def start_proxies(self) -> None:
        for node in self.list_nodes("proxy"):
            path = f"config/{node.name}.cfg"
            self.run_command("proxy", "config", f"--bind={node.addresses[0]}:443", "--output", path).check_returncode()
            node.command = ["haproxy", "-db", "-f", path]
            self.start_node(node)

    def issue_client_file(self, kind: str, tenant: str = "default") -> str:
        """The client connects through the proxies, if there are any."""
        options = [f"--proxy={node.addresses[0]}:443" for node in self.list_nodes("proxy")]
        path = Path(f"cluster/{kind}-{tenant}.toml")
        path.write_text(self.run_command("credential", "issue", "--kind", kind, "--tenant", tenant, *options).stdout)
        return str(path)

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role == role]

    def list_nodes_except(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role not in roles]

    def start_node(self, node: Node, *arguments: str) -> None:
        command = ["nsenter", f"--net=/run/netns/{node.host}", *node.command, *arguments]
        environment = os.environ | {"GOGC": "20", "GOMAXPROCS": "2"}
        with open(f"logs/{node.name}.log", "ab") as log, self._lock:
            node.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
            node.is_expected_running = True

    def stop_node(self, node: Node, signal_number: int = signal.SIGKILL) -> int:
        with self._lock:
            node.is_expected_running = False
        node.process.send_signal(signal_number)
        return node.process.wait()

    def take_exited_nodes(self) -> list[Node]:
        """Returns the nodes that have exited without `stop_node`, each once."""
        with self._lock:
            nodes = [n for n in self.nodes.values() if n.is_expected_running and n.process.poll() is not None]
            for node in nodes:
                node.is_expected_running = False
        return nodes

    def wipe_disk(self, node: Node) -> None:
        shutil.rmtree(node.data_directory, ignore_errors=True)

    def cut_power(self, nodes: list[Node]) -> None:
        """Stops the nodes, and discards their file systems' dirty pages and uncommitted journal."""
        for node in nodes:
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            descriptor = os.open(node.mount_point, os.O_RDONLY)
            # The request must never reach a file system of the machine itself.
            assert os.path.ismount(node.mount_point) and os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        for node in nodes:
            self.stop_node(node)
        for node in nodes:
            # The kernel closes the files of an io_uring after the process has exited.
            path = node.mount_point
            run_shell(f"until umount {path} 2>/dev/null; do sleep 0.05; done; mount -o loop {path}.image {path}")

    def drop_packets(self, table: str, pairs: list[AddressPair]) -> None:
        def format_match(key: str, addresses: list[str]) -> str:
            return f"ip {key} {{ {', '.join(set(addresses))} }} " if addresses else ""

        rules = "".join(f"{format_match('saddr', pair[0])}{format_match('daddr', pair[1])}drop;" for pair in pairs)
        chains = [
            f"chain c_{hook} {{ type filter hook {hook} priority 0; {rules} }}\n" for hook in ("prerouting", "output")
        ]
        subprocess.run(
            ["nft", "-f", "-"], input=f"table bridge {table} {{\n{''.join(chains)}}}\n", text=True, check=True
        )

    def restore_packets(self, table: str) -> None:
        subprocess.run(["nft", "delete", "table", "bridge", table], check=True)

    def build_command(self, *arguments: object, client_file: str = ADMIN_FILE) -> list[str]:
        return [self.program, *map(str, arguments), "--cluster", client_file]

    def run_command(
        self, *arguments: object, client_file: str = ADMIN_FILE, timeout_s: float = 90
    ) -> subprocess.CompletedProcess[str]:
        """A timeout gives the exit status 124."""
        command = self.build_command(*arguments, client_file=client_file)
        try:
            return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"no exit within {timeout_s} s")

    def list_streams(self) -> list[dict[str, Any]]:
        return json.loads(self.run_command("stream", "list", "--format", "json").stdout or "[]")

    def wait_until_healthy(self, timeout_s: float) -> bool:
        return wait_until(lambda: self.run_command("status").returncode == 0, timeout_s)

    def request_admin(self, node: Node, path: str, body: object = None, timeout_s: float = 2) -> Any:
        """Returns None unless the node answers with status 200 within `timeout_s`."""
        address = node.addresses[0], node.admin_port
        if self.profile.has_tls:
            context = ssl.create_default_context(cafile="cluster/tls/ca.pem")
            connection = http.client.HTTPSConnection(*address, timeout=timeout_s, context=context)
        else:
            connection = http.client.HTTPConnection(*address, timeout=timeout_s)
        credential = tomllib.loads(Path("cluster/client.toml").read_text())["credentials"]["admin"]
        headers = {"Authorization": f"Bearer {credential}", "Content-Type": "application/json"}
        try:
            connection.request(*(("GET", path, None) if body is None else ("POST", path, json.dumps(body))), headers)
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def find_leader(self) -> Node | None:
        controllers = self.list_nodes("controller")
        return next((n for n in controllers if (self.request_admin(n, "/status") or {}).get("is_leader")), None)


def format_toml(values: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
