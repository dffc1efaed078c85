"""The taps. They append their requests and the replies to history/taps.jsonl."""

import itertools
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import eagerpipe
from captures import CAPTURES, list_capture_options, read_chunks
from eagerpipe import tap as tap_module
from history import append_record, is_stopping, run_threads

from cluster import Cluster


def generate_names(prefix: str) -> Iterator[str]:
    return (f"{prefix}-{index}" for index in itertools.takewhile(lambda _: not is_stopping(), itertools.count()))


def record_busy_replies() -> None:
    """The Python client retries after a busy reply without telling its caller."""
    wait_for_reply, connect = tap_module._wait_for_reply, eagerpipe.Tap._connect

    def connect_with_name(tap: eagerpipe.Tap) -> Any:
        link = connect(tap)
        link.stream_name = tap._name
        return link

    def record_reply(link: Any, *arguments: Any) -> Any:
        if (reply := wait_for_reply(link, *arguments)) is None:
            append_record("taps", type="busy", stream=link.stream_name)
        return reply

    tap_module._wait_for_reply, eagerpipe.Tap._connect = record_reply, connect_with_name


def send_with_python(client: eagerpipe.Cluster, prefix: str, capture: str, interval_s: float) -> None:
    chunks = read_chunks(capture)
    for name in generate_names(prefix):
        append_record("taps", type="start", stream=name, capture=capture, kind="python")
        try:
            append_record("taps", type="invoke", stream=name, sequence=0)
            with eagerpipe.Tap(client, name) as tap:
                for sequence, chunk in enumerate(chunks):
                    append_record("taps", type="invoke", stream=name, sequence=sequence)
                    tap.send_chunk(chunk, sequence == len(chunks) - 1)
                    append_record("taps", type="accepted", stream=name, sequence=sequence)
                    if not is_stopping():
                        time.sleep(interval_s if capture == "steady" else random.expovariate(1 / interval_s))
            append_record("taps", type="exit", stream=name, status=0)
        except (eagerpipe.Error, OSError) as error:
            append_record("taps", type="exit", stream=name, status=1, stderr=repr(error))
            time.sleep(0.5)


def run_python_taps(cluster: Cluster, client_files: list[str]) -> None:
    record_busy_replies()
    clients = itertools.cycle([eagerpipe.Cluster(path, timeout_s=120) for path in client_files])
    profile = cluster.profile
    taps = [(f"pylight{index}", "light", (0.3, 1, 4)[index % 3]) for index in range(profile.light_tap_count)]
    taps += [(f"pyshort{index}", "short", 0.2) for index in range(2)]
    taps += [(f"pysteady{index}", "steady", 0.2) for index in range(profile.steady_tap_count)]
    run_threads([partial(send_with_python, next(clients), *tap) for tap in taps])


class Sender:
    """Runs `eagerpipe send` for one stream after another, each with the same capture."""

    def __init__(self, cluster: Cluster, client_files: list[str], prefix: str, capture: str) -> None:
        self.cluster = cluster
        self.client_files = client_files
        self.prefix = prefix
        self.capture = capture

    def start(self, name: str, *arguments: object, stdin: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        options = ["--spool-directory=data/spool", "--timeout-s=120", "--stream", name]
        options += list_capture_options(self.capture, self.cluster.profile)
        command = self.cluster.build_command("send", *options, *arguments, client_file=random.choice(self.client_files))
        with open(f"logs/send-{name}.log", "ab") as log:
            return subprocess.Popen(command, stdin=stdin, stderr=log)

    def restart(self, process: subprocess.Popen[bytes], name: str, *arguments: object) -> subprocess.Popen[bytes]:
        process.kill()
        process.wait()
        append_record("taps", type="killed", stream=name)
        return self.start(name, *arguments)

    def record_exit(self, name: str, process: subprocess.Popen[bytes]) -> None:
        status, log_path = process.wait(), Path(f"logs/send-{name}.log")
        append_record("taps", type="exit", stream=name, status=status, stderr=log_path.read_text()[-1500:])
        log_path.unlink()

    def send_files(self, rate_mbit_s: float) -> None:
        """Some taps are killed and rerun, and some are rerun after they have succeeded."""
        capture = CAPTURES[self.capture]
        arguments = [
            f"--chunk-bytes={capture.chunk_bytes}",
            f"--rate-mbit-s={rate_mbit_s}",
            f"data/{self.capture}.pcap",
        ]
        finished_names = []
        for name in generate_names(self.prefix):
            append_record("taps", type="start", stream=name, capture=self.capture, kind="file")
            process = self.start(name, *arguments)
            while random.random() < 0.3:
                time.sleep(random.uniform(0, capture.byte_count * 4e-6 / rate_mbit_s))
                process = self.restart(process, name, *arguments)
            self.record_exit(name, process)
            if process.returncode != 0:
                self.record_exit(name, self.start(name, *arguments))
            finished_names.append(name)
            if random.random() < 0.4:
                rerun_name = random.choice(finished_names)
                self.record_exit(rerun_name, self.start(rerun_name, *arguments))

    def send_pipes(self, interval_s: float) -> None:
        chunks = read_chunks(self.capture)
        for name in generate_names(self.prefix):
            append_record("taps", type="start", stream=name, capture=self.capture, kind="pipe")
            process = self.start(name, "--flush-interval-ms=100", "-", stdin=subprocess.PIPE)
            with suppress(BrokenPipeError), process.stdin as pipe:
                for chunk in chunks:
                    pipe.write(chunk)
                    pipe.flush()
                    time.sleep(0 if is_stopping() else interval_s)
            self.record_exit(name, process)

    def send_directories(self, interval_s: float) -> None:
        """Writes the capture as rotating files. The tap is sometimes killed and restarted."""
        chunks = read_chunks(self.capture)
        file_header = chunks[0][:24]
        for name in generate_names(self.prefix):
            directory = Path("data/inputs") / name
            directory.mkdir(parents=True)
            append_record("taps", type="start", stream=name, capture=self.capture, kind="directory")
            arguments = ["--flush-interval-ms=200", "--follow", directory]
            process = self.start(name, *arguments)
            for index, chunk in enumerate(chunks):
                with open(directory / f"{index // 4:04}.pcap", "ab") as file:
                    file.write((file_header if index and index % 4 == 0 else b"") + chunk)
                time.sleep(0 if is_stopping() else interval_s)
                if random.random() < 0.05:
                    process = self.restart(process, name, *arguments)
            # The tap must have installed its signal handlers.
            time.sleep(1.5)
            process.send_signal(signal.SIGTERM)
            self.record_exit(name, process)
            shutil.rmtree(directory)


def send_batches(cluster: Cluster) -> None:
    """Each link to the capture is a stream of the same `send`."""
    for prefix in generate_names("batch"):
        paths = [Path(f"data/{prefix}-{index}") for index in range(cluster.profile.batch_stream_count)]
        for path in paths:
            path.hardlink_to("data/batch.pcap")
            append_record("taps", type="start", stream=path.name, capture="batch", kind="file")
        options = [f"--chunk-bytes={CAPTURES['batch'].chunk_bytes}", "--timeout-s=120"]
        result = cluster.run_command("send", *options, *paths, timeout_s=600)
        for path in paths:
            append_record("taps", type="exit", stream=path.name, status=result.returncode, stderr=result.stderr[-300:])
            path.unlink()


def run_send_taps(cluster: Cluster, client_files: list[str]) -> None:
    profile, create_sender = cluster.profile, partial(Sender, cluster, client_files)
    calls = [
        partial(create_sender(f"heavy{index}", profile.heavy_capture).send_files, profile.heavy_rate_mbit_s)
        for index in range(profile.heavy_tap_count)
    ]
    calls.append(partial(create_sender("shortfile", "short").send_files, 0.5))
    if profile.batch_stream_count:
        calls.append(partial(send_batches, cluster))
    for index, capture in enumerate(("light", "medium")):
        calls.append(partial(create_sender(f"file{index}", capture).send_files, 2))
        calls.append(partial(create_sender(f"pipe{index}", capture).send_pipes, 0.4))
        calls.append(partial(create_sender(f"directory{index}", capture).send_directories, 0.4))
    run_threads(calls)
