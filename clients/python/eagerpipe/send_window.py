"""Bounds a link's unacknowledged data, as in docs/transport.md."""

import math
from collections import deque
from typing import NamedTuple

_MIN_FRAME_BYTES = 8 << 10
_MIN_WINDOW_BYTES = 2 * _MIN_FRAME_BYTES
_MAX_QUEUE_DELAY_S = 0.5
_MAX_GROWTH_FACTOR = 8
# A longer path looks like a queue, so the link then drains to measure an older base round trip again.
_BASE_LIFETIME_S = 10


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
        self._base_round_trip_s = self._base_time = math.inf
        self._is_draining = False

    def is_full(self) -> bool:
        return self._flight_bytes >= (1 if self._is_draining else self._window_bytes)

    def get_frame_bytes(self) -> int:
        return self._window_bytes // 2 if self._frames else _MIN_FRAME_BYTES

    def record_frame(self, size: int, time_s: float) -> None:
        if self._is_draining:
            self._is_draining, self._base_time = False, time_s
        self._flight_bytes += size
        self._frames.append(_Frame(size, time_s, self._flight_bytes))

    def acknowledge_frames(self, frame_count: int, time_s: float) -> None:
        """Scales the window to the bytes that would have queued for _MAX_QUEUE_DELAY_S."""
        for _ in range(min(frame_count, len(self._frames))):
            frame = self._frames.popleft()
            self._flight_bytes -= frame.size
            round_trip_s = time_s - frame.send_time
            if frame.flight_bytes == frame.size:  # It has waited behind no bytes of this link.
                self._base_round_trip_s, self._base_time = round_trip_s, time_s
            self._base_round_trip_s = min(self._base_round_trip_s, round_trip_s)
            target_s = self._base_round_trip_s + _MAX_QUEUE_DELAY_S
            is_late = round_trip_s > target_s
            self._is_draining |= is_late and time_s > self._base_time + _BASE_LIFETIME_S
            size = int(frame.flight_bytes * target_s / max(round_trip_s, target_s / _MAX_GROWTH_FACTOR))
            self._window_bytes = max(size, _MIN_WINDOW_BYTES if is_late else self._window_bytes)
