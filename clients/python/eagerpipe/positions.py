"""Recognizes the results that a recovery or a restore has computed again, which have new cursors.

docs/client-library.md describes how a reader's cursors hold these positions.
"""

import struct
import zlib
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from .encoding import Error, Reader, pack

_MAX_POSITION_COUNT = 32
_MAX_STORED_POSITION_COUNT = 2048
# Each open stream can split a range, so it permits another one beyond these two limits.
_MAX_ENDED_RANGE_COUNT = 64
_MAX_STORED_ENDED_RANGE_COUNT = 16
# A stream that the reader never gets splits a range for good.
_MAX_SPLIT_COUNT = 2048
# Each ingress primary counts from a random origin, so the higher bits tell whose a range is.
_ORIGIN_COUNTER_BITS = 32
_MAX_SKIPPED_RANGE_COUNT = 64
_MAX_INTEGER = (1 << 64) - 1
# Added to an origin for the last result that the sink substitutes for its lost ones.
_SUBSTITUTE_ORIGIN_OFFSET = 1 << 62
_FIRST_WORD_KEY, _WORD_KEY_STEP, _WORD_BYTES = 1 << 30, 1 << 16, 6
# A result changes few words, so only the blocks that differ are stored again.
_BLOCK_BYTES = 8 * _WORD_BYTES
_POSITION_LAYOUT = "QQQQQ"


@dataclass(eq=False)
class _Position:
    """The reader has an origin's results from `first_sequence` to `end`, which is a sequence and a result offset."""

    stream_id: int
    origin_id: int
    first_sequence: int
    end: tuple[int, int]

    def encode(self) -> bytes:
        return pack(_POSITION_LAYOUT, self.stream_id, self.origin_id, self.first_sequence, *self.end)


class _EndedRange(NamedTuple):
    """The reader has these sequences of consecutive origins."""

    first_origin_id: int
    origin_count: int
    first_sequence: int
    end_sequence: int

    def get_offset(self, origin_id: int) -> int:
        return (origin_id - self.first_origin_id) & _MAX_INTEGER

    def includes_result(self, origin_id: int, sequence: int) -> bool:
        return self.get_offset(origin_id) < self.origin_count and self.first_sequence <= sequence < self.end_sequence

    def includes_end(self, origin_id: int, sequence: int) -> bool:
        return self.end_sequence == _MAX_INTEGER and self.includes_result(origin_id, sequence)


def _pack_list(elements: list[bytes]) -> bytes:
    return pack("I", len(elements)) + b"".join(elements)


def _count_splits(ranges: list[_EndedRange]) -> int:
    """An open stream without a result has no position, and shows only as a split."""
    prefixes = {ended.first_origin_id >> _ORIGIN_COUNTER_BITS for ended in ranges}
    return min(len(ranges) - len(prefixes), _MAX_SPLIT_COUNT)


class PartitionPositions:
    """How far a reader has come in the streams of one partition. It keeps that partition's part of `cursors`."""

    def __init__(self, partition: int, cursors: dict[int, int], stores_positions: bool) -> None:
        self._partition = partition
        self._cursors = cursors
        self._stores_positions = stores_positions
        # Of the open streams, by stream identifier.
        self._streams: dict[int, list[_Position]] = {}
        # The encodings of the same positions. `cursors` has the last ones.
        self._encodings: dict[_Position, bytes] = {}
        # The last has changed last.
        self._ended_ranges: list[_EndedRange] = []
        # Between these pairs of indexes, other disks can have results that the reader lacks.
        self._skipped_ranges: list[tuple[int, ...]] = []
        self._stored_data = b""
        # Without valid words, as after an edit of the cursors, the reader knows no position.
        with suppress(Error, OverflowError, struct.error):
            self._load_positions()

    def has_index(self, index: int) -> bool:
        return index <= self._cursors.get(self._partition, 0) and not any(
            previous < index < following for previous, following in self._skipped_ranges
        )

    def add_result(
        self, stream_id: int, origin_id: int, sequence: int, end: tuple[int, int], is_last: bool
    ) -> int | None:
        """`end` is the sequence and the result offset after this result or piece.

        Returns how many bytes of the result the reader had, or None if it had all up to `end`.
        """
        if any(ended.includes_result(origin_id, sequence) for ended in self._ended_ranges):
            return None
        replaced_id = origin_id - _SUBSTITUTE_ORIGIN_OFFSET
        if is_last and any(ended.includes_end(replaced_id, sequence) for ended in self._ended_ranges):
            return None
        positions = self._streams.setdefault(stream_id, [])
        position = max(
            (p for p in positions if p.origin_id == origin_id and p.first_sequence <= sequence <= p.end[0]),
            key=lambda p: p.end,
            default=None,
        )
        if position is None:
            positions.append(position := _Position(stream_id, origin_id, sequence, (sequence, 0)))
            if len(positions) > _MAX_POSITION_COUNT:
                del self._encodings[positions.pop(0)]
        elif end <= position.end:
            return None
        elif len(self._encodings) > _MAX_STORED_POSITION_COUNT:
            del self._encodings[position]
        known_bytes, position.end = position.end[1], end
        self._encodings[position] = position.encode()
        if is_last:
            self._end_stream(position)
        return known_bytes

    def advance_cursor(self, index: int, start_index: int) -> None:
        """`index` is unread. The indexes before it are a skipped range if they include `start_index`."""
        previous_index = cursor_index = self._cursors.get(self._partition, 0)
        for number, (previous, following) in enumerate(self._skipped_ranges):
            if previous < index < following:
                previous_index, self._skipped_ranges[number] = previous, (index, following)
        if previous_index < min(start_index, index - 1):
            self._skipped_ranges = sorted([*self._skipped_ranges, (previous_index, index)])[-_MAX_SKIPPED_RANGE_COUNT:]
        if self._stores_positions:
            self._store_cursor(max(index, cursor_index))
        else:
            self._cursors[self._partition] = max(index, cursor_index)

    def _end_stream(self, last: _Position) -> None:
        for position in self._streams.pop(last.stream_id):
            del self._encodings[position]
            # Other disks can have later chunks of an origin, unless it has accepted the last.
            end_sequence = _MAX_INTEGER if position is last else position.end[0]
            self._add_ended_range(_EndedRange(position.origin_id, 1, position.first_sequence, end_sequence))

    def _add_ended_range(self, added: _EndedRange) -> None:
        others = []
        for other in self._ended_ranges:
            precedes = other.get_offset(added.first_origin_id) == other.origin_count
            if other[2:] == added[2:] and (precedes or added.get_offset(other.first_origin_id) == added.origin_count):
                added = (other if precedes else added)._replace(origin_count=other.origin_count + added.origin_count)
            else:
                others.append(other)
        ranges = [*others, added]
        self._ended_ranges = ranges[-_MAX_ENDED_RANGE_COUNT - max(len(self._encodings), _count_splits(ranges)) :]

    def _store_cursor(self, index: int) -> None:
        positions = list(self._encodings.values())[-_MAX_STORED_POSITION_COUNT:]
        extra_count = max(len(positions), _count_splits(self._ended_ranges))
        ended_ranges = self._ended_ranges[-_MAX_STORED_ENDED_RANGE_COUNT - extra_count :]
        body = _pack_list([pack("QQ", *pair) for pair in self._skipped_ranges])
        body += _pack_list([pack("QQQQ", *ended) for ended in ended_ranges])
        body += _pack_list(positions)
        data = pack("I", zlib.crc32(pack("Q", index) + body)) + body if any(body) else b""
        changes = {self._partition: index}
        for start in range(0, len(data), _BLOCK_BYTES):
            if (block := data[start : start + _BLOCK_BYTES]) != self._stored_data[start : start + _BLOCK_BYTES]:
                key = self._get_key(start)
                for offset in range(0, len(block), _WORD_BYTES):
                    changes[key] = int.from_bytes(block[offset : offset + _WORD_BYTES], "little")
                    key += _WORD_KEY_STEP
        self._cursors.update(changes)
        self._stored_data = data
        key = self._get_key(len(data) + _WORD_BYTES - 1)
        while self._cursors.pop(key, None) is not None:
            key += _WORD_KEY_STEP

    def _get_key(self, offset: int) -> int:
        return _FIRST_WORD_KEY + offset // _WORD_BYTES * _WORD_KEY_STEP + self._partition

    def _load_positions(self) -> None:
        data = b""
        while (key := self._get_key(len(data))) in self._cursors:
            data += self._cursors[key].to_bytes(_WORD_BYTES, "little")
        reader = Reader(data)
        checksum = reader.read_number("I")
        skipped_ranges = reader.read_list(lambda: reader.read_numbers("QQ"))
        ended_ranges = reader.read_list(lambda: _EndedRange(*reader.read_numbers("QQQQ")))
        positions = reader.read_list(lambda: reader.read_numbers(_POSITION_LAYOUT))
        if checksum == zlib.crc32(pack("Q", self._cursors.get(self._partition, 0)) + data[4 : reader.get_offset()]):
            self._skipped_ranges, self._ended_ranges = skipped_ranges, ended_ranges
            for stream_id, origin_id, first_sequence, sequence, byte_count in positions:
                position = _Position(stream_id, origin_id, first_sequence, (sequence, byte_count))
                self._streams.setdefault(stream_id, []).append(position)
                self._encodings[position] = position.encode()
