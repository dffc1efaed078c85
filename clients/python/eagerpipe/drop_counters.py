"""The cumulative drop counters of a pcapng section, as stages/packet_parsing/capture_parser.cpp handles them."""

import struct
from collections.abc import Iterator

_INTERFACE_BLOCK, _OBSOLETE_PACKET_BLOCK, _STATISTICS_BLOCK, _PACKET_BLOCK = 1, 2, 5, 6
_PACKET_DROPS, _INTERFACE_DROPS, _SYSTEM_DROPS, _DROP_COUNTERS = 4, 5, 7, 0xE9D0
_PACKET_FIXED_BYTES, _STATISTICS_FIXED_BYTES = 20, 12
_UNKNOWN_OBSOLETE_COUNT = 0xFFFF


class DropCounters:
    def __init__(self, section_header: bytes) -> None:
        self._order = "<" if section_header[8:9] == b"\x4d" else ">"
        # Per interface: the drops that packet blocks have declared, and the highest total so far.
        self._counts: list[tuple[int, int]] = []

    def read_block(self, block_type: int, body: bytes) -> None:
        if block_type == _INTERFACE_BLOCK:
            self._counts.append((0, 0))
        elif block_type == _STATISTICS_BLOCK and len(body) >= _STATISTICS_FIXED_BYTES:
            (index,), options = self._unpack("I", body), body[_STATISTICS_FIXED_BYTES:]
            for code, value in self._iterate_options(options):
                if code == _DROP_COUNTERS and len(value) == 16 and index < len(self._counts):
                    self._counts[index] = self._unpack("Q", value)[0], self._unpack("8xQ", value)[0]
            self._add_drops(index, 0, self._sum_options(options, _INTERFACE_DROPS, _SYSTEM_DROPS))
        elif block_type == _PACKET_BLOCK and len(body) > _PACKET_FIXED_BYTES:
            index, size = self._unpack("I8xI", body)
            self._add_drops(index, self._sum_options(body[_PACKET_FIXED_BYTES + size + -size % 4 :], _PACKET_DROPS))
        elif block_type == _OBSOLETE_PACKET_BLOCK and len(body) >= _PACKET_FIXED_BYTES:
            index, count = self._unpack("HH", body)
            self._add_drops(index, 0 if count == _UNKNOWN_OBSOLETE_COUNT else count)

    def encode(self) -> bytes:
        """Returns statistics blocks that continue the counters after the section's header and interfaces."""
        return b"".join(
            struct.pack(self._order + "III8xHHQQ4xI", _STATISTICS_BLOCK, 48, index, _DROP_COUNTERS, 16, *counts, 48)
            for index, counts in enumerate(self._counts)
            if counts[1] > 0
        )

    def _add_drops(self, index: int, packet_drop_count: int, total_count: int = 0) -> None:
        if index < len(self._counts):
            packet_total = (self._counts[index][0] + packet_drop_count) % (1 << 64)
            self._counts[index] = packet_total, max(self._counts[index][1], packet_total, total_count % (1 << 64))

    def _sum_options(self, options: bytes, *codes: int) -> int:
        values = (value for code, value in self._iterate_options(options) if code in codes and len(value) == 8)
        return sum(max(self._unpack("q", value)[0], 0) for value in values)  # Writers store -1 for an unknown count.

    def _iterate_options(self, options: bytes) -> Iterator[tuple[int, bytes]]:
        while len(options) >= 4:
            code, size = self._unpack("HH", options)
            if code == 0 or 4 + size > len(options):
                return
            yield code, options[4 : 4 + size]
            options = options[4 + size + -size % 4 :]

    def _unpack(self, layout: str, data: bytes) -> tuple[int, ...]:
        return struct.unpack_from(self._order + layout, data)
