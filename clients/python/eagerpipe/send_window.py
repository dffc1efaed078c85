"""Bounds a link's unacknowledged data, as in docs/transport.md."""

import math
from collections import deque
from typing import NamedTuple

_MIN_FRAME_BYTES = 2 << 10
_MAX_FIRST_FRAME_BYTES = 8 << 10
_INITIAL_WINDOW_BYTES = 8 << 10
_MAX_QUEUE_DELAY_S = 0.5
_MAX_GROWTH_FACTOR = 8
_BACKOFF_DIVISOR = 4


class _Frame(NamedTuple):
    size: int
    send_time: float
    # With this frame.
    flight_bytes: int


class SendWindow:
    """TCP alone fills a slow uplink's queue, and the node then closes the link during a retransmission.

    A link cannot tell a longer path from the queue of other links. So its base round trip rises only after a backoff,
    which in a shared queue all links make at about the same time, and which removes more delay than it accepts.
    """

    def __init__(self) -> None:
        self._frames: deque[_Frame] = deque()
        self._flight_bytes = 0
        self._window_bytes = _INITIAL_WINDOW_BYTES
        # The lowest round trip of the frames that were sent after the last backoff.
        self._base_round_trip_s = math.inf
        self._backoff_time = -math.inf
        # Of the latest run of late frames: its first acknowledgment, and its largest flight.
        self._late_time, self._late_flight_bytes = math.inf, 0

    def is_full(self) -> bool:
        return self._flight_bytes >= self._window_bytes

    def get_frame_bytes(self) -> int:
        max_bytes = self._window_bytes - self._flight_bytes if self._frames else _MAX_FIRST_FRAME_BYTES
        return max(min(self._window_bytes // 4, max_bytes), _MIN_FRAME_BYTES)

    def record_frame(self, size: int, time_s: float) -> None:
        self._flight_bytes += size
        self._frames.append(_Frame(size, time_s, self._flight_bytes))

    def acknowledge_frames(self, frame_count: int, time_s: float) -> None:
        for _ in range(min(frame_count, len(self._frames))):
            frame = self._frames.popleft()
            self._flight_bytes -= frame.size
            if frame.send_time >= self._backoff_time:
                self._adjust_window(frame, time_s)

    def _adjust_window(self, frame: _Frame, time_s: float) -> None:
        """Grows it to the bytes that would have queued for _MAX_QUEUE_DELAY_S, or backs off."""
        round_trip_s = time_s - frame.send_time
        self._base_round_trip_s = min(self._base_round_trip_s, round_trip_s)
        target_s = self._base_round_trip_s + _MAX_QUEUE_DELAY_S
        if round_trip_s <= target_s:
            size = int(frame.flight_bytes * target_s / max(round_trip_s, target_s / _MAX_GROWTH_FACTOR))
            self._window_bytes = max(self._window_bytes, size)
            self._late_time, self._late_flight_bytes = math.inf, 0
            return
        self._late_time = min(self._late_time, time_s)
        self._late_flight_bytes = max(self._late_flight_bytes, frame.flight_bytes)
        # A delay that lasts for less than a round trip is jitter or a retransmission.
        if frame.send_time >= self._late_time:
            size = min(self._window_bytes, self._late_flight_bytes) // _BACKOFF_DIVISOR
            self._window_bytes = max(size, _MIN_FRAME_BYTES)
            self._base_round_trip_s, self._backoff_time = math.inf, time_s
