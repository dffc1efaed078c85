"""The client configuration and the map service."""

import random
import ssl
import time
import tomllib
import zlib
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from .encoding import Error, Reader, pack
from .transport import SILENCE_TIMEOUT_S, Address, Link, Service

T = TypeVar("T")

_FOLLOW_MAP, _MAP_FRAGMENT = 1, 2
_MAP_FORMAT_VERSION = 1
_ACTIVE, _LOST = 0, 2


@dataclass(frozen=True)
class Partition:
    is_lost: bool
    primary: tuple[Address, ...]
    """The primary's addresses; empty if there is none."""


@dataclass(frozen=True)
class ClusterMap:
    ingress_partitions: list[Partition]
    sink_partitions: list[Partition]

    def get_partition(self, tenant: str, stream_name: str) -> int:
        return _compute_crc32c(f"{tenant}\0{stream_name}".encode()) % len(self.ingress_partitions)


class Cluster:
    """`path` is a cluster directory or a client configuration file."""

    def __init__(self, path: str | Path, timeout_s: float = 60) -> None:
        path = Path(path, "client.toml") if Path(path).is_dir() else Path(path)
        config = tomllib.loads(path.read_text("utf-8-sig"))
        self.timeout_s = timeout_s
        self._credentials: dict[str, str] = config["credentials"]
        self._seeds = [(host.strip("[]"), int(port)) for host, port in (s.rsplit(":", 1) for s in config["seeds"])]
        # A credential is "ep1.KIND.TENANT.ID.SIGNATURE".
        tenant_credential = self._credentials.get("tap") or self._credentials.get("consumer")
        self.tenant = tenant_credential.split(".")[2] if tenant_credential else "default"
        self._tls = None
        if "ca_file" in config:
            # The authority signs for this cluster only.
            self._tls = ssl.create_default_context(cafile=path.parent / config["ca_file"])
            self._tls.check_hostname = False

    def connect(self, addresses: tuple[Address, ...], service: Service, credential_kind: str) -> Link:
        if not (credential := self._credentials.get(credential_kind) or self._credentials.get("admin")):
            raise Error(f"the client configuration has no credentials.{credential_kind}")
        return Link(random.choice(addresses), service, credential, self._tls)

    def fetch_map(self, credential_kind: str) -> ClusterMap:
        """Asks a random seed for a snapshot."""
        with closing(self.connect(tuple(self._seeds), Service.MAP, credential_kind)) as link:
            link.send_message(_FOLLOW_MAP, pack("Q", 0))
            update = b""
            while True:
                message = link.wait_for_message(SILENCE_TIMEOUT_S)
                if message.type == _MAP_FRAGMENT:
                    is_last, update = message.body[0], update + message.body[1:]
                    if is_last:
                        return _decode_snapshot(update)

    def run_with_retries(self, attempt: Callable[[], T]) -> T:
        deadline = time.monotonic() + self.timeout_s
        while True:
            try:
                return attempt()
            except OSError as error:
                if time.monotonic() > deadline:
                    raise Error(f"no progress for {self.timeout_s} s: {error}") from error
            time.sleep(random.uniform(0.02, 0.2))


def get_primary(partitions: list[Partition], index: int) -> tuple[Address, ...]:
    if partitions[index].is_lost:
        raise Error(f"every copy of partition {index} is lost")
    if not partitions[index].primary:
        raise ConnectionError(f"partition {index} has no primary")
    return partitions[index].primary


def _compute_crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def _decode_snapshot(update: bytes) -> ClusterMap:
    if update[0] != _MAP_FORMAT_VERSION:
        raise Error(f"the cluster map has the unknown format {update[0]}")
    reader = Reader(zlib.decompress(update[5:]))
    reader.read_numbers("QQQ")

    def read_delta(read_element: Callable[[], T]) -> list[T]:
        size = reader.read_number("I")
        changes = dict(reader.read_list(lambda: (reader.read_number("I"), read_element())))
        return [changes[index] for index in range(size)]

    def read_address() -> Address:
        return reader.read_string(), reader.read_number("H")

    def read_node_shards() -> list[tuple[Address, ...]]:
        for _field in ("name", "role", "zone"):
            reader.read_string()
        reader.read_numbers("QB")
        shards = reader.read_list(lambda: tuple(reader.read_list(read_address)))
        reader.read_string()
        return shards

    nodes = read_delta(read_node_shards)

    def read_partition() -> Partition:
        _, state = reader.read_numbers("IB")
        holders = reader.read_list(lambda: reader.read_numbers("HHQB"))
        return Partition(state == _LOST, nodes[holders[0][0]][holders[0][1]] if state == _ACTIVE else ())

    return ClusterMap(read_delta(read_partition), read_delta(read_partition))
