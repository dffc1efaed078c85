"""Bounds a link's unacknowledged data, as in docs/transport.md."""

import math
from collections import deque
from typing import NamedTuple

_MIN_WINDOW_BYTES = 16 << 10
_MAX_QUEUE_DELAY_S = 0.5
_MAX_GROWTH_FACTOR = 8


class _Frame(NamedTuple):
    size: int
    send_time: float
    # With this frame.
    flight_bytes: int


class SendWindow:
    """TCP alone fills a slow uplink's queue, and the node then closes the link during a retransmission."""

    def __init__(self) -> None:
        self._frames: deque[_Frame] = deque()
        self._flight_bytes = 0
        self._window_bytes = _MIN_WINDOW_BYTES
        self._base_round_trip_s = math.inf

    def is_full(self) -> bool:
        return self._flight_bytes >= self._window_bytes

    def get_frame_bytes(self) -> int:
        return self._window_bytes // 2

    def record_frame(self, size: int, time_s: float) -> None:
        self._flight_bytes += size
        self._frames.append(_Frame(size, time_s, self._flight_bytes))

    def acknowledge_frames(self, frame_count: int, time_s: float) -> None:
        """Scales the window to the bytes that would have queued for _MAX_QUEUE_DELAY_S."""
        for _ in range(min(frame_count, len(self._frames))):
            frame = self._frames.popleft()
            self._flight_bytes -= frame.size
            self._base_round_trip_s = min(self._base_round_trip_s, time_s - frame.send_time)
            delay_s = time_s - frame.send_time - self._base_round_trip_s
            factor = _MAX_QUEUE_DELAY_S / max(delay_s, _MAX_QUEUE_DELAY_S / _MAX_GROWTH_FACTOR)
            min_bytes = _MIN_WINDOW_BYTES if delay_s > _MAX_QUEUE_DELAY_S else self._window_bytes
            self._window_bytes = max(int(frame.flight_bytes * factor), min_bytes)
