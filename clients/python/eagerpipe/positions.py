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
_MAX_POSITION_COUNT = 32
_MAX_STORED_POSITION_COUNT = 64
# A start from disks continues at the wall time in whole seconds, counted in microseconds.
_MIN_SKIPPED_INDEX_COUNT = 500_000
_MAX_SKIPPED_RANGE_COUNT = 4
_FIRST_WORD_KEY, _WORD_KEY_STEP, _WORD_BYTES = 1 << 30, 1 << 16, 6
_POSITION_LAYOUT = "QQQQQ?"


class _Position(NamedTuple):
    sequence: int = 0
    byte_count: int = 0
    is_ended: bool = False


class PartitionPositions:
    """How far a reader has come in the streams of one partition. It keeps that partition's part of `cursors`."""

    def __init__(self, partition: int, cursors: dict[int, int]) -> None:
        self._partition = partition
        self._cursors = cursors
        # By stream, origin and first sequence. The last has advanced last.
        self._positions: dict[tuple[int, ...], _Position] = {}
        # Between these pairs of indexes, other disks can have results that the reader lacks.
        self._skipped_ranges: list[tuple[int, ...]] = []
        # Without valid words, as after an edit of the cursors, the reader knows no position.
        with suppress(Error, OverflowError, struct.error):
            self._load_positions()

    def has_index(self, index: int) -> bool:
        is_skipped = any(previous < index < following for previous, following in self._skipped_ranges)
        return index <= self._cursors.get(self._partition, 0) and not is_skipped

    def add_result(
        self, stream_id: int, origin_id: int, sequence: int, end: tuple[int, int], is_last: bool
    ) -> int | None:
        """`end` is the sequence and the result offset after this result or piece.

        Returns how many bytes of the result the reader had, or None if it had all up to `end`.
        """
        keys = self._list_keys(stream_id)
        key = max(
            (key for key in keys if key[1] == origin_id and key[2] <= sequence <= self._positions[key].sequence),
            key=self._positions.__getitem__,
            default=(stream_id, origin_id, sequence),
        )
        position = self._positions.get(key, _Position())
        if end <= position[:2]:
            return None
        if self._positions.pop(key, None) is None and len(keys) >= _MAX_POSITION_COUNT:
            del self._positions[keys[0]]
        self._positions[key] = _Position(*end)
        if is_last:
            self._end_stream(stream_id)
        return position.byte_count

    def _end_stream(self, stream_id: int) -> None:
        for key in self._list_keys(stream_id):
            self._positions[key] = self._positions.pop(key)._replace(is_ended=True)
        ended_keys = [key for key, other in self._positions.items() if other.is_ended]
        if len({key[0] for key in ended_keys}) > _MAX_ENDED_STREAM_COUNT:
            for key in ended_keys:
                if key[0] == ended_keys[0][0]:
                    del self._positions[key]

    def advance_cursor(self, index: int, is_deletion: bool = False) -> None:
        """`index` is unread."""
        previous_index = cursor_index = self._cursors.get(self._partition, 0)
        for number, (previous, following) in enumerate(self._skipped_ranges):
            if previous < index < following:
                previous_index, self._skipped_ranges[number] = previous, (index, following)
        if not is_deletion and index - previous_index > _MIN_SKIPPED_INDEX_COUNT:
            self._skipped_ranges = sorted([*self._skipped_ranges, (previous_index, index)])[-_MAX_SKIPPED_RANGE_COUNT:]
        self._store_cursor(max(index, cursor_index))

    def _store_cursor(self, index: int) -> None:
        ended_ids = [key[0] for key, position in self._positions.items() if position.is_ended]
        stored = [
            pack(_POSITION_LAYOUT, *key, *position)
            for key, position in self._positions.items()
            if not position.is_ended or key[0] == ended_ids[-1]
        ][-_MAX_STORED_POSITION_COUNT:]
        body = pack("I", len(stored)) + b"".join(stored)
        body += pack("I", len(self._skipped_ranges)) + b"".join(pack("QQ", *pair) for pair in self._skipped_ranges)
        data = pack("I", zlib.crc32(pack("Q", index) + body)) + body if stored or self._skipped_ranges else b""
        changes, key = {self._partition: index}, _FIRST_WORD_KEY + self._partition
        for offset in range(0, len(data), _WORD_BYTES):
            changes[key] = int.from_bytes(data[offset : offset + _WORD_BYTES], "little")
            key += _WORD_KEY_STEP
        self._cursors.update(changes)
        while self._cursors.pop(key, None) is not None:
            key += _WORD_KEY_STEP

    def _list_keys(self, stream_id: int) -> list[tuple[int, ...]]:
        return [key for key in self._positions if key[0] == stream_id]

    def _load_positions(self) -> None:
        data, key = b"", _FIRST_WORD_KEY + self._partition
        while key in self._cursors:
            data += self._cursors[key].to_bytes(_WORD_BYTES, "little")
            key += _WORD_KEY_STEP
        reader = Reader(data)
        checksum = reader.read_number("I")
        stored = reader.read_list(lambda: reader.read_numbers(_POSITION_LAYOUT))
        skipped_ranges = reader.read_list(lambda: reader.read_numbers("QQ"))
        body = data[4 : struct.calcsize(f"<III{_POSITION_LAYOUT * len(stored)}{'QQ' * len(skipped_ranges)}")]
        if checksum == zlib.crc32(pack("Q", self._cursors.get(self._partition, 0)) + body):
            self._skipped_ranges = skipped_ranges
            self._positions = {fields[:3]: _Position(*fields[3:]) for fields in stored}
