"""The field encoding of docs/protocol.md."""

import struct
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")


class Error(Exception):
    """A failure that a retry does not fix."""


def pack(layout: str, *values: int) -> bytes:
    return struct.pack("<" + layout, *values)


def pack_string(text: str) -> bytes:
    encoded = text.encode()
    return pack("I", len(encoded)) + encoded


class Reader:
    """Takes fields from the start of a message."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def get_offset(self) -> int:
        return self._offset

    def is_at_end(self) -> bool:
        return self._offset == len(self._data)

    def read_raw(self, size: int) -> bytes:
        if size > len(self._data) - self._offset:
            raise Error(f"a field of {size} bytes exceeds its message")
        self._offset += size
        return self._data[self._offset - size : self._offset]

    def read_numbers(self, layout: str) -> tuple[Any, ...]:
        return struct.unpack("<" + layout, self.read_raw(struct.calcsize("<" + layout)))

    def read_number(self, layout: str) -> int:
        return int(self.read_numbers(layout)[0])

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_number("I"))

    def read_string(self) -> str:
        return self.read_bytes().decode(errors="replace")

    def read_list(self, read_element: Callable[[], T]) -> list[T]:
        return [read_element() for _ in range(self.read_number("I"))]
