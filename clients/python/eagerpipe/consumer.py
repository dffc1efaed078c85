"""The consumer service."""

import json
import select
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .cluster import Cluster
from .encoding import Error, Reader, pack, pack_string
from .transport import DATA_TYPE, PING_INTERVAL_S, Address, Link, Message, Service

_SUBSCRIBE, _READ_PARTITIONS = 1, 2
_SUBSCRIPTION_REFUSED, _RESULT_HEADER, _PARTITIONS_CAUGHT_UP, _PARTITIONS_UNAVAILABLE = range(5, 9)
_MAX_CURSOR_COUNT = 4096


@dataclass
class Result:
    """One chunk's events."""

    tenant: str
    stream_name: str
    generation: int
    sequence: int
    is_last: bool
    lines: bytes = b""

    def parse_events(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.lines.splitlines()]


class _Subscription:
    """Any failure drops every link; the cursors make the next attempt exact."""

    def __init__(self, cluster: Cluster, stream_name: str, cursors: dict[int, int]) -> None:
        self._cluster = cluster
        self._stream_name = stream_name
        self._cursors = cursors
        self._lagging_partitions: set[int] | None = None
        self._links: list[Link] = []
        # Per link, the arriving result's header and its bytes so far.
        self._headers: dict[Link, tuple[int, int, Result, int]] = {}
        self._lines: dict[Link, bytearray] = {}

    def is_caught_up(self) -> bool:
        return self._lagging_partitions == set()

    def close(self) -> None:
        while self._links:
            self._links.pop().close()
        self._headers.clear()
        self._lines.clear()

    def wait_for_result(self) -> Result | None:
        """Returns None after progress of another kind."""
        try:
            if not self._links:
                self._connect()
            while not (link := next((link for link in self._links if link.inbox), None)):
                self._receive_frames()
            return self._handle_message(link, link.inbox.popleft())
        except OSError:
            self.close()
            raise

    def _connect(self) -> None:
        tenant = self._cluster.tenant
        cluster_map = self._cluster.fetch_map("consumer")
        partitions = set(range(len(cluster_map.sink_partitions)))
        if self._stream_name:
            partitions = {cluster_map.get_partition(tenant, self._stream_name)}
        if self._lagging_partitions is None:
            self._lagging_partitions = set(partitions)
        partitions_by_primary: dict[tuple[Address, ...], list[int]] = defaultdict(list)
        for partition in partitions:
            partitions_by_primary[cluster_map.get_primary(Service.CONSUMER, partition)].append(partition)
        for link_partitions in partitions_by_primary.values():
            link = self._cluster.connect_to_primary(cluster_map, Service.CONSUMER, link_partitions[0])
            self._links.append(link)
            cursors = [pack("HQ", partition, self._cursors.get(partition, 0)) for partition in link_partitions]
            link.send_message(_SUBSCRIBE, pack("Q", 0) + pack_string(tenant) + pack_string(self._stream_name))
            for start in range(0, len(cursors), _MAX_CURSOR_COUNT):
                part = cursors[start : start + _MAX_CURSOR_COUNT]
                link.send_message(_READ_PARTITIONS, pack("I", len(part)) + b"".join(part))

    def _receive_frames(self) -> None:
        ready = [link for link in self._links if link.has_buffered_input()]
        ready += select.select(self._links, [], [], 0 if ready else PING_INTERVAL_S)[0]
        for link in self._links:
            if link in ready:
                link.receive_frame()
            else:
                link.check_liveness()

    def _handle_message(self, link: Link, message: Message) -> Result | None:
        reader = Reader(message.body)
        if message.type == _SUBSCRIPTION_REFUSED:
            raise Error(reader.read_string())
        if message.type == _PARTITIONS_UNAVAILABLE:
            raise ConnectionError("some sink partitions are unavailable")
        if message.type == _PARTITIONS_CAUGHT_UP and self._lagging_partitions is not None:
            self._lagging_partitions -= set(reader.read_list(lambda: reader.read_number("H")))
        elif message.type == _RESULT_HEADER:
            partition, index = reader.read_numbers("HQ")
            result = Result(reader.read_string(), reader.read_string(), *reader.read_numbers("IQ?"))
            self._headers[link] = (partition, index, result, reader.read_number("Q"))
            self._lines[link] = bytearray()
            return self._take_result(link)
        elif message.type == DATA_TYPE:
            self._lines[link] += message.body
            return self._take_result(link)
        return None

    def _take_result(self, link: Link) -> Result | None:
        partition, index, result, byte_count = self._headers[link]
        if len(self._lines[link]) < byte_count or index <= self._cursors.get(partition, 0):
            return None
        self._cursors[partition] = index
        result.lines = bytes(self._lines.pop(link))
        return result


def read_results(
    cluster: Cluster, stream_name: str = "", follow: bool = False, cursors: dict[int, int] | None = None
) -> Iterator[Result]:
    """Yields the tenant's results after `cursors`, a partition's last index each, which it updates as it goes."""
    subscription = _Subscription(cluster, stream_name, {} if cursors is None else cursors)
    try:
        while follow or not subscription.is_caught_up():
            if result := cluster.run_with_retries(subscription.wait_for_result):
                yield result
    finally:
        subscription.close()
