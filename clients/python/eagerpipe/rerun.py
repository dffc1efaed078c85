"""Finds how much of a capture the generations of a stream have accepted, as in docs/tap.md."""

import copy
import os
import zlib
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import BinaryIO, Literal, NamedTuple

from .drop_counters import DropCounters
from .encoding import Error

HEAD_BYTES = 4096
_HAS_GAP, _HAD_PREDECESSOR, _HAS_ONLY_FIRST_PACKET = 1, 2, 4
_GENERATION_COUNT_PER_HISTORY = 1_000_000
_PCAP_HEADER_BYTES = 24
_PCAP_RECORD_HEADER_BYTES = {0xA1B2C3D4: 16, 0xA1B23C4D: 16, 0xA1B2CD34: 24}
_PCAPNG_MAGIC = 0x1A2B3C4D
_SECTION_BLOCK, _INTERFACE_BLOCK = 0x0A0D0D0A, 1
_PACKET_BLOCKS = (2, 3, 6)
_BYTE_ORDERS: tuple[Literal["little", "big"], ...] = ("little", "big")


@dataclass(frozen=True)
class Position:
    """The end of a stream's accepted chunks."""

    next_sequence: int = 0
    byte_count: int = 0
    checksum: int = 0
    is_closed: bool = False

    def advance(self, data: bytes, is_last: bool) -> "Position":
        head_crc = zlib.crc32(data[: max(0, HEAD_BYTES - self.byte_count)], self.checksum >> 32)
        checksum = head_crc << 32 | zlib.crc32(data, self.checksum & 0xFFFFFFFF)
        return Position(self.next_sequence + 1, self.byte_count + len(data), checksum, is_last)


class InputMapping(NamedTuple):
    """Which part of its input `send` has given to a generation; see docs/protocol.md."""

    first_packet_end: int = 0
    first_packet_checksum: int = 0
    start_offset: int = 0
    offset_difference: int = 0
    flags: int = 0


class Generation(NamedTuple):
    number: int
    position: Position
    has_lost_data: bool
    mapping: InputMapping = InputMapping()
    # `position` is the accepted one, which the abort can still move back.
    is_abort_pending: bool = False


class PendingAbortError(Exception):
    """The file starts like a generation whose abort waits for the sink, so the accepted prefix is not final."""


class AcceptedPrefix(NamedTuple):
    """`generation` has the file up to `end`, and continues with `missing_preamble` and the rest."""

    end: int = 0
    generation: int | None = None
    missing_preamble: bytes = b""
    # No rerun could compare what this client adds to the generation: its checksum includes a drop count, or covers
    # a head that ingress would extend, because the generation has less than one.
    needs_next_generation: bool = False


@dataclass(frozen=True, order=True)
class _Start:
    """A generation starts with the file, or with `preamble` and what follows an earlier one's last whole record."""

    offset: int = 0
    preamble: bytes = b""
    # The preamble's two parts.
    headers: bytes = field(default=b"", compare=False)
    drop_counters: DropCounters = field(default=DropCounters(b""), compare=False)


def find_accepted_prefix(file: BinaryIO, generations: list[Generation]) -> AcceptedPrefix:
    size = file.seek(0, os.SEEK_END)
    starts, prefix, is_shorter = {_Start()}, AcceptedPrefix(), False
    is_match_lost = False
    for number, position, has_lost_data, mapping, is_abort_pending in generations:
        candidates = [
            (start, start.offset + max(0, position.byte_count - len(start.preamble)))
            for start in sorted(starts, reverse=True)
        ]
        # Only the mapping finds the end of a generation that has a gap, or that continues no known one.
        mapped_end = (position.byte_count + mapping.offset_difference) % (1 << 64)
        mapped = (_Start(), mapped_end) if all(end != mapped_end for _, end in candidates) else None
        for start, end in candidates + ([mapped] if mapped and position.byte_count > 0 else []):
            # `send` continues the checksum of the whole input in a later generation.
            ranges = [
                (first, byte_count)
                for first, byte_count in {(start, position.byte_count), (_Start(), end)}
                if _compute_checksum(file, first, min(byte_count, HEAD_BYTES)) >> 32 == position.checksum >> 32
            ]
            has_equal_start = bool(ranges) or _has_equal_start(file, size, start, mapping)
            if is_abort_pending and has_equal_start and position.byte_count > 0:
                raise PendingAbortError
            is_shorter |= mapping.start_offset < size < end and has_equal_start
            checksums = {_compute_checksum(file, *bounds) for bounds in ranges if end <= size}
            ends_in_drop = position.checksum in map(_add_drop_to_checksum, checksums)
            if position.checksum not in checksums and not ends_in_drop:
                continue
            has_lost_start = not mapping.flags & _HAD_PREDECESSOR and _follows_recovery(number, generations)
            if end == mapped_end and (mapping.flags & _HAS_GAP or (mapped and (is_match_lost or has_lost_start))):
                raise Error(
                    f"the stream has lost a part of the file before byte {end}, and has what follows; use another name"
                )
            if end >= max(starts).offset and (prefix.end < size or prefix.generation is None):
                has_other_head = position.byte_count < HEAD_BYTES and (
                    position.checksum != _compute_checksum(file, start, position.byte_count)
                )
                missing_preamble = start.preamble[position.byte_count :]
                prefix = AcceptedPrefix(end, number, missing_preamble, ends_in_drop or has_other_head)
                is_match_lost = has_lost_data
            if end < size and (position.is_closed or number != generations[-1].number):
                next_start = _skip_whole_records(file, start, end)
                # Version 0.2.0 of `send` sent no drop counters.
                starts |= {next_start, replace(next_start, preamble=next_start.headers)}
            break
    if is_shorter and prefix.end < size:
        raise Error(
            "the file starts like a longer input of this stream, so the two cannot be compared; use another name"
        )
    return prefix


def describe_first_packet(head: bytes) -> InputMapping:
    """All zeros unless `head` is the start of a capture with a whole packet."""
    offset = 0
    with suppress(Error):
        while len(prefix := head[offset : offset + 12]) == 12:
            size, block_type = _measure_record(prefix, head)
            offset += size
            if offset <= len(head) and block_type in (None, *_PACKET_BLOCKS):
                return InputMapping(offset, zlib.crc32(head[:offset]), flags=_HAS_ONLY_FIRST_PACKET)
    return InputMapping()


def _follows_recovery(number: int, generations: list[Generation]) -> bool:
    """Whether the first generation after the recovery that precedes generation `number` is still listed."""
    first_number = number - number % _GENERATION_COUNT_PER_HISTORY
    return first_number > 0 and any(generation.number == first_number for generation in generations)


def _has_equal_start(file: BinaryIO, size: int, start: _Start, mapping: InputMapping) -> bool:
    """A file without a whole head after `start` can be compared only up to the first packet."""
    # A library describes the first packet of its generation, and `send` that of its input.
    start = start if mapping.flags & _HAS_ONLY_FIRST_PACKET else _Start()
    return (
        0 < mapping.first_packet_end <= len(start.preamble) + size - start.offset < HEAD_BYTES
        and _compute_checksum(file, start, mapping.first_packet_end) & 0xFFFFFFFF == mapping.first_packet_checksum
    )


def _add_drop_to_checksum(checksum: int) -> int:
    return checksum >> 32 << 32 | (checksum + 1) & 0xFFFFFFFF


def _compute_checksum(file: BinaryIO, start: _Start, byte_count: int) -> int:
    file.seek(start.offset)
    position = Position().advance(start.preamble[:byte_count], False)
    while data := file.read(min(1 << 20, byte_count - position.byte_count)):
        position = position.advance(data, False)
    return position.checksum


def _measure_record(head: bytes, preamble: bytes) -> tuple[int, int | None]:
    """Returns the size and the pcapng block type of the record that starts with `head`. A pcap header is a section."""
    for header in (head, preamble):
        for order in _BYTE_ORDERS:
            magic, _, byte_order_magic = (int.from_bytes(header[index : index + 4], order) for index in (0, 4, 8))
            words = [int.from_bytes(head[index : index + 4], order) for index in (0, 4, 8)]
            if (magic, byte_order_magic) == (_SECTION_BLOCK, _PCAPNG_MAGIC):
                return max(words[1], len(head)), words[0]
            if magic in _PCAP_RECORD_HEADER_BYTES:
                if header is head:
                    return _PCAP_HEADER_BYTES, _SECTION_BLOCK
                return _PCAP_RECORD_HEADER_BYTES[magic] + words[2], None
    raise Error("the file is not a pcap or pcapng capture")


def _skip_whole_records(file: BinaryIO, start: _Start, end: int) -> _Start:
    offset, headers, drop_counters = start.offset, start.headers, copy.deepcopy(start.drop_counters)
    while offset < end:
        file.seek(offset)
        size, block_type = _measure_record(head := file.read(12), headers)
        if offset + size > end:
            break
        if block_type is not None:
            block = head + file.read(size - len(head))
            if block_type == _SECTION_BLOCK:
                headers, drop_counters = block, DropCounters(block)
            elif block_type == _INTERFACE_BLOCK:
                headers += block
            drop_counters.read_block(block_type, block[8:-4])
        offset += size
    return _Start(offset, headers + drop_counters.encode(), headers, drop_counters)
