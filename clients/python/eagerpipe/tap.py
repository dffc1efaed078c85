"""The tap service."""

import secrets
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import BinaryIO, Self

from .cluster import Cluster
from .encoding import Error, Reader, pack, pack_string
from .transport import DATA_TYPE, Link, Service

_OPEN_STREAM, _CHUNK_HEADER, _STREAM_OPENED, _CHUNKS_ACCEPTED, _BUSY, _STREAM_REFUSED = range(1, 7)
_LATEST_GENERATION = 0xFFFFFFFF
_HEAD_BYTES = 4096
_CRC32_PAIR = 1
_REPLY_TIMEOUT_S = 4.0


@dataclass(frozen=True)
class Position:
    """The end of a stream's accepted chunks."""

    next_sequence: int = 0
    byte_count: int = 0
    checksum: int = 0
    is_closed: bool = False

    def advance(self, data: bytes, is_last: bool) -> "Position":
        head_crc = zlib.crc32(data[: max(0, _HEAD_BYTES - self.byte_count)], self.checksum >> 32)
        checksum = head_crc << 32 | zlib.crc32(data, self.checksum & 0xFFFFFFFF)
        return Position(self.next_sequence + 1, self.byte_count + len(data), checksum, is_last)


class Tap:
    """Opens the latest generation of `name`. Sending continues at `position`."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.generation = _LATEST_GENERATION
        self.position = Position()
        self._cluster = cluster
        self._name = name
        self._tap_id = secrets.randbits(64) | 1
        self._session = 0
        self._is_opened = self._is_open_on_link = False
        self._link: Link | None = None
        self._run(lambda link: True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.disconnect()

    def disconnect(self) -> None:
        """The stream stays open for a later tap."""
        if self._link:
            self._link.close()
        self._link = None
        self._is_open_on_link = False

    def open_next_generation(self) -> None:
        self.disconnect()
        self.generation += 1
        self._is_opened = False
        self._run(lambda link: True)

    def send_chunk(self, data: bytes, is_last: bool = False) -> None:
        """Returns once the chunk is accepted."""
        start, end = self.position, self.position.advance(data, is_last)
        header = pack("QQIIq??Q", start.next_sequence, start.byte_count, len(data), 0, 0, is_last, False, end.checksum)

        def attempt(link: Link) -> bool:
            if self.position not in (start, end):
                raise Error(f"stream {self._name!r} was changed while the tap was disconnected")
            if self.position == start:
                link.send_item(_CHUNK_HEADER, header)
                link.send_item(DATA_TYPE, data)
                self.position = end if _wait_for_reply(link) else start
            return self.position == end

        self._run(attempt)

    def _run(self, action: Callable[[Link], bool]) -> None:
        """Repeats `action` on an open stream until it returns True. Each busy reply restarts the cluster's timeout."""

        def attempt() -> bool:
            try:
                link = self._link or self._connect()
                return (self._is_open_on_link or self._open(link)) and action(link)
            except OSError:
                # A refusal closes the channel, which can interrupt a chunk.
                replies = list(self._link.inbox) if self._link else []
                self.disconnect()
                for reply in replies:
                    _check_refusal(reply.type, Reader(reply.body))
                raise

        while not self._cluster.run_with_retries(attempt):
            pass

    def _connect(self) -> Link:
        cluster_map = self._cluster.fetch_map("tap")
        partition = cluster_map.get_partition(self._cluster.tenant, self._name)
        self._link = self._cluster.connect_to_primary(cluster_map, Service.TAP, partition)
        self._link.open_channel()
        return self._link

    def _open(self, link: Link) -> bool:
        """Returns False after a busy reply."""
        self._session += 1
        numbers = pack("IQI??B", self.generation, self._tap_id, self._session, self._is_opened, False, _CRC32_PAIR)
        link.send_item(_OPEN_STREAM, pack_string(self._cluster.tenant) + pack_string(self._name) + numbers)
        if opened := _wait_for_reply(link):
            self.generation = opened.read_number("I")
            self.position = Position(*opened.read_numbers("QQQ?"))
            self._is_opened = self._is_open_on_link = True
        return self._is_open_on_link


def send_file(cluster: Cluster, name: str, file: BinaryIO, chunk_bytes: int = 1_000_000) -> int:
    """Sends what the latest generation lacks, or all of `file` as the next one. Returns the generation."""
    with Tap(cluster, name) as tap:
        while not _skip_accepted_prefix(file, tap.position):
            tap.open_next_generation()
        if not tap.position.is_closed:
            for data in iter(partial(file.read, chunk_bytes), b""):
                tap.send_chunk(data)
            tap.send_chunk(b"", is_last=True)
        return tap.generation


def _skip_accepted_prefix(file: BinaryIO, accepted: Position) -> bool:
    """Returns whether `file` continues the accepted bytes, or equals them if the stream is closed."""
    file.seek(0)
    position = Position()
    while data := file.read(min(1 << 20, accepted.byte_count - position.byte_count)):
        position = position.advance(data, False)
    is_prefix = (position.byte_count, position.checksum) == (accepted.byte_count, accepted.checksum)
    return is_prefix and not (accepted.is_closed and file.read(1))


def _check_refusal(reply_type: int, reader: Reader) -> None:
    if reply_type == _STREAM_REFUSED:
        reader.read_number("B")
        raise Error(reader.read_string())


def _wait_for_reply(link: Link) -> Reader | None:
    """Returns StreamOpened or ChunksAccepted; or None for Busy, after its delay."""
    reply = link.wait_for_message(_REPLY_TIMEOUT_S)
    reader = Reader(reply.body)
    _check_refusal(reply.type, reader)
    if reply.type == _BUSY:
        time.sleep(reader.read_numbers("QI")[1] / 1000)
        return None
    return reader
