"""CRC-32C, which the standard library lacks."""

from functools import cache

_REFLECTED_POLYNOMIAL = 0x82F63B78
_MASK = 0xFFFFFFFF
_MAX_TABLE_BYTES = 128


def _advance_bits(crc: int, bit_count: int) -> int:
    for _ in range(bit_count):
        crc = crc >> 1 ^ (_REFLECTED_POLYNOMIAL if crc & 1 else 0)
    return crc


_TABLE = [_advance_bits(byte, 8) for byte in range(256)]


def _advance_bytes(crc: int, data: bytes) -> int:
    for byte in data:
        crc = crc >> 8 ^ _TABLE[crc & 0xFF ^ byte]
    return crc


@cache
def _list_fold_shifts(byte_count: int) -> list[int]:
    """The terms of x^(8 * byte_count + 31) modulo the polynomial."""
    remainder = _advance_bytes(1, bytes(byte_count))
    return [bit for bit in range(32) if remainder >> bit & 1]


def compute_crc32c(data: bytes) -> int:
    """Folds the start of `data` onto the rest as one integer, which is much faster than a loop over its bytes."""
    if len(data) <= _MAX_TABLE_BYTES:
        return _advance_bytes(_MASK, data) ^ _MASK
    value, size = int.from_bytes(data, "little") ^ _MASK, len(data)
    while size > _MAX_TABLE_BYTES:
        folded_size = 1 << (size - 4).bit_length() - 2
        start = value & (1 << 8 * folded_size) - 1
        value, size = value >> 8 * folded_size, size - folded_size
        product = 0
        for shift in _list_fold_shifts(folded_size):
            product ^= start << shift
        value ^= product
    return _advance_bytes(0, value.to_bytes(size, "little")) ^ _MASK
