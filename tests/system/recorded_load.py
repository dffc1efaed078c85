"""Taps and consumers that record what they send and get back. All times are from time.monotonic."""

import hashlib
import itertools
import json
import random
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path
from typing import NamedTuple

import eagerpipe
from conftest import BUILD_DIRECTORY, TIMEOUT_S, Cluster, ExitCode, run_eagerpipe, wait_until
from eagerpipe.encoding import Reader
from eagerpipe.transport import Link, Service
from stream_results import generate_capture

CHUNK_HEADER, STREAM_OPENED, CHUNKS_ACCEPTED, BUSY = 2, 3, 4, 5
SAMPLE_INTERVAL_S = 2


class TapPlan(NamedTuple):
    client: str
    rate_mbit_s: float
    chunk_bytes: int


TAPS = (
    # Chunks of several frames.
    TapPlan("python", 8, 500_000),
    TapPlan("send", 8, 500_000),
    *(TapPlan("python", 1, 20_000), TapPlan("send", 1, 20_000)) * 5,
    TapPlan("c++", 8, 500_000),
    TapPlan("c++", 1, 20_000),
    # Its links time out in the 4 s between two calls.
    TapPlan("c++", 0.04, 20_000),
)


class TapMessage(NamedTuple):
    type: int
    sequence: int
    """The message's `sequence` or `next_sequence`."""
    reason: str = ""


class Delivery(NamedTuple):
    sequence: int
    digest: bytes
    time: float


class ProcessSample(NamedTuple):
    time: float
    resident_bytes: int
    buffers: dict[str, int] | None


@dataclass
class StreamRecord:
    expected_digests: list[bytes]
    due_times: list[float]
    messages: list[TapMessage] = field(default_factory=list)
    """Only for a stream of the Python client. The other taps' exit status acknowledges every chunk."""


@dataclass
class Record:
    streams: dict[str, StreamRecord] = field(default_factory=dict)
    deliveries: dict[str, dict[str, list[Delivery]]] = field(default_factory=dict)
    """By reader and stream name."""
    samples: dict[tuple[str, int], list[ProcessSample]] = field(default_factory=lambda: defaultdict(list))
    """By node name and pid."""
    outages: list[tuple[float, float]] = field(default_factory=list)
    """The periods in which more than one node of a role was stopped."""


def split_results(lines: Iterable[bytes]) -> Iterator[tuple[dict, bytes]]:
    """Yields each result's `chunk` event and the digest of its lines."""
    hashers = defaultdict(hashlib.sha256)
    for line in lines:
        event = json.loads(line)
        hashers[event["stream_name"]].update(line)
        if event["event_type"] == "chunk":
            yield event, hashers.pop(event["stream_name"]).digest()
    assert not hashers, f"the last results of {list(hashers)} have no chunk event"


class RecordingLink(Link):
    messages: list[TapMessage]

    def send_item(self, message_type, body):
        if message_type == CHUNK_HEADER:
            self.messages.append(TapMessage(CHUNK_HEADER, Reader(body).read_number("Q")))
        super().send_item(message_type, body)

    def wait_for_message(self, timeout_s):
        message = super().wait_for_message(timeout_s)
        reader = Reader(message.body)
        if message.type == STREAM_OPENED:
            self.messages.append(TapMessage(STREAM_OPENED, reader.read_numbers("IQ")[1]))
        elif message.type == CHUNKS_ACCEPTED:
            self.messages.append(TapMessage(CHUNKS_ACCEPTED, reader.read_number("Q")))
        elif message.type == BUSY:
            self.messages.append(TapMessage(BUSY, reader.read_numbers("QI")[0], reader.read_string()))
        return message


class RecordingClient(eagerpipe.Cluster):
    def __init__(self, directory: Path, messages: list[TapMessage]) -> None:
        super().__init__(directory, TIMEOUT_S)
        self._messages = messages

    def connect(self, addresses, service, credential_kind):
        link = super().connect(addresses, service, credential_kind)
        if service == Service.TAP:
            link.__class__, link.messages = RecordingLink, self._messages
        return link


class RecordedLoad:
    """Each tap sends streams of random size, one after another."""

    def __init__(self, cluster: Cluster, seed: int, max_stream_duration_s: float) -> None:
        self.record = Record()
        self._cluster = cluster
        self._max_stream_duration_s = max_stream_duration_s
        self._is_ending = threading.Event()
        self._errors: list[BaseException] = []
        self._export_directory = cluster.directory / "export"
        cluster.run("consumer", "create", "archive")
        self._exporter = cluster.start("export", "--consumer", "archive", "--to", self._export_directory, "--jobs", 1)
        follower = cluster.start("results", "--follow", stdout=subprocess.PIPE)
        self._start_thread(self._record_lines, "results --follow", follower.stdout)
        self._start_thread(self._read_with_python_client)
        cluster.run("consumer", "create", "library")
        self._start_thread(self._read_with_cpp_client, self._start_cpp_client("consumer", "library"))
        self._threads = [self._start_thread(self._run_tap, seed, index) for index in range(len(TAPS))]
        self._threads.append(self._start_thread(self._sample_processes))
        wait_until(lambda: self.raise_client_error() or len(self.record.streams) >= len(TAPS), "every tap has started")

    def raise_client_error(self) -> None:
        if self._errors:
            raise self._errors[0]

    def wait_for_new_streams(self, stream_count: int) -> None:
        """Waits until `stream_count` streams that start after this call have all of their results."""
        old_names, deliveries = set(self.record.streams), self.record.deliveries["results --follow"]

        def has_enough_streams():
            self.raise_client_error()
            streams = [item for item in list(self.record.streams.items()) if item[0] not in old_names]
            return (
                sum(len(deliveries.get(name, [])) == len(stream.due_times) for name, stream in streams) >= stream_count
            )

        wait_until(has_enough_streams, f"{stream_count} new streams have all of their results")

    def abort(self) -> None:
        self._is_ending.set()

    def finish(self) -> Record:
        """Lets the running streams end, and waits until every reader has their last results."""
        self._is_ending.set()
        for thread in self._threads:
            thread.join()

        def has_all_results():
            self.raise_client_error()
            return all(
                deliveries.get(name) and deliveries[name][-1].sequence == len(stream.due_times) - 1
                for deliveries in self.record.deliveries.values()
                for name, stream in self.record.streams.items()
            )

        wait_until(has_all_results, "every reader has the last result of every stream")

        def read_retained_results() -> subprocess.CompletedProcess[bytes] | None:
            result = self._cluster.run("results", text=False, check=False)
            assert result.returncode == 0 or b"deleted some during this read" in result.stderr, result.stderr
            return result if result.returncode == 0 else None

        result = wait_until(read_retained_results, "no deletion overtakes `results`")
        self._record_lines("retained", result.stdout.splitlines(keepends=True))
        self._exporter.terminate()
        assert self._exporter.wait(TIMEOUT_S) == 0
        self._cluster.run("export", "--consumer", "archive", "--to", self._export_directory, "--once")
        paths = sorted(self._export_directory.glob("*.jsonl"))
        self._record_lines("export", (line for path in paths for line in path.read_bytes().splitlines(keepends=True)))
        return self.record

    def _start_thread(self, function, *arguments) -> threading.Thread:
        def run():
            try:
                function(*arguments)
            except BaseException as error:
                self._errors.append(error)

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def _record_lines(self, reader_name: str, lines: Iterable[bytes]) -> None:
        deliveries = self.record.deliveries[reader_name] = defaultdict(list)
        for event, digest in split_results(lines):
            deliveries[event["stream_name"]].append(Delivery(event["sequence"], digest, time.monotonic()))

    def _read_with_python_client(self) -> None:
        results = eagerpipe.read_results(RecordingClient(self._cluster.directory, []), follow=True)
        self._record_lines("python", (line for result in results for line in result.lines.splitlines(keepends=True)))

    def _start_cpp_client(self, mode: str, name: str) -> subprocess.Popen:
        command = [BUILD_DIRECTORY / "tests/promise_client", mode, self._cluster.directory, name]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._cluster.background_processes.append(process)
        return process

    def _read_with_cpp_client(self, consumer: subprocess.Popen) -> None:
        self._record_lines("c++", consumer.stdout)
        raise AssertionError(f"the C++ consumer exited with {consumer.wait()}")

    def _run_tap(self, seed: int, tap_index: int) -> None:
        generator = random.Random(f"{seed} {tap_index}")
        client, rate_mbit_s, chunk_bytes = TAPS[tap_index]
        for stream_index in itertools.takewhile(lambda _: not self._is_ending.is_set(), itertools.count()):
            path = self._cluster.directory / f"tap-{tap_index}-{stream_index}"
            duration_s = self._max_stream_duration_s ** generator.random()
            generate_capture(path, int(duration_s * rate_mbit_s * 125_000), generator.getrandbits(32), rate_mbit_s)
            lines = run_eagerpipe("analyze", path, "--chunk-bytes", chunk_bytes, text=False).stdout
            results = list(split_results(lines.splitlines(keepends=True)))
            chunks = [event["chunk"] for event, _ in results]
            start_time = time.monotonic()
            due_times = [start_time + (chunk["offset"] + chunk["bytes"]) / rate_mbit_s / 125_000 for chunk in chunks]
            stream = self.record.streams[path.name] = StreamRecord([digest for _, digest in results], due_times)
            if client == "send":
                options = ("--chunk-bytes", chunk_bytes, "--rate-mbit-s", rate_mbit_s)
                self._send_with_command(path, options)
            elif client == "c++":
                self._send_with_cpp_client(path, chunks, stream)
            else:
                self._send_with_python_client(path, chunks, stream)
            path.unlink()

    def _send_with_command(self, path: Path, options: tuple) -> None:
        # `send` gives up if the whole cluster is down for its first 10 s.
        deadline = time.monotonic() + TIMEOUT_S
        while (result := self._cluster.run("send", path, *options, check=False, timeout=None)).returncode != 0:
            assert result.returncode == ExitCode.UNREACHABLE and time.monotonic() < deadline, result.stderr

    def _send_with_python_client(self, path: Path, chunks: list[dict], stream: StreamRecord) -> None:
        client = RecordingClient(self._cluster.directory, stream.messages)
        with eagerpipe.Tap(client, path.name) as tap, path.open("rb") as file:
            for chunk, due_time in zip(chunks, stream.due_times, strict=True):
                time.sleep(max(0, due_time - time.monotonic()))
                tap.send_chunk(file.read(chunk["bytes"]), chunk["is_last"])

    def _send_with_cpp_client(self, path: Path, chunks: list[dict], stream: StreamRecord) -> None:
        with self._start_cpp_client("tap", path.name) as tap, path.open("rb") as file:
            for chunk, due_time in zip(chunks, stream.due_times, strict=True):
                time.sleep(max(0, due_time - time.monotonic()))
                tap.stdin.write(b"%d %d\n" % (chunk["bytes"], chunk["is_last"]) + file.read(chunk["bytes"]))
                tap.stdin.flush()
                assert tap.stdout.readline() == b"%d\n" % file.tell(), f"P1: wrong accepted bytes of {path.name}"
        assert tap.returncode == 0

    def _sample_processes(self) -> None:
        while not self._is_ending.wait(SAMPLE_INTERVAL_S):
            for node in [*self._cluster.get_nodes(), {"name": "export", "pid": self._exporter.pid}]:
                try:
                    status = Path(f"/proc/{node['pid']}/status").read_text()
                    has_buffers = node.get("role", "etcd") != "etcd"
                    buffers = self._cluster.request(node["name"], "/status")["buffers"] if has_buffers else None
                except (OSError, HTTPException):  # The process is stopped or starting.
                    continue
                if resident := re.search(r"VmRSS:\s+(\d+) kB", status):
                    sample = ProcessSample(time.monotonic(), int(resident[1]) * 1024, buffers)
                    self.record.samples[node["name"], node["pid"]].append(sample)
