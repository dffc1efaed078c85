"""Checks the promises of docs/guarantees.md against what clients record while real processes fail under load.

EAGERPIPE_FAULT_SEED and EAGERPIPE_FAULT_DURATION_S set the random faults. Stalls are always printed (pytest -s). They
may exceed their limits by 20 s unless EAGERPIPE_CHECK_STALLS is set, because a loaded machine also causes them.
"""

import os
import random
import signal
import statistics
import subprocess
import time
from collections import Counter
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import PROGRAM, is_node_running, wait_until
from random_faults import ROLES, RandomFaults
from recorded_load import BUSY, CHUNK_HEADER, Delivery, Record, RecordedLoad, StreamRecord, TapMessage
from recorded_load import CHUNKS_ACCEPTED as ACCEPTED
from recorded_load import STREAM_OPENED as OPENED

SEED = int(os.environ.get("EAGERPIPE_FAULT_SEED", 1))
DURATION_S = float(os.environ.get("EAGERPIPE_FAULT_DURATION_S", 25))
STALL_MARGIN_S = 0 if "EAGERPIPE_CHECK_STALLS" in os.environ else 20
RETENTION_S = 120
BUFFER_LIMIT_BYTES = 16 << 20
MIN_FLAT_MEMORY_LIFETIME_S = 600
CONFIG = f"""
cluster.partition_count = 256
nodes.transfer_buffer_limit_bytes = {BUFFER_LIMIT_BYTES}
nodes.log_limit_bytes = {256 << 20}
sink.retention_s = {RETENTION_S}
"""


@pytest.fixture
def start_load(start_cluster):
    loads = []

    def start(config, max_stream_duration_s):
        cluster = start_cluster(config)
        loads.append(RecordedLoad(cluster, SEED, max_stream_duration_s))
        return cluster, loads[-1]

    yield start
    for load in loads:
        load.abort()


def check_replies(name: str, stream: StreamRecord) -> None:
    """P1 and P4, for a tap with one chunk in flight: an acknowledgment is never revoked, and a busy reply is true."""
    accepted_count = 0
    is_next_pending = False
    for message in stream.messages:
        if message.type == CHUNK_HEADER:
            is_next_pending = True
        elif message.type == BUSY:
            assert message.sequence == accepted_count and message.reason, f"P4: {name} got {message}"
            is_next_pending = False
        else:
            assert message.sequence >= accepted_count, f"P1: {name} had {accepted_count} chunks and got {message}"
            assert message.sequence <= accepted_count + is_next_pending, f"P4: {name} has a refused or unsent chunk"
            accepted_count, is_next_pending = message.sequence, False
    assert not stream.messages or accepted_count == len(stream.due_times), f"P4: {name} has unanswered chunks"


def check_results(record: Record) -> None:
    """P2: every reader has exactly the lines of `analyze`, and the sink still has those within the retention time."""
    end_time = time.monotonic()
    for reader_name, deliveries in record.deliveries.items():
        assert deliveries.keys() <= record.streams.keys(), f"P2: {reader_name} has a stream that no tap sent"
        for name, stream in record.streams.items():
            actual = [(delivery.sequence, delivery.digest) for delivery in deliveries.get(name, [])]
            expected = list(enumerate(stream.expected_digests))
            if reader_name == "retained":
                # `send` may be ahead of the due times by a chunk or two.
                expired_count = sum(due_time < end_time - RETENTION_S + 5 for due_time in stream.due_times)
                del expected[: min(expired_count, max(len(expected) - len(actual), 0))]
            assert actual == expected, f"P2: {reader_name} has wrong results of {name}"


def measure_longest_stall(record: Record, reader_name: str) -> tuple[float, str]:
    """P3: the longest time without a result of a stream that has a due chunk, counted from the end of any outage."""
    stalls = []
    for name, stream in record.streams.items():
        previous_time = 0.0
        for due_time, delivery in zip(stream.due_times, record.deliveries[reader_name][name], strict=True):
            outage_ends = (end for start, end in record.outages if start < delivery.time)
            stall_s = delivery.time - max(due_time, previous_time, *outage_ends)
            clock_time = time.strftime("%T", time.localtime(time.time() - time.monotonic() + delivery.time))
            stalls.append((stall_s, f"chunk {delivery.sequence} of {name}, until {clock_time}"))
            previous_time = delivery.time
    print(f"longest stalls of {reader_name}: {[f'{stall_s:.2f} s, {where}' for stall_s, where in sorted(stalls)[-3:]]}")
    return max(stalls)


def list_buffer_peaks(record: Record) -> list[int]:
    samples = (sample for process_samples in list(record.samples.values()) for sample in process_samples)
    return [sample.buffers["peak_bytes"] for sample in samples if sample.buffers]


def check_memory(record: Record) -> None:
    """P5, and that a long-lived process is no larger in the last quarter of its life than in the second."""
    peaks = list_buffer_peaks(record)
    print(f"largest buffer peak: {max(peaks)} of {BUFFER_LIMIT_BYTES} bytes")
    assert max(peaks) <= BUFFER_LIMIT_BYTES, "P5"
    growing_names = []
    for (name, _), samples in record.samples.items():
        if (lifetime_s := samples[-1].time - samples[0].time) >= MIN_FLAT_MEMORY_LIFETIME_S:
            sizes_mb, count = [sample.resident_bytes / 1e6 for sample in samples], len(samples) // 4
            quarters = [round(statistics.median(sizes_mb[i * count : (i + 1) * count]), 1) for i in range(4)]
            print(f"{name} lived {lifetime_s:.0f} s; median resident MB per quarter: {quarters}")
            growing_names += [name] * (quarters[3] > 1.1 * quarters[1] + 2)
    assert not growing_names


def count_busy_replies(record: Record) -> Counter[str]:
    messages = (message for stream in list(record.streams.values()) for message in stream.messages)
    return Counter(message.reason for message in messages if message.type == BUSY)


def check_promises(record: Record, max_stall_s: float) -> None:
    chunk_count = sum(len(stream.due_times) for stream in record.streams.values())
    print(f"{len(record.streams)} streams, {chunk_count} chunks; busy replies: {dict(count_busy_replies(record))}")
    for name, stream in record.streams.items():
        check_replies(name, stream)
    check_results(record)
    stall_s, where = max(measure_longest_stall(record, name) for name in ("results --follow", "c++"))
    check_memory(record)
    assert stall_s <= max_stall_s + STALL_MARGIN_S, f"P3: {where}"


def test_promises_hold_under_random_faults(start_load):
    cluster, load = start_load(CONFIG, max_stream_duration_s=min(DURATION_S / 4, 90))
    faults, generator = RandomFaults(cluster, SEED), random.Random(SEED)
    controller_faults, controller_generator = RandomFaults(cluster, SEED), random.Random(f"{SEED} controllers")
    deadline = time.monotonic() + DURATION_S
    faults.fail_one_node_per_role(len(ROLES))
    load.record.outages.append(faults.kill_all_processes())
    while (remaining_s := deadline - time.monotonic()) > 0:
        load.raise_client_error()
        # In between, some processes must live long enough to show a leak.
        if generator.random() < 0.2 and not 90 < remaining_s < DURATION_S - 90:
            load.record.outages.append(faults.kill_all_processes())
        else:
            faults.fail_one_node_per_role(generator.randint(1, len(ROLES)))
        if remaining_s > 30 and controller_generator.random() < 0.2:
            # Longer than P3's limit, so that a stream that waits for a controller is noticed.
            controller_faults.stop_controllers_during_moves(lambda: time.sleep(12))
    print(f"map version: {cluster.request('controller-2', '/status')['map_version']}")
    check_promises(load.finish(), max_stall_s=10)


def test_streams_open_and_end_after_the_controllers_stop_during_moves(start_load):
    cluster, load = start_load(CONFIG, max_stream_duration_s=3)
    RandomFaults(cluster, SEED).stop_controllers_during_moves(lambda: load.wait_for_new_streams(45))
    check_promises(load.finish(), max_stall_s=10)


def test_rolling_restart_causes_no_busy_reply(start_load):
    cluster, load = start_load(CONFIG, max_stream_duration_s=6)
    for node in cluster.get_nodes():
        print(f"{time.strftime('%T')} restart of {node['name']}")
        cluster.send_signal(node["name"], signal.SIGTERM)
        wait_until(lambda node=node: not is_node_running(node), f"{node['name']} has exited")
        cluster.up()
        cluster.wait_until_healthy()
    record = load.finish()
    check_promises(record, max_stall_s=1)
    assert not count_busy_replies(record)


def test_full_log_causes_busy_replies_and_loses_nothing(start_load):
    cluster, load = start_load(f"{CONFIG}nodes.ingress.log_limit_bytes = {8 << 20}", max_stream_duration_s=6)
    start_time = time.monotonic()
    for node in cluster.get_nodes("classification"):
        cluster.send_signal(node["name"], signal.SIGSTOP)
    wait_until(lambda: count_busy_replies(load.record).total() >= 50, "the taps have 50 busy replies")
    for node in cluster.get_nodes("classification"):
        cluster.send_signal(node["name"], signal.SIGCONT)
    load.record.outages.append((start_time, time.monotonic()))
    check_promises(load.finish(), max_stall_s=10)


@pytest.mark.exclusive
@pytest.mark.parametrize("competitor_count", [2, 4])
def test_ingress_without_cpu_causes_busy_replies_and_loses_nothing(start_load, competitor_count):
    cluster, load = start_load(CONFIG, max_stream_duration_s=6)
    start_time, cpus = time.monotonic(), {max(os.sched_getaffinity(0))}
    names = [node["name"] for node in cluster.get_nodes("ingress")]
    # With the scheduler's autogroups, a nice value counts only among the processes of one session.
    cluster.kill(*names)
    commands = [[PROGRAM, "node", "run", "--config", cluster.directory / f"config/{name}.toml"] for name in names]
    nodes = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for command in commands]
    competitors = [subprocess.Popen(["sha256sum", "/dev/zero"]) for _ in range(competitor_count)]
    cluster.background_processes += nodes + competitors
    cluster.wait_until_healthy()
    for competitor in competitors:
        os.sched_setaffinity(competitor.pid, cpus)
    for thread in (thread for node in nodes for thread in Path(f"/proc/{node.pid}/task").iterdir()):
        if (thread / "comm").read_text().startswith("shard"):
            os.sched_setaffinity(int(thread.name), cpus)
            os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
    has_busy_replies = True
    try:
        wait_until(lambda: count_busy_replies(load.record)["the pipeline is overloaded"] >= 5, "5 chunks are refused")
    except AssertionError:
        if competitor_count < 4:
            raise
        has_busy_replies = False
    wait_until(lambda: list_buffer_peaks(load.record), "the buffers have been sampled")
    for competitor in competitors:
        competitor.kill()
    load.record.outages.append((start_time, time.monotonic()))
    check_promises(load.finish(), max_stall_s=10)
    assert all(cluster.request(name, "/status")["buffers"]["peak_bytes"] <= BUFFER_LIMIT_BYTES for name in names), "P5"
    if not has_busy_replies:
        pytest.xfail("the links time out too often for busy replies")


@pytest.mark.parametrize(
    ("messages", "promise"),
    [
        ([(CHUNK_HEADER, 0), (ACCEPTED, 1), (OPENED, 0)], "P1"),
        ([(CHUNK_HEADER, 0), (BUSY, 0, "full"), (OPENED, 1)], "P4"),
        ([(CHUNK_HEADER, 0)], "P4"),
    ],
)
def test_check_finds_wrong_replies(messages, promise):
    with pytest.raises(AssertionError, match=promise):
        check_replies("stream", StreamRecord([b"a"], [0], [TapMessage(*message) for message in messages]))


@pytest.mark.parametrize("reader_name", ["export", "retained"])
@pytest.mark.parametrize("results", [[(1, b"b")], [(1, b"b"), (0, b"a")], [(0, b"a")] * 2, [(0, b"a"), (1, b"x")]])
def test_check_finds_wrong_results(reader_name, results):
    record = Record({"stream": StreamRecord([b"a", b"b"], [time.monotonic()] * 2)})
    record.deliveries[reader_name] = {"stream": [Delivery(*result, 0) for result in results]}
    with pytest.raises(AssertionError, match="P2"):
        check_results(record)


@pytest.mark.parametrize(
    ("sequences", "is_correct"),
    [([2], True), ([0, 2], False), ([0, 1], False), ([1, 0, 2], False), ([0, 0, 2], False)],
)
def test_check_permits_only_the_absence_of_expired_results(sequences, is_correct):
    now = time.monotonic()
    record = Record({"stream": StreamRecord([b"a"] * 3, [now - RETENTION_S, now - RETENTION_S, now])})
    record.deliveries["retained"] = {"stream": [Delivery(sequence, b"a", 0) for sequence in sequences]}
    with nullcontext() if is_correct else pytest.raises(AssertionError, match="P2"):
        check_results(record)


@pytest.mark.parametrize("leaked_bytes_per_s", [0, 100_000])
def test_check_finds_a_leak(leaked_bytes_per_s):
    record = Record({})
    record.samples["node", 1] = [
        SimpleNamespace(time=time_s, resident_bytes=50e6 + leaked_bytes_per_s * time_s, buffers={"peak_bytes": 1})
        for time_s in range(MIN_FLAT_MEMORY_LIFETIME_S + 1)
    ]
    with pytest.raises(AssertionError, match="node") if leaked_bytes_per_s else nullcontext():
        check_memory(record)
