"""The consumer service."""

import json
import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

from .cluster import Cluster
from .encoding import Error, Reader
from .positions import PartitionPositions
from .sink_links import SinkLinks
from .transport import DATA_TYPE, Link, Message

_SUBSCRIPTION_REFUSED, _RESULT_HEADER, _PARTITIONS_CAUGHT_UP, _PARTITIONS_UNAVAILABLE = range(5, 9)
_RESULTS_MISSING = 9
# In later attempts to receive a result, only the bytes that no earlier one has reached count as progress.
_MAX_ATTEMPT_COUNT = 3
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
    stream_id: int
    result_offset: int
    origin_id: int
    start_index: int
    received_bytes: bytearray


@dataclass
class _Transfer:
    """The attempts to receive one result, each of which starts at its first byte."""

    index: int
    attempt_count: int = 0
    max_byte_count: int = 0


class _Subscription:
    """The cursors make a read exact through any failure."""

    def __init__(
        self,
        cluster: Cluster,
        stream_name: str,
        cursors: dict[int, int] | None,
        on_missing: Callable[[MissingResults], None],
    ) -> None:
        self._stores_positions = cursors is not None
        self._cursors = {} if cursors is None else cursors
        self.links = SinkLinks(cluster, stream_name, self._cursors)
        self._on_missing = on_missing
        self._lagging_partitions = set(self.links.partitions)
        self._reported_lost_partitions: set[int] = set()
        # The result that is arriving on each link.
        self._headers: WeakKeyDictionary[Link, _Header] = WeakKeyDictionary()
        # The start of a line that was cut, by the stream name, generation, sequence and piece that continue it.
        self._unfinished_lines: dict[tuple[str, int, int, int], bytes] = {}
        self._transfers: dict[int, _Transfer] = {}
        self._positions: dict[int, PartitionPositions] = {}

    def is_caught_up(self) -> bool:
        return self._lagging_partitions <= self._reported_lost_partitions

    def wait_for_result(self) -> Result | None:
        """Returns None if the next message completes no result."""
        received = self.links.poll_message()
        if self.links.lost_partitions != self._reported_lost_partitions:
            for partition in self.links.lost_partitions - self._reported_lost_partitions:
                self._on_missing(MissingResults("lost", partition))
            self._reported_lost_partitions = set(self.links.lost_partitions)
        return self._handle_message(*received) if received else None

    def _handle_message(self, link: Link, message: Message) -> Result | None:
        reader = Reader(message.body)
        if message.type == _SUBSCRIPTION_REFUSED:
            raise Error(reader.read_string())
        if message.type == _PARTITIONS_UNAVAILABLE:
            for partition in reader.read_list(lambda: reader.read_number("H")):
                self.links.release_partition(link, partition)
        elif message.type == _PARTITIONS_CAUGHT_UP:
            for partition in reader.read_list(lambda: reader.read_number("H")):
                self.links.mark_served(partition)
                self._lagging_partitions.discard(partition)
        elif message.type == _RESULT_HEADER:
            partition, index = reader.read_numbers("HQ")
            result = Result(reader.read_string(), reader.read_string(), *reader.read_numbers("IQ?"))
            byte_count, piece_index, result.is_partial, continues_line, origin_id, offset = reader.read_numbers(
                "QI??QQ"
            )
            stream_id = reader.read_number("Q")
            start_index = 0 if reader.is_at_end() else reader.read_number("Q")
            self._headers[link] = _Header(
                partition,
                index,
                result,
                byte_count,
                piece_index,
                continues_line,
                stream_id,
                offset,
                origin_id,
                start_index,
                bytearray(),
            )
            if partition not in self._transfers or self._transfers[partition].index != index:
                self._transfers[partition] = _Transfer(index)
            self._transfers[partition].attempt_count += 1
            if self._transfers[partition].attempt_count <= _MAX_ATTEMPT_COUNT:
                self.links.mark_served(partition)
            return self._take_result(link)
        elif message.type == _RESULTS_MISSING:
            self._handle_missing_results(reader)
        elif message.type == DATA_TYPE:
            self._add_data(link, message.body)
            return self._take_result(link)
        return None

    def _add_data(self, link: Link, data: bytes) -> None:
        header = self._headers[link]
        header.received_bytes += data
        transfer = self._transfers[header.partition]
        if transfer.attempt_count <= _MAX_ATTEMPT_COUNT or len(header.received_bytes) > transfer.max_byte_count:
            self.links.mark_delivering(link)
        transfer.max_byte_count = max(transfer.max_byte_count, len(header.received_bytes))

    def _handle_missing_results(self, reader: Reader) -> None:
        cause_index, partition, index, _ = reader.read_numbers("BHQQ")
        cause = _MISSING_CAUSES[cause_index]
        if not self._get_positions(partition).has_index(index):
            tenant, stream_name = reader.read_string(), reader.read_string()
            self._on_missing(MissingResults(cause, partition, tenant, stream_name, *reader.read_numbers("IQQ")))
            if cause != "lost":
                self._get_positions(partition).advance_cursor(index, 0 if cause == "deleted" else index)

    def _get_positions(self, partition: int) -> PartitionPositions:
        if partition not in self._positions:
            self._positions[partition] = PartitionPositions(partition, self._cursors, self._stores_positions)
        return self._positions[partition]

    def _take_result(self, link: Link) -> Result | None:
        header = self._headers[link]
        positions = self._get_positions(header.partition)
        if len(header.received_bytes) < header.byte_count or positions.has_index(header.index):
            return None
        del self._headers[link]
        if (piece := self._remove_repeated_bytes(header)) is not None:
            header.result.lines = self._take_whole_lines(header, piece)
        positions.advance_cursor(header.index, header.start_index)
        return None if piece is None else header.result

    def _remove_repeated_bytes(self, header: _Header) -> bytes | None:
        """Returns None if the reader has had all of the piece."""
        result, piece = header.result, bytes(header.received_bytes)
        positions = self._get_positions(header.partition)
        end = (result.sequence, header.result_offset + len(piece)) if result.is_partial else (result.sequence + 1, 0)
        known_end = positions.add_result(header.stream_id, header.origin_id, result.sequence, end, result.is_last)
        if known_end is None:
            return None
        known_bytes = known_end - header.result_offset
        return piece[known_bytes - 1 :].partition(b"\n")[2] if known_bytes > 0 else piece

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
    """Yields the tenant's results after `cursors`, which it updates as it goes.

    `cursors` has each partition's last index, and under keys from 2**30 on, the positions of its streams.
    `on_missing` is called for results that the sink has deleted or lost. The default logs a warning.
    """
    on_missing = on_missing or _create_missing_results_logger()
    subscription = _Subscription(cluster, stream_name, cursors, on_missing)
    try:
        while follow or not subscription.is_caught_up():
            if result := subscription.wait_for_result():
                yield result
        if lost_count := len(subscription.links.lost_partitions):
            raise Error(f"results are missing: every copy of {lost_count} sink partitions is lost")
    finally:
        subscription.links.close()
