"""Runs `send` against random writers, with random kills. Every packet must arrive once or be counted as dropped (I16).

EAGERPIPE_TAP_SEEDS=FIRST:END selects other seeds than the default 0:8.
"""

import gzip
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import TIMEOUT_S, Cluster, wait_until
from file_faults import FileFaults
from numbered_packets import (
    PCAP_HEADER,
    PCAPNG_HEADER,
    build_capture,
    build_record,
    build_records,
    make_names,
    read_delivery,
)
from stream_results import SMALL_CLUSTER

SEEDS = range(*map(int, os.environ.get("EAGERPIPE_TAP_SEEDS", "0:8").split(":")))
STEP_COUNT = 150
RING_FILE_COUNT = 3

# A writer's generator changes the directory once between its yields.
Steps = Iterator[None]


class Scenario:
    """One stream with a followed directory. Its seed determines the steps; their timing against the tap varies."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.name = f"seed-{seed}"
        self.directory = directory / self.name
        self.directory.mkdir()
        self.spool_directory = directory / f"{self.name}.spool"
        self.stderr_path = directory / f"{self.name}.stderr"
        self.names: list[str] = []
        self.is_ending = False
        # A paced ring overwrites only files that the tap has had time to count, so the count must be exact.
        self.ring_kind = [None, "paced", "paced", "unpaced"][seed % 4]
        self.tap = self.start_tap()

    def start_tap(self, is_last: bool = False) -> subprocess.Popen[bytes]:
        options = ["--chunk-bytes", self.random.choice([500, 20_000, 4_000_000])]
        options += ["--flush-interval-ms", self.random.choice([5, 100]), "--spool-directory", self.spool_directory]
        if self.random.random() < (0.9 if self.ring_kind else 0.4) and not is_last:
            options += ["--spool-bytes", 65_536, "--rate-mbit-s", 1]
        with self.stderr_path.open("ab") as stderr:
            return self.cluster.start("send", "--follow", *options, self.directory, stderr=stderr)

    def build_content(self) -> bytes:
        is_pcapng = self.random.random() < 0.3
        names = make_names(f"f{len(self.names)}", self.random.choice([0, 1, 3, 40, 400, 900]))
        self.names += names
        records = b"".join(build_record(name, is_pcapng=is_pcapng) for name in names)
        return (PCAPNG_HEADER if is_pcapng else PCAP_HEADER) + records

    def write_in_pieces(self, path: Path, content: bytes) -> Steps:
        cuts = sorted(self.random.choices(range(len(content)), k=self.random.randrange(4)))
        with path.open("wb", buffering=0) as file:
            for start, end in zip([0, *cuts], [*cuts, len(content)], strict=True):
                file.write(content[start:end])
                yield

    def rotate_files(self, prefix: str) -> Steps:
        for index in range(STEP_COUNT):
            path, content = self.directory / f"{prefix}{index}.pcap", self.build_content()
            yield from self.write_in_pieces(path, content)
            action = self.random.choice(["keep", "compress", "rename", "replace"])
            if action == "compress":
                yield from self.write_in_pieces(path.with_suffix(".pcap.gz"), gzip.compress(content, 1))
                path.unlink()
            elif action == "rename":
                path.rename(path.with_suffix(".done"))
            elif action == "replace":
                yield from self.deliver_file(path, content)
            if self.is_ending:
                return

    def deliver_file(self, path: Path, content: bytes) -> Steps:
        """As rsync does, through a hidden file and with an old modification time."""
        hidden_path = path.with_name(f".{path.name}")
        yield from self.write_in_pieces(hidden_path, content)
        os.utime(hidden_path, (self.random.randrange(10**9),) * 2)
        hidden_path.rename(path)

    def deliver_late_files(self) -> Steps:
        while not self.is_ending:
            content = self.build_content()
            content = gzip.compress(content, 1) if self.random.random() < 0.3 else content
            yield from self.deliver_file(self.directory / f"late{self.random.getrandbits(48)}", content)

    def write_ring(self) -> Steps:
        first_names = make_names("ring", 1)
        self.names += first_names
        (self.directory / "ring0").write_bytes(build_capture(first_names))
        self.wait_until_counted()
        for index in range(1, STEP_COUNT):
            if self.ring_kind == "paced" and index >= RING_FILE_COUNT:
                self.wait_until_counted()
            yield from self.write_in_pieces(self.directory / f"ring{index % RING_FILE_COUNT}", self.build_content())
            if self.is_ending:
                return

    def wait_until_counted(self) -> None:
        """The tap reads files oldest first, and its ledger then records why the newest, a marker, is no capture."""
        marker = self.directory / f"marker-{len(self.names)}-{time.monotonic_ns()}"
        time.sleep(0.02)
        marker.write_bytes(b"??")
        description = f'{marker.name}": not a pcap'.encode()

        def is_marker_recorded() -> bool:
            return any(description in path.read_bytes() for path in self.spool_directory.rglob("files"))

        wait_until(is_marker_recorded, f"the tap of {self.name} has read {marker.name}")
        marker.unlink()

    def restart_tap(self, writers: list[Steps]) -> None:
        self.tap.kill()
        self.tap.wait()
        fault = self.random.choice(["none", "none", "close", "takeover", "outage"])
        if fault == "close":
            self.cluster.run("stream", "close", self.name, check=False)
        elif fault == "takeover":
            names = make_names(f"other{len(self.names)}", 60)
            self.names += names
            path = self.directory.with_suffix(".other")
            path.write_bytes(build_capture(names))
            self.cluster.run("send", "--stream", self.name, path)
        elif fault == "outage":
            for _ in range(20):
                next(self.random.choice(writers), None)
        self.tap = self.start_tap()

    def run(self) -> str:
        """Returns what is wrong; empty if nothing."""
        writers = [self.rotate_files("a"), self.rotate_files("b"), self.deliver_late_files()]
        ring = [self.write_ring()] * 3 if self.ring_kind else []
        for writer in ring[:1]:
            next(writer)
        for _ in range(STEP_COUNT):
            next(self.random.choice(writers + ring), None)
            time.sleep(self.random.choice([0, 0, 0.002, 0.03]))
            if self.random.random() < 0.05:
                self.restart_tap(writers + (ring if self.ring_kind == "unpaced" else []))
        self.is_ending = True
        for writer in writers + ring:
            list(writer)
        self.tap.kill()
        self.tap.wait()
        stderr_offset = self.stderr_path.stat().st_size
        self.tap = self.start_tap(is_last=True)
        self.wait_until_counted()
        self.tap.terminate()
        exit_code = self.tap.wait(TIMEOUT_S)
        is_count_partial = self.ring_kind == "unpaced" and b"at least" in self.stderr_path.read_bytes()[stderr_offset:]
        return self.check_delivery(exit_code, expected_exit_code=int(is_count_partial))

    def check_delivery(self, exit_code: int, expected_exit_code: int) -> str:
        delivery, stderr = read_delivery(self.cluster, self.name), self.stderr_path.read_text()
        missing_count = len(set(self.names) - set(delivery.counts))
        extra_count = delivery.counts.total() - (len(self.names) - missing_count)
        # No tap can count what a ring wrote and overwrote while it was not running. It must then say so.
        is_count_partial = self.ring_kind == "unpaced" and ("at least" in stderr or "cannot be counted" in stderr)
        is_counted = missing_count == delivery.dropped_count or is_count_partial
        print(f"{self.name}: {len(self.names)} packets, {missing_count} missing, {delivery.dropped_count} dropped")
        errors = delivery.error_messages
        if (exit_code, extra_count, errors) == (expected_exit_code, 0, []) and is_counted:
            return "" if self.ring_kind or missing_count == 0 else f"{self.name}: {missing_count} packets are dropped"
        counts = f"{missing_count} missing, {delivery.dropped_count} dropped, {extra_count} extra"
        return f"{self.name}: exit code {exit_code}, {counts}, errors {errors}; {stderr[-1500:]}"


class RotationScenario:
    """One writer rotates its file as logrotate does, while runs of `send` meet read faults and restored spools."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.name = f"rotation-{seed}"
        self.host_directory = directory / self.name
        self.backup_directory = directory / f"{self.name}.backup"
        self.directory = self.host_directory / self.name
        self.directory.mkdir(parents=True)
        self.faults = FileFaults(directory / f"{self.name}.fault")
        self.names: list[str] = []
        self.is_ordered = True
        (self.directory / "trace.0").write_bytes(PCAP_HEADER)
        self.append_packets()

    def append_packets(self) -> None:
        names = make_names(f"p{len(self.names)}", self.random.choice([1, 80, 1000]))
        self.names += names
        with (self.directory / "trace.0").open("ab") as file:
            file.write(build_records(names))

    def rotate_files(self) -> None:
        for path in sorted(self.directory.iterdir(), key=lambda path: -int(path.suffixes[0][1:])):
            prefix, number, *suffixes = path.name.split(".")
            path.rename(path.with_name(".".join([prefix, str(int(number) + 1), *suffixes])))
        time.sleep(0.02)  # Longer than the granularity of modification times.
        (self.directory / "trace.0").write_bytes(PCAP_HEADER)
        self.append_packets()

    def compress_file(self) -> None:
        if paths := sorted(path for path in self.directory.iterdir() if path.suffix not in (".0", ".gz")):
            path = self.random.choice(paths)
            compressed_path = path.with_name(path.name + ".gz")
            compressed_path.write_bytes(gzip.compress(path.read_bytes(), 1))
            shutil.copystat(path, compressed_path)
            path.unlink()

    def send_directory(self, is_disturbed: bool) -> None:
        options = ["--spool-directory", self.host_directory / "spool"]
        fault = self.random.choice(["none", "short", "short", "error"]) if is_disturbed else "none"
        self.faults.set_fault(fault, self.random.choice(["trace.", "trace.1", ".gz"]), 3000)
        options += ["--spool-bytes", 65_536, "--rate-mbit-s", 4] * is_disturbed
        initial_count = len(self.names)
        environment = self.faults.environment
        tap = self.cluster.start("send", *options, self.directory, env=environment, stderr=subprocess.PIPE, text=True)
        for _ in range(12 * is_disturbed):
            self.random.choice([self.append_packets, self.rotate_files, self.compress_file])()
            time.sleep(self.random.choice([0, 0.005, 0.05]))
        stderr = tap.communicate(timeout=TIMEOUT_S)[1]
        self.is_ordered &= "Input/output error" not in stderr
        delivery, context = read_delivery(self.cluster, self.name), f"{self.name}: exit code {tap.returncode}; {stderr}"
        assert (max(delivery.counts.values(), default=1), delivery.dropped_count) == (1, 0), context
        assert not delivery.error_messages and (is_disturbed or tap.returncode == 0), context
        assert tap.returncode != 0 or delivery.counts.keys() >= set(self.names[:initial_count]), context
        assert not self.is_ordered or list(delivery.counts) == self.names[: len(delivery.counts)], context

    def run(self) -> str:
        for _ in range(2):
            self.send_directory(is_disturbed=False)
            shutil.copytree(self.host_directory, self.backup_directory)
            for _ in range(5):
                self.rotate_files()
            self.send_directory(is_disturbed=True)
            self.send_directory(is_disturbed=False)
            # Files that were sent out of order cannot be compared with the cluster's stream.
            restores_captures = self.random.random() < 0.5 or not self.is_ordered
            for name in ["spool", *[self.name] * restores_captures]:
                shutil.rmtree(self.host_directory / name)
                (self.backup_directory / name).rename(self.host_directory / name)
            shutil.rmtree(self.backup_directory)
            self.rotate_files()
        self.send_directory(is_disturbed=False)
        return ""


def send_pipe_with_kills(cluster: Cluster, seed: int) -> str:
    """Reruns of one pipe are killed at random offsets, and the last gets all of it."""
    generator, name = random.Random(seed), f"pipe-{seed}"
    names = make_names(name, generator.choice([30, 3000]))
    content = build_capture(names)
    for _ in range(5):
        options = ("--chunk-bytes", generator.choice([500, 20_000]), "--flush-interval-ms", generator.choice([5, 100]))
        tap = cluster.start("send", "--stream", name, *options, "-", stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert tap.stdin is not None
        tap.stdin.write(content[: generator.randrange(min(len(content), generator.choice([4096, len(content)])))])
        tap.stdin.flush()
        time.sleep(generator.choice([0.01, 0.05, 0.2]))
        tap.kill()
        tap.wait()
        if generator.random() < 0.3:
            cluster.run("stream", "close", name, check=False)
    result = cluster.run("send", "--stream", name, "-", input=content, text=False, check=False)
    counts = read_delivery(cluster, name).counts
    if result.returncode == 0 and counts == dict.fromkeys(names, 1):
        return ""
    return f"{name}: exit code {result.returncode}, {counts.total()} of {len(names)} packets; {result.stderr!r}"


def run_seeds(run_seed: Callable[[int], str]) -> None:
    with ThreadPoolExecutor(4) as executor:
        assert not (problems := list(filter(None, executor.map(run_seed, SEEDS)))), "\n".join(problems)


def test_directory_delivers_or_counts_every_packet(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    run_seeds(lambda seed: Scenario(cluster, tmp_path, seed).run())


def test_rotated_directory_is_delivered_once_and_in_order(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    run_seeds(lambda seed: RotationScenario(cluster, tmp_path, seed).run())


def test_pipe_reruns_deliver_every_packet_once(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(SMALL_CLUSTER)
    run_seeds(lambda seed: send_pipe_with_kills(cluster, seed))


def test_short_rerun_whose_spool_released_its_start_repeats_nothing(start_cluster: Callable[..., Cluster]) -> None:
    assert send_pipe_with_kills(start_cluster(SMALL_CLUSTER), seed=9021) == ""
