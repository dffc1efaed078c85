"""A link of one connection, as in docs/transport.md."""

import hashlib
import secrets
import select
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable, Iterable
from enum import IntEnum
from functools import partial
from typing import NamedTuple, TypeVar

from .crc32c import compute_crc32c
from .encoding import Error, Reader, pack, pack_string
from .fork_locks import create_fork_lock
from .send_window import SendWindow

T = TypeVar("T")
Address = tuple[str, int]

PROTOCOL_VERSION = 1
DATA_TYPE = 0
SILENCE_TIMEOUT_S = 3.0
PING_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.2

# Attempts overlap, so a step of a handshake may take this many silence timeouts without delaying a failover.
_HANDSHAKE_TIMEOUT_FACTOR = 2
# The answer to a ping is overdue after this silence.
_SUSPICIOUS_SILENCE_S = 2 * PING_INTERVAL_S
# A link that has answered after such a silence is congested, and handling each one would add to that.
_CONGESTION_LIFETIME_S = 60

_FRAME_HEADER = struct.Struct("<IIBBHIQQQQ16xQQQ8x")
_RECORD_HEADER = "IIBBH"
_RECORD_HEADER_BYTES = 12
_RECORD_CHARGE = 128
_FRAME_CHARGE = 256
_MAX_ITEM_BYTES = 128 << 10
_MIN_ITEM_BYTES = 4 << 10
_MIN_STREAM_WINDOW = 16 << 10
# Late acknowledgments limit the peer instead.
_GRANTED_CREDIT, _GRANTED_WINDOW = 1 << 62, 1 << 40
_ACKNOWLEDGE_NOW, _PING, _PONG, _FRAME_IS_ARRIVING = 1, 2, 4, 16
_RECEIVE_BYTES = 256 << 10
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
_CHANNEL_ID = 1


class Service(IntEnum):
    MAP = 1
    TAP = 2
    CONSUMER = 3
    LOCATOR = 9


class FrameKind(IntEnum):
    STATUS = 0
    CONTROL = 1
    DATA = 2


class RecordKind(IntEnum):
    ITEM = 0
    MESSAGE = 1
    OPEN_CHANNEL = 2
    CLOSE_SENDER = 3
    REPLY = 4
    CLOSE_RECEIVER = 5
    STREAM_CREDIT = 6
    RECLAIM_CREDIT = 7
    RETURN_CREDIT = 8
    CLOSE_LINK = 9
    RENEW_CREDENTIAL = 10


class Message(NamedTuple):
    """A control message, a reply or a channel item. A service's types tell them apart."""

    type: int
    body: bytes


def get_proxy_server_name(destination: Address) -> str:
    """The TLS server name by which a proxy routes a connection to `destination`."""
    host, port = destination
    return hashlib.sha256(f"{host}:{port}".encode()).hexdigest()[:16] + ".eagerpipe"


class Link:
    """Has at most one channel in each direction. A failure that a retry may fix raises OSError."""

    def __init__(
        self,
        address: Address,
        service: Service,
        credential: str,
        tls: ssl.SSLContext | None,
        proxy: Address | None = None,
    ) -> None:
        self.address = address
        self.proxy = proxy
        self.silence_timeout_s = SILENCE_TIMEOUT_S
        # It is called repeatedly during a silence, and can end the link by raising OSError.
        self.handle_silence: Callable[[], None] = lambda: None
        # The link presents its result whenever that changes.
        self.get_credential: Callable[[], str] = lambda: credential
        self._credential = credential
        self.inbox: deque[Message] = deque()
        self._end: Exception | None = None
        self._received_counts = {FrameKind.CONTROL: 0, FrameKind.DATA: 0}
        self._sent_counts = {FrameKind.STATUS: 0, FrameKind.CONTROL: 0, FrameKind.DATA: 0}
        self._credit_limit = self._used_credit = self._credit_request = 0
        self._sent_channel_charge = self._consumed_channel_charge = 0
        self._stream_window, self._window_factor = _MIN_STREAM_WINDOW, 1
        self._input, self._output = bytearray(), bytearray()
        self._acknowledged_control_count = self._acknowledged_data_count = 0
        self._has_pong = self._is_suspected = False
        self._congestion_end_time = 0.0
        self._send_window = SendWindow()
        self._has_checksums = tls is None
        # OpenSSL takes process-wide locks, so every call that may enter it is non-blocking and holds this.
        self._socket_lock = create_fork_lock()
        self._socket = socket.create_connection(proxy or address, _HANDSHAKE_TIMEOUT_FACTOR * SILENCE_TIMEOUT_S)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket.setblocking(False)
            if tls:
                server_name = get_proxy_server_name(address) if proxy else None
                with self._socket_lock:
                    self._socket = tls_socket = tls.wrap_socket(
                        self._socket, do_handshake_on_connect=False, server_hostname=server_name
                    )
                self._call_until_ready(tls_socket.do_handshake)
            self._shake_hands(service, credential)
        except BaseException:
            self.close()
            raise
        self._receive_time = self._send_time = self._progress_time = time.monotonic()
        self._send_frame(FrameKind.STATUS)

    def close(self) -> None:
        self._socket.close()

    def fileno(self) -> int:
        return self._socket.fileno()

    def has_partial_transfer(self) -> bool:
        """Whether the peer has acknowledged some data frames, but not all."""
        return 0 < self._acknowledged_data_count < self._sent_counts[FrameKind.DATA]

    def send_message(self, message_type: int, body: bytes) -> None:
        self._send_record(RecordKind.MESSAGE, 0, message_type, body)

    def open_channel(self) -> None:
        self._send_record(RecordKind.OPEN_CHANNEL, _CHANNEL_ID, 0, b"")

    def send_item(self, message_type: int, body: bytes) -> None:
        """Sends a channel message, or data of any size. Waits for credit and for the send window."""
        offset = 0
        while offset < len(body):
            while self._send_window.is_full():
                self._wait_for_frames()
            frame_bytes = self._send_window.get_frame_bytes() if message_type == DATA_TYPE else len(body)
            size = min(len(body) - offset, _MAX_ITEM_BYTES, frame_bytes)
            size = self._wait_for_credit(size, min(size, _MIN_ITEM_BYTES) if message_type == DATA_TYPE else size)
            self._used_credit += _FRAME_CHARGE + _RECORD_HEADER_BYTES + _RECORD_CHARGE + size
            self._sent_channel_charge += _RECORD_CHARGE + size
            is_window_low = self._get_channel_credit() - (len(body) - offset - size) < self._get_window() // 4
            header = pack(_RECORD_HEADER, size, _CHANNEL_ID, RecordKind.ITEM, message_type, is_window_low)
            flags = _ACKNOWLEDGE_NOW if offset + size < len(body) else 0
            self._send_window.record_frame(size, time.monotonic())
            self._send_frame(FrameKind.DATA, header + body[offset : offset + size], flags)
            offset += size
            while self._output:
                self._wait_for_frames()

    def wait_for_message(self, timeout_s: float) -> Message:
        self._wait_until(lambda: bool(self.inbox), timeout_s)
        return self.inbox.popleft()

    def wait_for_immediate_answer(self, timeout_s: float) -> None:
        """Returns once the inbox has a message with a body, or has whatever the peer answered at once to ours."""
        self._wait_until(lambda: self._acknowledged_control_count >= self._sent_counts[FrameKind.CONTROL], timeout_s)
        # The peer holds its messages back while its own ping is unanswered, so only a further round trip follows them.
        self._has_pong = False
        self._send_frame(FrameKind.STATUS, flags=_PING)
        self._wait_until(lambda: self._has_pong or any(message.body for message in self.inbox), timeout_s)

    def _wait_until(self, is_done: Callable[[], bool], timeout_s: float) -> None:
        """The timeout restarts whenever a transfer in either direction advances."""
        self._progress_time = time.monotonic()
        while not is_done():
            if time.monotonic() > self._progress_time + timeout_s:
                raise TimeoutError(f"no reply within {timeout_s} s")
            self._wait_for_frames()

    @staticmethod
    def wait_for_sockets(links: Iterable["Link"], timeout_s: float) -> None:
        """Returns early if exchange_frames has work on one of `links`."""
        poller = select.poll()
        for link in links:
            if link._end:
                return
            poller.register(link, select.POLLIN | (select.POLLOUT if link._output else 0))
        poller.poll(1000 * timeout_s)

    def exchange_frames(self) -> None:
        """Adds arrived messages to the inbox. A closing is raised by the next call, so that they are seen."""
        if self._end:
            raise self._end
        if (credential := self.get_credential()) != self._credential:
            self._credential = credential
            self._send_record(RecordKind.RENEW_CREDENTIAL, 0, 0, credential.encode())
        self._flush_output()
        try:
            # This exceeds a TLS record, so no input stays where `poll` does not see it.
            self._input += self._receive(_RECEIVE_BYTES)
            self._receive_time = time.monotonic()
            if self._is_suspected:
                self._is_suspected, self._congestion_end_time = False, self._receive_time + _CONGESTION_LIFETIME_S
            while self._handle_frame():
                pass
            self._progress_time = self._receive_time if self._input else self._progress_time
        except _WOULD_BLOCK:
            if (silence_s := time.monotonic() - self._receive_time) > self.silence_timeout_s:
                raise TimeoutError("the node is silent") from None
            self._is_suspected = silence_s > _SUSPICIOUS_SILENCE_S
            if self._is_suspected and self._receive_time > self._congestion_end_time:
                self.handle_silence()
        if time.monotonic() - self._send_time > PING_INTERVAL_S:
            self._send_frame(FrameKind.STATUS, flags=_PING)

    def _wait_for_frames(self) -> None:
        self.wait_for_sockets([self], POLL_INTERVAL_S)
        self.exchange_frames()

    def _handle_frame(self) -> bool:
        """Returns False if the input has no whole frame."""
        if len(self._input) < _FRAME_HEADER.size:
            return False
        fields = _FRAME_HEADER.unpack_from(self._input)
        _, body_bytes, kind, flags, _, _, sequence, _, *acknowledged_counts, credit_limit, _, stream_window = fields
        if len(self._input) < (end := _FRAME_HEADER.size + body_bytes):
            return False
        body = bytes(self._input[_FRAME_HEADER.size : end])
        if self._input[:4] != self._pack_checksum(self._input[: _FRAME_HEADER.size], body):
            raise ConnectionError("a frame has a wrong checksum")
        del self._input[:end]
        self._acknowledged_control_count, acknowledged_count = acknowledged_counts
        self._has_pong |= bool(flags & _PONG)
        if flags & _FRAME_IS_ARRIVING or acknowledged_count > self._acknowledged_data_count:
            self._send_window.acknowledge_frames(acknowledged_count - self._acknowledged_data_count, self._receive_time)
            self._progress_time, self._acknowledged_data_count = self._receive_time, acknowledged_count
        self._credit_limit = max(self._credit_limit, credit_limit)
        self._stream_window = max(stream_window, _MIN_STREAM_WINDOW)
        if kind != FrameKind.STATUS and sequence == self._received_counts[kind]:
            self._received_counts[kind] += 1
            self._handle_records(Reader(body))
        if not self._end and (kind != FrameKind.STATUS or flags & _PING):
            self._send_frame(FrameKind.STATUS, flags=_PONG if flags & _PING else 0)
        return True

    def _shake_hands(self, service: Service, credential: str) -> None:
        hello = pack("QQIB?BBB", secrets.randbits(64), 0, 1, service, self._has_checksums, 0, 1, 0) + pack_string(
            credential
        )
        unsent = b"EGPP" + pack("HH", PROTOCOL_VERSION, len(hello)) + hello
        while unsent:
            unsent = unsent[self._call_until_ready(partial(self._socket.send, unsent), select.POLLOUT) :]
        magic, _, body_bytes = Reader(self._receive_exactly(8)).read_numbers("4sHH")
        if magic != b"EGPP":
            raise Error("the peer is not an eagerpipe node")
        welcome = Reader(self._receive_exactly(body_bytes))
        status, _ = welcome.read_numbers("BQ")
        if status != 0:
            raise (Error if status == 1 else ConnectionError)(welcome.read_string())

    def _call_until_ready(self, operation: Callable[[], T], events: int = select.POLLIN) -> T:
        while True:
            poller = select.poll()
            try:
                with self._socket_lock:
                    return operation()
            except _WOULD_BLOCK as error:
                tls_events = select.POLLOUT if isinstance(error, ssl.SSLWantWriteError) else select.POLLIN
                poller.register(self, events if isinstance(error, BlockingIOError) else tls_events)
            if not poller.poll(1000 * _HANDSHAKE_TIMEOUT_FACTOR * SILENCE_TIMEOUT_S):
                raise TimeoutError("the node does not answer the handshake")

    def _receive(self, max_bytes: int) -> bytes:
        with self._socket_lock:
            data = self._socket.recv(max_bytes)
        if not data:
            raise ConnectionError("the node closed the connection")
        return data

    def _receive_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            data += self._call_until_ready(partial(self._receive, size - len(data)))
        return data

    def _handle_records(self, records: Reader) -> None:
        while not records.is_at_end():
            size, _, kind, message_type, _ = records.read_numbers(_RECORD_HEADER)
            body = records.read_raw(size)
            if kind in (RecordKind.ITEM, RecordKind.MESSAGE, RecordKind.REPLY):
                self.inbox.append(Message(message_type, body))
            elif kind == RecordKind.STREAM_CREDIT:
                self._consumed_channel_charge, self._window_factor = Reader(body).read_numbers("QQ")
            elif kind == RecordKind.RECLAIM_CREDIT:
                returned_bytes = self._credit_limit - self._used_credit
                self._used_credit += returned_bytes
                self._send_record(RecordKind.RETURN_CREDIT, 0, 0, pack("Q", returned_bytes))
            elif kind in (RecordKind.CLOSE_SENDER, RecordKind.CLOSE_RECEIVER):
                self._end = ConnectionError("the node closed the channel")
            elif kind == RecordKind.CLOSE_LINK:
                self._end = (Error if message_type else ConnectionError)(body.decode(errors="replace"))

    def _get_window(self) -> int:
        return self._stream_window * self._window_factor

    def _get_channel_credit(self) -> int:
        return self._consumed_channel_charge + self._get_window() - self._sent_channel_charge

    def _wait_for_credit(self, max_bytes: int, min_bytes: int) -> int:
        """Returns the size of the item that may be sent."""
        overhead = _FRAME_CHARGE + _RECORD_HEADER_BYTES + _RECORD_CHARGE
        while True:
            size = min(max_bytes, self._credit_limit - self._used_credit - overhead, self._get_channel_credit())
            if size >= min_bytes:
                return size
            if (request := self._used_credit + overhead + max_bytes) > self._credit_request:
                self._credit_request = request
                self._send_frame(FrameKind.STATUS)
            self._wait_for_frames()

    def _send_record(self, kind: RecordKind, channel_id: int, message_type: int, body: bytes) -> None:
        self._send_frame(FrameKind.CONTROL, pack(_RECORD_HEADER, len(body), channel_id, kind, message_type, 0) + body)

    def _send_frame(self, kind: FrameKind, body: bytes = b"", flags: int = 0) -> None:
        """`body` is empty or one record."""
        sequence = self._sent_counts[kind]
        self._sent_counts[kind] += kind != FrameKind.STATUS
        control_dependency = self._sent_counts[FrameKind.CONTROL] if kind == FrameKind.DATA else 0
        frame = (0, len(body), kind, flags, kind == FrameKind.DATA, 0, sequence, control_dependency)
        acknowledgments = (self._received_counts[FrameKind.CONTROL], self._received_counts[FrameKind.DATA])
        credit = (_GRANTED_CREDIT, self._credit_request, _GRANTED_WINDOW)
        header = _FRAME_HEADER.pack(*frame, *acknowledgments, *credit)
        self._output += self._pack_checksum(header, body) + header[4:] + body
        self._send_time = time.monotonic()
        self._flush_output()

    def _pack_checksum(self, header: bytes, body: bytes) -> bytes:
        return pack("I", compute_crc32c(body + header[4:]) if self._has_checksums else 0)

    def _flush_output(self) -> None:
        try:
            with self._socket_lock:
                while self._output:
                    del self._output[: self._socket.send(self._output)]
        except _WOULD_BLOCK:
            pass
        except OSError:  # Reading reports the failure, after the node's last messages.
            self._output.clear()
