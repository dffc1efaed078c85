"""A reader of intact pcap and pcapng files that shares no code with the product."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

MAX_TIME_NS = 2**62
PCAP_TICKS_NS = {0xA1B2C3D4: 1000, 0xA1B23C4D: 1}
SECTION_BLOCK = b"\n\r\r\n"


class Record(NamedTuple):
    # -1 for a simple packet block.
    time_ns: int
    link_type: int
    wire_bytes: int
    data: bytes


class Interface(NamedTuple):
    link_type: int
    snapshot_length: int
    ticks_per_second: int
    offset_s: int


def read_records(capture: bytes) -> dict[int, Record]:
    """By their offsets."""
    return dict(read_pcapng(capture) if capture.startswith(SECTION_BLOCK) else read_pcap(capture))


def read_pcap(capture: bytes) -> Iterator[tuple[int, Record]]:
    order = ">" if capture[0] == 0xA1 else "<"
    magic, link_type = struct.unpack_from(order + "I16xI", capture)
    offset = 24
    while offset < len(capture):
        seconds, ticks, size, wire_bytes = struct.unpack_from(order + "4I", capture, offset)
        data = capture[offset + 16 : offset + 16 + size]
        yield offset, Record(seconds * 10**9 + ticks * PCAP_TICKS_NS[magic], link_type & 0xFFFF, wire_bytes, data)
        offset += 16 + size


def parse_interface(order: str, body: bytes) -> Interface:
    options, offset = {}, 8
    while offset < len(body):
        code, size = struct.unpack_from(order + "HH", body, offset)
        options[code] = body[offset + 4 : offset + 4 + size]
        offset += 4 + size + -size % 4
    resolution = options.get(9, b"\6")[0]
    link_type, snapshot_length = struct.unpack_from(order + "H2xI", body)
    ticks_per_second = 2 ** (resolution & 0x7F) if resolution & 0x80 else 10**resolution
    return Interface(
        link_type, snapshot_length, ticks_per_second, *struct.unpack(order + "q", options.get(14, bytes(8)))
    )


def read_pcapng(capture: bytes) -> Iterator[tuple[int, Record]]:
    offset, order = 0, "<"
    interfaces: list[Interface] = []
    while offset < len(capture):
        if capture.startswith(SECTION_BLOCK, offset):
            order, interfaces = ">" if capture[offset + 8] == 0x1A else "<", []
        block_type, block_bytes = struct.unpack_from(order + "II", capture, offset)
        body = capture[offset + 8 : offset + block_bytes - 4]
        if block_type == 1:
            interfaces.append(parse_interface(order, body))
        elif block_type in (2, 6):
            index, high, low, size, wire_bytes = struct.unpack_from(
                order + ("5I" if block_type == 6 else "H2x4I"), body
            )
            interface = interfaces[index]
            time_ns = (high << 32 | low) * 10**9 // interface.ticks_per_second + interface.offset_s * 10**9
            time_ns = min(time_ns, MAX_TIME_NS)
            yield offset, Record(time_ns, interface.link_type, wire_bytes, body[20 : 20 + size])
        elif block_type == 3:
            (wire_bytes,) = struct.unpack_from(order + "I", body)
            size = min(wire_bytes, interfaces[0].snapshot_length or wire_bytes)
            yield offset, Record(-1, interfaces[0].link_type, wire_bytes, body[4 : 4 + size])
        offset += block_bytes


def list_records(capture: bytes) -> list[Record]:
    return list(read_records(capture).values())
