"""The tap service."""

import os
import secrets
import threading
import time
import weakref
from collections.abc import Callable
from functools import partial
from typing import BinaryIO, NamedTuple, Self

from .cluster import MAP_POLL_INTERVAL_S, Cluster
from .encoding import Error, Reader, pack, pack_string
from .fork_locks import start_thread
from .rerun import (
    HEAD_BYTES,
    Generation,
    InputMapping,
    PendingAbortError,
    Position,
    describe_first_packet,
    find_accepted_prefix,
)
from .transport import DATA_TYPE, SILENCE_TIMEOUT_S, Address, Link, Service

_OPEN_STREAM, _CHUNK_HEADER, _STREAM_OPENED, _CHUNKS_ACCEPTED, _BUSY, _STREAM_REFUSED = range(1, 7)
_INPUT_MAPPING, _INPUT_MAPPING_LAYOUT = 8, "IIQQB"
_GRANT_REQUEST, _GRANT = 9, 10
_UNLIMITED_GRANT = (1 << 64) - 1
_LATEST_GENERATION = 0xFFFFFFFF
_CRC32_PAIR = 1
_SUPERSEDED_CAUSE = 2
# A reply may take this much longer than a silence.
_REPLY_MARGIN_S = 1.0
_MAX_SILENCE_TIMEOUT_S = 12.0
# A chunk that every link cuts short must still time out.
_MAX_PARTIAL_TRANSFER_COUNT = 8
_KEEPALIVE_INTERVAL_S = 0.2
_FORK_SESSION_INCREMENT = 1 << 20

_taps: "weakref.WeakSet[Tap]" = weakref.WeakSet()


class _SupersededError(ConnectionError):
    """Another tap has opened the stream while this one was disconnected. It may have exited without a chunk."""


class _OutdatedGenerationError(Error):
    """The tap cannot open the generation again, as when a later one exists."""


class _Call(NamedTuple):
    """A call of `send_chunk`, whose `data` lies in the stream just before `end`."""

    data: bytes = b""
    end: Position = Position()


class Tap:
    """Opens the latest generation of `name`. Sending continues at `position`. It displaces no running tap."""

    _is_stored_input = False

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.generation = _LATEST_GENERATION
        self.position = Position()
        # It is ahead of `position` after a call whose chunk was accepted has raised an exception.
        self._accepted_position = Position()
        # Chunks may start below this offset.
        self._grant_end_offset = 0
        self._generations: list[Generation] = []
        # What this object has sent of the generation's head.
        self._head = b""
        # Unless its end is `position`, it has raised an exception.
        self._latest_call = _Call()
        self._cluster = cluster
        self._name = name
        self._tap_id = secrets.randbits(64) | 1
        self._session = 0
        self._is_opened = self._is_open_on_link = self._is_superseded = False
        self._link: Link | None = None
        # The addresses of the latest attempt to connect.
        self._primary: tuple[Address, ...] = ()
        # Between calls, a thread keeps the link open, because ingress would give the name to another tap.
        self._lock = threading.RLock()
        self._needs_keepalive = self._has_thread = self._is_forked = False
        _taps.add(self)
        self._run(lambda link: True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.disconnect()

    def disconnect(self) -> None:
        """The stream stays open for a later tap."""
        with self._lock:
            if self._link:
                self._link.close()
            self._link = None
            self._is_open_on_link = self._needs_keepalive = False

    def open_next_generation(self) -> None:
        self._request_next_generation()
        while self.position.next_sequence > 0:  # Another tap has created it.
            self._request_next_generation()

    def _request_next_generation(self) -> None:
        self.disconnect()
        if self._is_opened:  # Otherwise an earlier request for `generation` has failed.
            self.generation += 1
        self._is_opened = self._is_superseded = False
        try:
            self._run(lambda link: True)
        except _OutdatedGenerationError:
            self.generation = _LATEST_GENERATION
            self._run(lambda link: True)

    def send_chunk(self, data: bytes, is_last: bool = False) -> None:
        """Returns once the chunk is accepted. After an exception, what starts with that call's `data` repeats it."""
        if not self._is_opened:
            raise Error(f"the next generation of {self._name!r} is not open; repeat open_next_generation")
        whole_data = bytes(data)
        start, data, is_stored = self._remove_repeated_prefix(whole_data, is_last)
        end = start if is_stored else start.advance(data, is_last)
        chunk = pack("QQIIq??", start.next_sequence, start.byte_count, len(data), 0, 0, is_last, False)
        mapping = self._extend_head(start.byte_count, data)

        def attempt(link: Link) -> bool:
            if self._accepted_position != end and data and start.byte_count >= self._grant_end_offset:
                link.send_item(_GRANT_REQUEST, chunk + pack("Q", len(data)))
                if not (grant := _wait_for_reply(link, _GRANT)):
                    return False
                self._grant_end_offset = grant.read_number("Q")
            if self._accepted_position != end:
                if mapping.first_packet_end > start.byte_count:
                    link.send_item(_INPUT_MAPPING, pack(_INPUT_MAPPING_LAYOUT, *mapping))
                link.send_item(_CHUNK_HEADER, chunk + pack("Q", end.checksum))
                link.send_item(DATA_TYPE, data)
                if accepted := _wait_for_reply(link, _CHUNKS_ACCEPTED):
                    if (sequence := accepted.read_number("Q")) != end.next_sequence:
                        raise ConnectionError(
                            f"ingress has acknowledged {sequence} chunks instead of {end.next_sequence}"
                        )
                    self._accepted_position, self._grant_end_offset = end, _read_grant(accepted)
                elif self._grant_end_offset != _UNLIMITED_GRANT:
                    self._grant_end_offset = 0
            return self._accepted_position == end

        self._latest_call = _Call(whole_data, end)
        self._run(attempt)
        # A signal handler can raise before any statement, so only the last one marks the call as complete.
        self.position = end

    def _remove_repeated_prefix(self, data: bytes, is_last: bool) -> tuple[Position, bytes, bool]:
        """Returns where the chunk starts, the part of `data` that the stream lacks, and whether it needs no chunk."""
        previous = self._latest_call
        if previous.end == self.position:
            return self.position, data, False
        # The exception may have left a part of the chunk, or its reply, on the link. A new one gives the position.
        self.disconnect()
        self._run(lambda link: True)
        start = self._accepted_position
        stored = previous.data[: len(previous.data) - (previous.end.byte_count - start.byte_count)]
        if data.startswith(stored):
            return start, data[len(stored) :], data == stored and start == previous.end and is_last == start.is_closed
        if data and stored.startswith(data):
            raise Error(
                f"the interrupted call has stored {len(stored)} bytes, but `data` repeats only {len(data)} of them; "
                "send a chunk that starts with all of them"
            )
        return start, data, False

    def _extend_head(self, offset: int, data: bytes) -> InputMapping:
        """Without the first packet, no tap could tell a copy that is shorter than the head from new input."""
        if offset >= HEAD_BYTES or len(self._head) < offset:
            return InputMapping()
        self._head = self._head[:offset] + data[: HEAD_BYTES - offset]
        return describe_first_packet(self._head)

    def _run(self, action: Callable[[Link], bool]) -> None:
        """Repeats `action` on an open stream until it returns True. Each busy reply restarts the cluster's timeout,
        and so does a link that has transferred a part of the chunk."""
        silence_timeout_s = SILENCE_TIMEOUT_S
        partial_transfer_count = 0
        first_poll_time = time.monotonic() + MAP_POLL_INTERVAL_S

        def attempt() -> bool:
            nonlocal silence_timeout_s, partial_transfer_count
            try:
                link = self._link or self._connect()
                link.silence_timeout_s = silence_timeout_s
                is_done = (self._is_open_on_link or self._open(link)) and action(link)
                if not is_done and time.monotonic() > first_poll_time:
                    self._check_busy_primary()
                return is_done
            except BaseException as error:
                # TCP's backoff silences a congested link for seconds, and each new link starts the chunk again.
                if self._link and isinstance(error, TimeoutError):
                    silence_timeout_s = min(2 * silence_timeout_s, _MAX_SILENCE_TIMEOUT_S)
                is_partial = self._is_open_on_link and self._link is not None and self._link.has_partial_transfer()
                # No reply may stay on the link for a later call. A refusal closes the channel, also within a chunk.
                replies = list(self._link.inbox) if self._link else []
                self.disconnect()
                for reply in replies:
                    _check_refusal(reply.type, Reader(reply.body))
                if is_partial and isinstance(error, OSError) and partial_transfer_count < _MAX_PARTIAL_TRANSFER_COUNT:
                    partial_transfer_count += 1
                    return False
                raise

        with self._lock:
            if self._is_forked:  # This copy supersedes the sessions that the parent's has opened since the fork.
                self._session += _FORK_SESSION_INCREMENT
                self._is_forked = False
            while not self._cluster.run_with_retries(attempt):
                pass
            self._needs_keepalive = not self._accepted_position.is_closed
            if not self._has_thread:
                start_thread(partial(_run_keepalive, weakref.ref(self)))
                self._has_thread = True

    def _check_busy_primary(self) -> None:
        """A primary that is cut off from the other nodes replies busy also after its replacement."""
        cluster_map = self._cluster.poll_map("tap", self._primary)
        partition = cluster_map.get_partition(self._cluster.tenant, self._name)
        if cluster_map.get_primary(Service.TAP, partition) != self._primary:
            raise ConnectionError(f"partition {partition} has a new primary")
        self._cluster.search_primaries(Service.TAP, [partition])

    def _handle_fork(self) -> None:
        """The child has none of the threads that may hold the lock, and must leave the socket to the parent."""
        self._lock = threading.RLock()
        self._has_thread, self._is_forked = False, True
        self.disconnect()

    def _keep_stream_open(self) -> None:
        """Leaves every refusal to the next call."""
        with self._lock:
            if not self._needs_keepalive or (self._link and self._link.inbox):
                return
            try:
                link = self._link or self._connect()
                if self._is_open_on_link or self._open(link):
                    link.exchange_frames()
            except (OSError, Error) as error:
                self.disconnect()
                self._needs_keepalive = isinstance(error, OSError)

    def _connect(self) -> Link:
        cluster_map = self._cluster.get_known_map() if self._primary else self._cluster.fetch_map("tap")
        partition = cluster_map.get_partition(self._cluster.tenant, self._name)
        # A request takes several round trips, which a failover saves if the known map already has the new primary.
        if self._primary and cluster_map.ingress_partitions[partition].primary in ((), self._primary):
            self._cluster.search_primaries(Service.TAP, [partition])
            cluster_map = self._cluster.fetch_map("tap")
        self._primary = cluster_map.ingress_partitions[partition].primary
        self._link = self._cluster.connect_to_primary(cluster_map, Service.TAP, partition)
        self._link.open_channel()
        return self._link

    def _send_open(self, link: Link, is_query: bool = False) -> None:
        self._session += 1
        is_reconnect = self._is_opened and not self._is_superseded
        numbers = pack("IQI??B", self.generation, self._tap_id, self._session, is_reconnect, True, _CRC32_PAIR)
        numbers += pack("??", is_query, self._is_stored_input)
        link.send_item(_OPEN_STREAM, pack_string(self._cluster.tenant) + pack_string(self._name) + numbers)

    def _open(self, link: Link) -> bool:
        """Returns False after a busy reply."""
        self._send_open(link)
        try:
            opened = _wait_for_reply(link, _STREAM_OPENED)
        except _SupersededError:
            self._is_superseded = True
            raise
        if opened:
            self._is_superseded = False
            generation, position = opened.read_number("I"), Position(*opened.read_numbers("QQQ?"))
            if opened.read_number("?"):
                raise (Error if self._is_opened else ConnectionError)(f"another tap is sending stream {self._name!r}")
            if self._is_opened and position not in (self._accepted_position, self._latest_call.end):
                raise Error(f"stream {self._name!r} was changed while the tap was disconnected")
            self._generations = _read_generations(opened)
            self._grant_end_offset = _read_grant(opened)
            if not self._is_opened:
                self._head = b""
                self.position, self._latest_call = position, _Call(end=position)
            self.generation, self._accepted_position = generation, position
            self._is_opened = self._is_open_on_link = True
        return self._is_open_on_link


class _FileTap(Tap):
    """Ingress refuses it, instead of replying busy for days, while tombstones fill their share of the log."""

    _is_stored_input = True

    def wait_for_aborts(self) -> None:
        """Leaves the name to other taps until no abort is pending, and then opens its latest generation."""

        def check_aborts() -> None:
            try:
                self._send_open(link := self._connect(), is_query=True)
                opened = _wait_for_reply(link, _STREAM_OPENED)
            finally:
                self.disconnect()
            if opened:
                opened.read_numbers("IQQQ??")
            if not opened or any(generation.is_abort_pending for generation in _read_generations(opened)):
                raise ConnectionError(f"stream {self._name!r}: the abort of a generation waits for the sink")

        self.disconnect()
        self.generation, self._is_opened = _LATEST_GENERATION, False
        self._cluster.run_with_retries(check_aborts)
        self._run(lambda link: True)


def send_file(cluster: Cluster, name: str, file: BinaryIO, chunk_bytes: int = 1_000_000) -> int:
    """Sends the part of `file` that the generations of `name` lack. Returns the generation that has its end."""
    with _FileTap(cluster, name) as tap:
        while True:
            generations = {generation.number: generation for generation in tap._generations}
            generations.setdefault(tap.generation, Generation(tap.generation, tap.position, False))
            try:
                prefix = find_accepted_prefix(file, list(generations.values()))
            except PendingAbortError:
                tap.wait_for_aborts()
                continue
            is_whole = prefix.end == file.seek(0, os.SEEK_END)
            may_continue = not tap.position.is_closed and (is_whole or not prefix.needs_next_generation)
            if prefix.generation == tap.generation and may_continue:
                break
            if prefix.generation is not None and is_whole:
                return prefix.generation
            tap._request_next_generation()
        file.seek(prefix.end)
        preamble = prefix.missing_preamble
        for data in iter(partial(file.read, chunk_bytes), b""):
            tap.send_chunk(preamble + data)
            preamble = b""
        tap.send_chunk(b"", is_last=True)
        return tap.generation


def _handle_fork() -> None:
    for tap in _taps:
        tap._handle_fork()


os.register_at_fork(after_in_child=_handle_fork)


def _run_keepalive(reference: "weakref.ref[Tap]") -> None:
    while tap := reference():
        tap._keep_stream_open()
        del tap
        time.sleep(_KEEPALIVE_INTERVAL_S)


def _read_generation(opened: Reader) -> Generation:
    return Generation(opened.read_number("I"), Position(*opened.read_numbers("QQQ?")), *opened.read_numbers("?"))


def _read_pending_aborts(opened: Reader) -> dict[int, Position]:
    generations = [] if opened.is_at_end() else opened.read_list(partial(_read_generation, opened))
    return {generation.number: generation.position for generation in generations}


def _read_generations(opened: Reader) -> list[Generation]:
    generations = opened.read_list(partial(_read_generation, opened))
    opened.read_numbers("?I?")
    mappings = opened.read_list(lambda: InputMapping(*opened.read_numbers(_INPUT_MAPPING_LAYOUT)))
    for index, mapping in enumerate(mappings):
        generations[index] = generations[index]._replace(mapping=mapping)
    pending_aborts = _read_pending_aborts(opened)
    for index, generation in enumerate(generations):
        if generation.number in pending_aborts:
            generations[index] = generation._replace(position=pending_aborts[generation.number], is_abort_pending=True)
    return generations


def _read_grant(reply: Reader) -> int:
    return _UNLIMITED_GRANT if reply.is_at_end() else reply.read_number("Q")


def _check_refusal(reply_type: int, reader: Reader) -> None:
    if reply_type == _STREAM_REFUSED:
        cause, message = reader.read_number("B"), reader.read_string()
        if reader.read_number("?"):  # StreamRefused.may_reopen
            raise _SupersededError(message)
        raise (_OutdatedGenerationError if cause == _SUPERSEDED_CAUSE else Error)(message)


def _wait_for_reply(link: Link, expected_type: int) -> Reader | None:
    """Returns None for Busy, after its delay, unless the expected reply follows within that."""
    while True:
        reply = link.wait_for_message(link.silence_timeout_s + _REPLY_MARGIN_S)
        reader = Reader(reply.body)
        _check_refusal(reply.type, reader)
        if reply.type == _BUSY:
            retry_time = time.monotonic() + reader.read_numbers("QI")[1] / 1000
            while not link.inbox and (delay_s := retry_time - time.monotonic()) > 0:
                Link.wait_for_sockets([link], min(delay_s, _KEEPALIVE_INTERVAL_S))
                link.exchange_frames()
            if not link.inbox:
                return None
        # A repeated request that has crossed its Grant gets another.
        elif reply.type != _GRANT or expected_type == _GRANT:
            return reader
