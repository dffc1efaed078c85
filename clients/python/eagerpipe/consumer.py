"""The consumer service."""

import json
import logging
import select
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from .cluster import Cluster
from .encoding import Error, Reader, pack, pack_string
from .transport import DATA_TYPE, PING_INTERVAL_S, Address, Link, Message, Service

_SUBSCRIBE, _READ_PARTITIONS = 1, 2
_SUBSCRIPTION_REFUSED, _RESULT_HEADER, _PARTITIONS_CAUGHT_UP, _PARTITIONS_UNAVAILABLE = range(5, 9)
_RESULTS_MISSING = 9
_MAX_CURSOR_COUNT = 4096
_MISSING_CAUSES = ("deleted", "recovered", "lost")


@dataclass
class Result:
    """One chunk's events, or a piece of them: if `is_partial`, the stream's next result has more of that chunk."""

    tenant: str
    stream_name: str
    generation: int
    sequence: int
    is_last: bool
    lines: bytes = b""
    is_partial: bool = False

    def parse_events(self) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.lines.splitlines()]


@dataclass
class MissingResults:
    """Results that the sink cannot send. `cause` is "deleted", "recovered" or "lost"; unknown fields are empty or 0."""

    cause: str
    partition: int
    tenant: str = ""
    stream_name: str = ""
    generation: int = 0
    first_sequence: int = 0
    last_sequence: int = 0


@dataclass
class _Header:
    partition: int
    index: int
    result: Result
    byte_count: int
    piece_index: int
    continues_line: bool


class _Subscription:
    """Any failure drops every link; the cursors make the next attempt exact."""

    def __init__(
        self, cluster: Cluster, stream_name: str, cursors: dict[int, int], on_missing: Callable[[MissingResults], None]
    ) -> None:
        self._cluster = cluster
        self._stream_name = stream_name
        self._cursors = cursors
        self._on_missing = on_missing
        self._lagging_partitions: set[int] | None = None
        self._links: list[Link] = []
        # Per link, the arriving result's header and its bytes so far.
        self._headers: dict[Link, _Header] = {}
        self._lines: dict[Link, bytearray] = {}
        # The start of a line that was cut, by the stream name, generation, sequence and piece that continue it.
        self._unfinished_lines: dict[tuple[str, int, int, int], bytes] = {}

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
            selection = pack("Q", 0) + pack_string(tenant) + pack_string(self._stream_name)
            link.send_message(_SUBSCRIBE, selection + pack("??", False, True))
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
            byte_count = reader.read_number("Q")
            piece_fields = (0, False, False) if reader.is_at_end() else reader.read_numbers("I??")
            piece_index, result.is_partial, continues_line = piece_fields
            self._headers[link] = _Header(partition, index, result, byte_count, piece_index, continues_line)
            self._lines[link] = bytearray()
            return self._take_result(link)
        elif message.type == _RESULTS_MISSING:
            self._handle_missing_results(reader)
        elif message.type == DATA_TYPE:
            self._lines[link] += message.body
            return self._take_result(link)
        return None

    def _handle_missing_results(self, reader: Reader) -> None:
        cause_index, partition, index, _ = reader.read_numbers("BHQQ")
        cause = _MISSING_CAUSES[cause_index]
        if index > self._cursors.get(partition, 0):
            tenant, stream_name = reader.read_string(), reader.read_string()
            self._on_missing(MissingResults(cause, partition, tenant, stream_name, *reader.read_numbers("IQQ")))
            if cause != "lost":
                self._cursors[partition] = index

    def _take_result(self, link: Link) -> Result | None:
        header = self._headers[link]
        if len(self._lines[link]) < header.byte_count or header.index <= self._cursors.get(header.partition, 0):
            return None
        header.result.lines = self._take_whole_lines(header, bytes(self._lines.pop(link)))
        self._cursors[header.partition] = header.index
        return header.result

    def _take_whole_lines(self, header: _Header, piece: bytes) -> bytes:
        result = header.result
        key = (result.stream_name, result.generation, result.sequence)
        line_start = self._unfinished_lines.pop((*key, header.piece_index), None)
        if header.continues_line and line_start is not None:
            piece = line_start + piece
        elif header.continues_line:
            # An earlier reader has received the start of this line.
            piece = piece.partition(b"\n")[2]
            self._on_missing(MissingResults("lost", header.partition, result.tenant, *key, result.sequence))
        size = piece.rfind(b"\n") + 1 if result.is_partial else len(piece)
        if size < len(piece):
            self._unfinished_lines[*key, header.piece_index + 1] = piece[size:]
        return piece[:size]


def _create_missing_results_logger() -> Callable[[MissingResults], None]:
    """Logs each lost range of a stream, and the first notice of each other cause, which most partitions repeat."""
    logged_causes = set()

    def log_missing_results(missing: MissingResults) -> None:
        if missing.cause == "lost" or missing.cause not in logged_causes:
            logging.getLogger("eagerpipe").warning("results are missing: %s", missing)
        logged_causes.add(missing.cause)

    return log_missing_results


def read_results(
    cluster: Cluster,
    stream_name: str = "",
    follow: bool = False,
    cursors: dict[int, int] | None = None,
    on_missing: Callable[[MissingResults], None] | None = None,
) -> Iterator[Result]:
    """Yields the tenant's results after `cursors`, a partition's last index each, which it updates as it goes.

    `on_missing` is called for results that the sink has deleted or lost. The default logs a warning.
    """
    on_missing = on_missing or _create_missing_results_logger()
    subscription = _Subscription(cluster, stream_name, {} if cursors is None else cursors, on_missing)
    try:
        while follow or not subscription.is_caught_up():
            if result := cluster.run_with_retries(subscription.wait_for_result):
                yield result
    finally:
        subscription.close()
