"""The client configuration and the map service."""

import os
import random
import socket
import ssl
import time
import tomllib
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from .crc32c import compute_crc32c
from .encoding import Error, Reader, pack
from .fork_locks import create_fork_lock, start_thread
from .transport import POLL_INTERVAL_S, SILENCE_TIMEOUT_S, Address, Link, Service

T = TypeVar("T")

_FOLLOW_MAP, _MAP_FRAGMENT = 1, 2
_WATCH_PRIMARIES = 1
_MAX_HINT_COUNT = 4096
_TERMS_PER_EPOCH = 1024
_MAP_FORMAT_VERSION = 1
_ACTIVE, _LOST = 0, 2
# A proxy routes these placeholders to ingress and sink shards.
_PROXY_SEEDS = [("seed", number) for number in range(1, 9)]
# A paused node or a dead port never answers. These bound the time for which it delays other attempts.
_NEXT_ADDRESS_DELAY_S = 0.25
_PRIMARY_CHECK_INTERVAL_S = 0.5
# Busy replies can last for hours, and reach every tap of a cluster.
MAP_POLL_INTERVAL_S = 2.0
# All three grow by the last handshake's duration, up to this, because further attempts add to a congestion.
_MAX_DELAY_EXTENSION_S = 2.0
# Each map that times out doubles the next one's timeout, up to this, because abandoned maps stay in a link's queue.
_MAX_MAP_TIMEOUT_S = 24.0
_RENEWAL_INTERVAL_S = 1.0

# In an instance, it would keep a Cluster from being pickled.
_map_lock = create_fork_lock()


@dataclass(frozen=True)
class Partition:
    is_lost: bool
    primary: tuple[Address, ...]
    """The primary's addresses; empty if there is none."""
    primary_indexes: tuple[int, ...]
    """Those of its node and its shard; empty if there is none."""
    term: int
    """The epoch, or the later term in which the holders have elected the primary."""
    holder_indexes: tuple[tuple[int, ...], ...]


@dataclass(frozen=True)
class ClusterMap:
    version: int
    ingress_partitions: list[Partition]
    sink_partitions: list[Partition]
    node_shards: list[list[tuple[Address, ...]]]

    def get_partition(self, tenant: str, stream_name: str) -> int:
        return compute_crc32c(f"{tenant}\0{stream_name}".encode()) % len(self.ingress_partitions)

    def get_partitions(self, service: Service) -> list[Partition]:
        return self.ingress_partitions if service == Service.TAP else self.sink_partitions

    def get_primary(self, service: Service, index: int) -> tuple[Address, ...]:
        partition = self.get_partitions(service)[index]
        if partition.is_lost:
            raise Error(f"every copy of partition {index} is lost")
        if not partition.primary:
            raise ConnectionError(f"partition {index} has no primary")
        return partition.primary


class Cluster:
    """`path` is a cluster directory or a client configuration file."""

    def __init__(self, path: str | Path, timeout_s: float = 60) -> None:
        path = Path(path, "client.toml") if Path(path).is_dir() else Path(path)
        config = _read_config(path)
        self._path = path.absolute() if path.is_file() else None
        self._renewal_time = 0.0
        self.timeout_s = timeout_s
        self._credentials: dict[str, str] = config["credentials"]
        proxies = config.get("proxy", [])
        self._proxies = [_parse_address(text) for text in ([proxies] if isinstance(proxies, str) else proxies)]
        if self._proxies and "ca_file" not in config:
            raise Error(f"{path}: proxy needs ca_file, because a proxy routes by the TLS server name")
        self._preferred_proxy: Address | None = None
        self._seeds = list(_PROXY_SEEDS) if self._proxies else [_parse_address(text) for text in config["seeds"]]
        # A credential is "ep1.KIND.TENANT.ID.SIGNATURE".
        tenant_credential = next(filter(None, map(self._credentials.get, ("tap", "consumer", "analyst"))), None)
        self.tenant = tenant_credential.split(".")[2] if tenant_credential else "default"
        self._map = ClusterMap(0, [], [], [])
        self._map_requests: dict[tuple[int, str], Future[ClusterMap]] = {}
        self._searches: dict[tuple[int, Service, tuple[int, ...]], Future[None]] = {}
        self._next_map_time = self._poll_time = self._delay_extension_s = 0.0
        self._map_timeout_s = SILENCE_TIMEOUT_S
        # Those of the primary that has last been silent or busy. It is the last source of a map.
        self._silent_addresses: tuple[Address, ...] = ()
        self._tls = None
        if "ca_file" in config:
            # The authority signs for this cluster only.
            self._tls = ssl.create_default_context(cafile=path.parent / config["ca_file"])
            self._tls.check_hostname = False

    def __getstate__(self) -> dict[str, object]:
        """A request has a lock, and belongs to this process."""
        return self.__dict__ | {"_map_requests": {}, "_searches": {}}

    def connect(self, addresses: tuple[Address, ...], service: Service, credential_kind: str) -> Link:
        open_link = partial(self._open_link, service=service, credential=self._get_credential(credential_kind))
        link = _try_addresses(_shuffle(addresses), open_link, self._delay_extension_s)
        link.get_credential = partial(self._get_credential, credential_kind)
        return link

    def _get_credential(self, kind: str) -> str:
        if self._path and time.monotonic() > self._renewal_time:
            self._renewal_time = time.monotonic() + _RENEWAL_INTERVAL_S
            self._read_renewed_credentials(self._path)
        kinds = (kind, "analyst", "admin") if kind == "consumer" else (kind, "admin")
        if not (credential := next(filter(None, map(self._credentials.get, kinds)), None)):
            raise Error(f"the client configuration has no credentials.{kind}")
        return credential

    def _read_renewed_credentials(self, path: Path) -> None:
        """A renewed credential differs only in its signature, which begins with the generation of a later secret."""
        with suppress(OSError, ValueError, KeyError):  # The file may be in the middle of its replacement.
            credentials = _read_config(path)["credentials"]
            for kind, credential in self._credentials.items():
                claims, generation = _split_credential(credential)
                new_claims, new_generation = _split_credential(credentials[kind])
                if new_claims == claims and new_generation > generation:
                    self._credentials[kind] = credentials[kind]

    def _open_link(self, address: Address, service: Service, credential: str) -> Link:
        start_time = time.monotonic()
        open_link = partial(Link, address, service, credential, self._tls)
        if self._proxies:
            # A failed proxy looks like a failed node, so each connection may try all of them.
            proxies = sorted(
                _shuffle(_resolve_addresses(self._proxies)), key=lambda item: item == self._preferred_proxy
            )
            link = _try_addresses(proxies, open_link, self._delay_extension_s)
            self._preferred_proxy = link.proxy
        else:
            link = open_link()
        self._delay_extension_s = min(time.monotonic() - start_time, _MAX_DELAY_EXTENSION_S)
        return link

    def connect_to_primary(self, cluster_map: ClusterMap, service: Service, partition: int) -> Link:
        """This and the link raise ConnectionError before their timeouts if a silent primary is replaced."""
        credential_kind = service.name.lower()
        addresses = cluster_map.get_primary(service, partition)
        map_request: Future[ClusterMap] | None = None
        next_request_time = 0.0

        def check_primary() -> None:
            nonlocal map_request, next_request_time
            self._silent_addresses = addresses
            if map_request and map_request.done():
                map_request = None
                next_request_time = time.monotonic() + _PRIMARY_CHECK_INTERVAL_S + self._delay_extension_s
            if self._map.get_primary(service, partition) != addresses:
                raise ConnectionError(f"partition {partition} has a new primary")
            if not map_request and time.monotonic() >= next_request_time:
                map_request = self._start_map_request(credential_kind)
                self.search_primaries(service, [partition])

        attempt = run_in_thread(partial(self.connect, addresses, service, credential_kind))
        try:
            wait([attempt], _PRIMARY_CHECK_INTERVAL_S + self._delay_extension_s)
            while not attempt.done():
                check_primary()
                wait([attempt], POLL_INTERVAL_S)
        except BaseException:
            attempt.add_done_callback(close_link)
            raise
        link = attempt.result()
        link.handle_silence = check_primary
        return link

    def search_primaries(self, service: Service, partitions: Iterable[int]) -> None:
        """Asks the partitions' other holders in the background, and enters an elected primary into the known map."""
        requests = defaultdict(list)
        for index in partitions:
            partition = self._map.get_partitions(service)[index]
            for holder in partition.holder_indexes:
                if partition.primary and holder != partition.primary_indexes:
                    requests[holder].append(index)
        with _map_lock:
            for holder, indexes in requests.items():
                key = (os.getpid(), service, holder)
                if (search := self._searches.get(key)) is None or search.done():
                    self._searches[key] = run_in_thread(partial(self._ask_holder, service, holder, indexes))

    def _ask_holder(self, service: Service, holder: tuple[int, ...], partitions: list[int]) -> None:
        addresses = self._map.node_shards[holder[0]][holder[1]]
        start_time = time.monotonic()
        with suppress(OSError), closing(self.connect(addresses, Service.LOCATOR, service.name.lower())) as link:
            for start in range(0, len(partitions), _MAX_HINT_COUNT):
                part = partitions[start : start + _MAX_HINT_COUNT]
                link.send_message(_WATCH_PRIMARIES, pack(f"I{len(part)}H", len(part), *part))
                reader = Reader(link.wait_for_message(SILENCE_TIMEOUT_S).body)
                self._apply_hints(service, reader.read_list(partial(reader.read_numbers, "HIHH")))
        # Like maps, searches take at most half of the link's time.
        time.sleep(time.monotonic() - start_time)

    def _apply_hints(self, service: Service, hints: list[tuple[int, ...]]) -> None:
        with _map_lock:
            partitions, nodes = self._map.get_partitions(service), self._map.node_shards
            for index, term, node, shard in hints:
                known = partitions[index]
                is_later_term = known.term < term < (known.term // _TERMS_PER_EPOCH + 1) * _TERMS_PER_EPOCH
                if known.primary and is_later_term and shard < len(nodes[node]):
                    partitions[index] = replace(
                        known, primary=nodes[node][shard], primary_indexes=(node, shard), term=term
                    )

    def get_known_map(self) -> ClusterMap:
        return self._map

    def fetch_map(self, credential_kind: str) -> ClusterMap:
        return self._start_map_request(credential_kind).result()

    def poll_map(self, credential_kind: str, busy_addresses: tuple[Address, ...]) -> ClusterMap:
        """Returns the known map. If no caller has recently requested one, it starts a request for a later call."""
        now = time.monotonic()
        if now > max(self._poll_time, self._next_map_time) + MAP_POLL_INTERVAL_S + self._delay_extension_s:
            self._poll_time, self._silent_addresses = now, busy_addresses
            self._start_map_request(credential_kind)
        return self._map

    def _start_map_request(self, credential_kind: str) -> Future[ClusterMap]:
        """Concurrent callers share one request, so that many taps do not fill a slow link with maps."""
        with _map_lock:
            key = (os.getpid(), credential_kind)  # A forked process has no thread for its parent's request.
            if (request := self._map_requests.get(key)) is None or request.done():
                request = self._map_requests[key] = run_in_thread(partial(self._request_map, credential_kind))
        return request

    def _request_map(self, credential_kind: str) -> ClusterMap:
        """Asks any seed, so a retry does not depend on one whose map is outdated, and then any known primary."""
        time.sleep(max(0, self._next_map_time - time.monotonic()))
        known_map = self._map
        partitions = known_map.ingress_partitions + known_map.sink_partitions
        nodes = list({partition.primary[0] for partition in partitions if partition.primary})
        sources = sorted(_shuffle(nodes) + _shuffle(self._seeds), key=lambda item: item not in self._silent_addresses)
        while True:
            # Only the handshakes overlap, because a map can take seconds.
            link = _try_addresses(
                sources, lambda source: self.connect((source,), Service.MAP, credential_kind), self._delay_extension_s
            )
            start_time = time.monotonic()
            try:
                with closing(link):
                    update = _fetch_update(link, known_map.version, self._map_timeout_s)
                break
            except OSError as error:
                if isinstance(error, TimeoutError):
                    self._map_timeout_s = min(2 * self._map_timeout_s, _MAX_MAP_TIMEOUT_S)
                if not (sources := [source for source in sources if source != link.address]):
                    raise
        # Maps take at most half of the link's time.
        self._next_map_time = 2 * time.monotonic() - start_time
        self._map_timeout_s = SILENCE_TIMEOUT_S
        new_map = _apply_update(known_map, update) if update else known_map
        with _map_lock:
            self._map = new_map if new_map.version > self._map.version else self._map
            return self._map

    def run_with_retries(self, attempt: Callable[[], T]) -> T:
        """The timeout starts at the first failure."""
        failure_time = None
        while True:
            try:
                return attempt()
            except OSError as error:
                failure_time = failure_time or time.monotonic()
                self.check_timeout(time.monotonic() - failure_time, error)
            time.sleep(draw_retry_delay_s())

    def check_timeout(self, elapsed_s: float, cause: Exception) -> None:
        if elapsed_s > self.timeout_s:
            raise Error(f"no progress for {self.timeout_s} s: {cause}") from cause


def _fetch_update(link: Link, known_version: int, timeout_s: float) -> bytes:
    """Returns nothing if the node has no newer map."""
    link.silence_timeout_s = timeout_s
    link.send_message(_FOLLOW_MAP, pack("Q", known_version))
    if known_version > 0:
        link.wait_for_immediate_answer(timeout_s)
        if all(message.type != _MAP_FRAGMENT for message in link.inbox):
            return b""
    update = b""
    while True:
        message = link.wait_for_message(timeout_s)
        if message.type == _MAP_FRAGMENT:
            is_last, update = message.body[0], update + message.body[1:]
            if is_last:
                return update


def draw_retry_delay_s() -> float:
    return random.uniform(0.02, 0.2)


def _read_config(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text("utf-8-sig"))


def _split_credential(credential: str) -> tuple[str, int]:
    """Returns what it claims, and the generation of the secret that has signed it."""
    claims, _, signature = credential.rpartition(".")
    return claims, int(signature.rpartition("-")[0] or 0)


def _parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host.strip("[]"), int(port)


def _resolve_addresses(addresses: Sequence[Address]) -> list[Address]:
    """Returns all numeric addresses of the names that can be resolved."""
    resolved: set[Address] = set()
    for host, port in addresses:
        with suppress(socket.gaierror):
            resolved |= {(entry[4][0], port) for entry in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)}
    if not resolved:
        raise ConnectionError(f"cannot resolve {', '.join(host for host, _ in addresses)}")
    return list(resolved)


def _shuffle(addresses: Sequence[Address]) -> list[Address]:
    return random.sample(addresses, len(addresses))


def _try_addresses(addresses: Sequence[Address], connect: Callable[[Address], Link], delay_extension_s: float) -> Link:
    """Returns the first link of overlapping attempts, last address first, and closes the others."""
    untried_addresses = list(addresses)
    attempts: set[Future[Link]] = set()
    last_error: OSError = ConnectionError("the client configuration has no seeds")
    try:
        while untried_addresses or attempts:
            if untried_addresses:
                attempts.add(run_in_thread(partial(connect, untried_addresses.pop())))
            for attempt in wait(attempts, _NEXT_ADDRESS_DELAY_S + delay_extension_s, FIRST_COMPLETED).done:
                attempts.remove(attempt)
                try:
                    return attempt.result()
                except OSError as error:
                    last_error = error
        raise last_error
    finally:
        for attempt in attempts:
            attempt.add_done_callback(close_link)


def run_in_thread(function: Callable[[], T]) -> Future[T]:
    """Unlike an executor's thread, a daemon thread does not delay the exit of the process."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    start_thread(run)
    return future


def close_link(attempt: Future[Link]) -> None:
    if not attempt.exception():
        attempt.result().close()


def _apply_update(known_map: ClusterMap, update: bytes) -> ClusterMap:
    """`update` is a snapshot, or changes `known_map`."""
    if update[0] != _MAP_FORMAT_VERSION:
        raise Error(f"the cluster map has the unknown format {update[0]}")
    reader = Reader(zlib.decompress(update[5:]))
    _, _, version = reader.read_numbers("QQQ")

    def read_delta(known_elements: list[T], read_element: Callable[[], T]) -> list[T]:
        size = reader.read_number("I")
        changes = dict(reader.read_list(lambda: (reader.read_number("I"), read_element())))
        return [changes[index] if index in changes else known_elements[index] for index in range(size)]

    def read_address() -> Address:
        return reader.read_string(), reader.read_number("H")

    def read_node_shards() -> list[tuple[Address, ...]]:
        for _field in ("name", "role", "zone"):
            reader.read_string()
        reader.read_numbers("QB")
        shards = reader.read_list(lambda: tuple(reader.read_list(read_address)))
        reader.read_string()
        return shards

    nodes = read_delta(known_map.node_shards, read_node_shards)

    def read_partition() -> Partition:
        epoch, state = reader.read_numbers("IB")
        holders = tuple(reader.read_list(lambda: reader.read_numbers("HHQB")[:2]))
        return Partition(state == _LOST, (), holders[0] if state == _ACTIVE else (), epoch, holders)

    def resolve_primary(partition: Partition) -> Partition:
        """The addresses of an unchanged primary may have changed."""
        indexes = partition.primary_indexes
        addresses = nodes[indexes[0]][indexes[1]] if indexes else ()
        return partition if addresses == partition.primary else replace(partition, primary=addresses)

    def read_partitions(known_partitions: list[Partition]) -> list[Partition]:
        return [resolve_primary(partition) for partition in read_delta(known_partitions, read_partition)]

    ingress_partitions = read_partitions(known_map.ingress_partitions)
    return ClusterMap(version, ingress_partitions, read_partitions(known_map.sink_partitions), nodes)
