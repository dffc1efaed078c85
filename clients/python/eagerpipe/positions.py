"""Recognizes the results that a recovery or a restore has computed again, which have new cursors.

docs/client-library.md describes how a reader's cursors hold these positions.
"""

import struct
import zlib
from contextlib import suppress
from typing import NamedTuple

from .encoding import Error, Reader, pack

# Ingress replays nothing of a stream once it has heard of its end.
_MAX_ENDED_STREAM_COUNT = 8
_MAX_ORIGIN_COUNT = 32
_MAX_STORED_POSITION_COUNT = 64
_FIRST_WORD_KEY, _WORD_KEY_STEP, _WORD_BYTES = 1 << 30, 1 << 16, 6
_POSITION_LAYOUT = "QQQQ?"


class _Position(NamedTuple):
    sequence: int = 0
    byte_count: int = 0
    is_ended: bool = False


class PartitionPositions:
    """How far a reader has come in the streams of one partition. It keeps that partition's part of `cursors`."""

    def __init__(self, partition: int, cursors: dict[int, int]) -> None:
        self._partition = partition
        self._cursors = cursors
        # By stream and origin. The last has advanced last.
        self._positions: dict[tuple[int, int], _Position] = {}
        # Without valid words, as after an edit of the cursors, the reader knows no position.
        with suppress(Error, OverflowError, struct.error):
            self._load_positions()

    def get_position(self, stream_id: int, origin_id: int) -> tuple[int, int]:
        """The reader has the results before the first number, and the second number of bytes of that one."""
        return self._positions.get((stream_id, origin_id), _Position())[:2]

    def advance_position(self, stream_id: int, origin_id: int, position: tuple[int, int], is_last: bool) -> None:
        if self._positions.pop((stream_id, origin_id), None) is None:
            if len(keys := self._list_keys(stream_id)) >= _MAX_ORIGIN_COUNT:
                del self._positions[keys[0]]
        self._positions[stream_id, origin_id] = _Position(*position)
        if not is_last:
            return
        for key in self._list_keys(stream_id):
            self._positions[key] = self._positions.pop(key)._replace(is_ended=True)
        ended_keys = [key for key, other in self._positions.items() if other.is_ended]
        if len({key[0] for key in ended_keys}) > _MAX_ENDED_STREAM_COUNT:
            for key in ended_keys:
                if key[0] == ended_keys[0][0]:
                    del self._positions[key]

    def advance_cursor(self, index: int) -> None:
        ended_ids = [key[0] for key, position in self._positions.items() if position.is_ended]
        stored = [
            pack(_POSITION_LAYOUT, *key, *position)
            for key, position in self._positions.items()
            if not position.is_ended or key[0] == ended_ids[-1]
        ][-_MAX_STORED_POSITION_COUNT:]
        body = pack("I", len(stored)) + b"".join(stored)
        data = pack("I", zlib.crc32(pack("Q", index) + body)) + body if stored else b""
        changes, key = {self._partition: index}, _FIRST_WORD_KEY + self._partition
        for offset in range(0, len(data), _WORD_BYTES):
            changes[key] = int.from_bytes(data[offset : offset + _WORD_BYTES], "little")
            key += _WORD_KEY_STEP
        self._cursors.update(changes)
        while self._cursors.pop(key, None) is not None:
            key += _WORD_KEY_STEP

    def _list_keys(self, stream_id: int) -> list[tuple[int, int]]:
        return [key for key in self._positions if key[0] == stream_id]

    def _load_positions(self) -> None:
        data, key = b"", _FIRST_WORD_KEY + self._partition
        while key in self._cursors:
            data += self._cursors[key].to_bytes(_WORD_BYTES, "little")
            key += _WORD_KEY_STEP
        reader = Reader(data)
        checksum = reader.read_number("I")
        stored = reader.read_list(lambda: reader.read_numbers(_POSITION_LAYOUT))
        body = data[4 : 8 + len(stored) * struct.calcsize("<" + _POSITION_LAYOUT)]
        if checksum == zlib.crc32(pack("Q", self._cursors.get(self._partition, 0)) + body):
            self._positions = {(stream_id, origin_id): _Position(*rest) for stream_id, origin_id, *rest in stored}
