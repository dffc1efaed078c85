"""A reader's links to the primaries of its sink partitions."""

import time
from collections import defaultdict
from concurrent.futures import Future
from functools import partial

from .cluster import Cluster, ClusterMap, close_link, draw_retry_delay_s, run_in_thread
from .encoding import pack, pack_string
from .transport import PING_INTERVAL_S, Address, Link, Message, Service

_SUBSCRIBE, _READ_PARTITIONS = 1, 2
_MAX_CURSOR_COUNT = 4096
_THREAD_POLL_INTERVAL_S = 0.01


class SinkLinks:
    """Keeps each partition requested from its cursor on. Threads connect, so open links are served meanwhile."""

    def __init__(self, cluster: Cluster, stream_name: str, cursors: dict[int, int]) -> None:
        self._cluster = cluster
        self._cursors = cursors
        self._subscription = (
            pack("Q", 0) + pack_string(cluster.tenant) + pack_string(stream_name) + pack("???", False, True, True)
        )
        self._fetch_map = partial(cluster.fetch_map, "consumer")
        self._map = cluster.run_with_retries(self._fetch_map)
        self.partitions = set(range(len(self._map.sink_partitions)))
        if stream_name:
            self.partitions = {self._map.get_partition(cluster.tenant, stream_name)}
        self.lost_partitions: set[int] = set()
        self._links: dict[tuple[Address, ...], Link] = {}
        self._connections: dict[tuple[Address, ...], Future[Link]] = {}
        self._readers: dict[int, Link] = {}
        self._delivering_links: set[Link] = set()
        # Those whose primary has failed or refused them since they were last served.
        self._failed_partitions: set[int] = set()
        self._map_request: Future[ClusterMap] | None = None
        self._next_map_time = time.monotonic() + draw_retry_delay_s()
        # This clock stands while the application has control.
        self._waiting_time_s = 0.0
        # By that clock, since when each partition has not been served.
        self._failure_times = dict.fromkeys(self.partitions, 0.0)
        self._last_error: OSError = ConnectionError("some sink partitions are unavailable")
        self._request_partitions()

    def close(self) -> None:
        for link in self._links.values():
            link.close()
        for connection in self._connections.values():
            connection.add_done_callback(close_link)

    def mark_served(self, partition: int) -> None:
        self._failure_times.pop(partition, None)
        self._failed_partitions.discard(partition)

    def mark_delivering(self, link: Link) -> None:
        self._delivering_links.add(link)

    def release_partition(self, link: Link, partition: int) -> None:
        if self._readers.get(partition) is link:
            del self._readers[partition]
            self._failed_partitions.add(partition)
            self._failure_times.setdefault(partition, self._waiting_time_s)

    def poll_message(self) -> tuple[Link, Message] | None:
        """Waits about a second at most."""
        for link in self._links.values():
            if link.inbox:
                return link, link.inbox.popleft()
        start_time = time.monotonic()
        if is_reconnecting := len(self._readers) < len(self.partitions):
            self._continue_reconnecting()
        Link.wait_for_sockets(self._links.values(), _THREAD_POLL_INTERVAL_S if is_reconnecting else PING_INTERVAL_S)
        for addresses, link in list(self._links.items()):
            try:
                link.exchange_frames()
            except OSError as error:
                self._last_error = error
                self._drop_link(self._links.pop(addresses))
        self._waiting_time_s += time.monotonic() - start_time
        return None

    def _drop_link(self, link: Link) -> None:
        link.close()
        for partition in [partition for partition, reader in self._readers.items() if reader is link]:
            if link in self._delivering_links:  # It may have waited behind the backlog of the others.
                self.mark_served(partition)
            self.release_partition(link, partition)
        self._delivering_links.discard(link)

    def _continue_reconnecting(self) -> None:
        if not self._map_request and time.monotonic() > self._next_map_time:
            self._map_request = run_in_thread(self._fetch_map)
            self._cluster.search_primaries(Service.CONSUMER, self._failed_partitions - self._readers.keys())
        connected = [addresses for addresses, connection in self._connections.items() if connection.done()]
        for addresses in connected:
            try:
                link = self._links[addresses] = self._connections.pop(addresses).result()
                link.send_message(_SUBSCRIBE, self._subscription)
                self._request_partitions(may_connect=False)
            except OSError as error:
                self._last_error = error
                primaries = self._map.sink_partitions
                self._failed_partitions.update(i for i in self.partitions if primaries[i].primary == addresses)
        if (request := self._map_request) and request.done():
            self._map_request, self._next_map_time = None, time.monotonic() + draw_retry_delay_s()
            try:
                self._map = request.result()
            except OSError as error:
                self._last_error = error
            self._request_partitions()

    def _request_partitions(self, may_connect: bool = True) -> None:
        cursors_by_link = defaultdict(list)
        self.lost_partitions.clear()
        for partition in self.partitions - self._readers.keys():
            state = self._map.sink_partitions[partition]
            if state.is_lost:
                self.lost_partitions.add(partition)
                self.mark_served(partition)
            failure_time = self._failure_times.setdefault(partition, self._waiting_time_s)
            self._cluster.check_timeout(self._waiting_time_s - failure_time, self._last_error)
            if link := self._links.get(state.primary):
                self._readers[partition] = link
                cursors_by_link[link].append(pack("HQ", partition, self._cursors.get(partition, 0)))
            elif may_connect and state.primary and state.primary not in self._connections:
                connect = partial(self._cluster.connect, state.primary, Service.CONSUMER, "consumer")
                self._connections[state.primary] = run_in_thread(connect)
        for link, cursors in cursors_by_link.items():
            for start in range(0, len(cursors), _MAX_CURSOR_COUNT):
                part = cursors[start : start + _MAX_CURSOR_COUNT]
                link.send_message(_READ_PARTITIONS, pack("I", len(part)) + b"".join(part))
