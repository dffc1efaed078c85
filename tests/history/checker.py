"""Checks a recorded history against docs/guarantees.md, docs/packets.md and docs/classification.md."""

import json
import math
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from captures import ALL_VARIANTS, CAPTURES, DELETED_VARIANT
from eagerpipe.crc32c import compute_crc32c
from history import Record, read_history_file
from profiles import PROFILES, Profile

MIN_THROUGHPUT_RATIO = 0.8
BASELINE_S = 3
THROUGHPUT_WINDOW_S = 5
COMPARED_FIELDS = ("digest", "event_count", "offset", "bytes", "packet_count", "is_last")
# Records of history/faults.jsonl that are violations by themselves.
FAILURE_TYPES = ("crash", "unhealthy", "reader_error", "not_erased", "check_error")
# A result can wait this long for its readers after its tap has exited.
MAX_DELIVERY_S = 15
UNREACHABLE_STATUS = 12


class Violation(NamedTuple):
    kind: str
    detail: str


class History(NamedTuple):
    profile: Profile
    # The results of `analyze` by capture.
    expected: dict[str, list[Record]]
    # The records by file name.
    files: dict[str, list[Record]]

    def list_faults(self, record_type: str) -> list[Record]:
        return [record for record in self.files["faults"] if record["type"] == record_type]


@dataclass
class Stream:
    name: str
    kind: str
    capture: str
    start_time: float
    invoke_times: dict[int, float] = field(default_factory=dict)
    accept_times: list[float] = field(default_factory=list)
    kill_times: list[float] = field(default_factory=list)
    busy_times: list[float] = field(default_factory=list)
    exits: list[Record] = field(default_factory=list)
    # `close` and `abort`, if the operator has run them.
    end_commands: set[str] = field(default_factory=set)
    # `cluster recover` has named its partition while it had unread chunks.
    may_lose_data: bool = False

    @property
    def is_interrupted(self) -> bool:
        return bool(self.end_commands) or self.may_lose_data

    def overlaps(self, start_time: float, end_time: float) -> bool:
        return self.start_time < end_time and (not self.exits or start_time < self.exits[-1]["time"] + MAX_DELIVERY_S)


def format_time(time_s: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(time_s)) + f"{time_s % 1:.2f}"[1:]


def load_history(run_directory: Path) -> History:
    directory = run_directory / "history"
    files = defaultdict(list, {path.stem: read_history_file(path) for path in directory.glob("*.jsonl")})
    expected = json.loads((directory / "expected.json").read_text())
    return History(PROFILES[(directory / "profile").read_text()], expected, files)


def collect_streams(history: History) -> dict[str, Stream]:
    streams = {}
    for record in history.files["taps"]:
        name = record["stream"]
        match record["type"]:
            case "start":
                streams[name] = Stream(name, record["kind"], record["capture"], record["time"])
            case "invoke":
                streams[name].invoke_times.setdefault(record["sequence"], record["time"])
            case "accepted":
                streams[name].accept_times.append(record["time"])
            case "killed":
                streams[name].kill_times.append(record["time"])
            case "busy":
                streams[name].busy_times.append(record["time"])
            case "exit":
                streams[name].exits.append(record)
    for record in history.files["faults"]:
        if record["type"] == "budget_exceeded":
            loss_time = record["time"]
        elif record["type"] == "command" and record["arguments"][0] == "stream":
            streams[record["arguments"][2].partition("#")[0]].end_commands.add(record["arguments"][1])
        elif record["type"] == "command" and record["arguments"][:2] == ["cluster", "recover"]:
            for role, numbers in re.findall(r"(\w+) partitions? ([\d, ]+) may have lost", record["output"]):
                for stream in streams.values():
                    partition = compute_crc32c(f"default\0{stream.name}".encode()) % history.profile.partition_count
                    # Each lane has its own ingress partition.
                    is_named = (
                        str(partition) in numbers.split(", ")
                        or CAPTURES[stream.capture].has_lanes
                        and role == "ingress"
                    )
                    stream.may_lose_data |= is_named and stream.overlaps(loss_time, record["time"])
    return streams


def check_result(stream: Stream, result: Record, previous: Record | None, expected: list[Record]) -> Iterator[str]:
    """Yields the kinds of violations. `previous` is the reader's latest result of the same generation."""
    previous = previous or {"sequence": -1, "offset": 0, "bytes": 0, "pipeline_version": 0, "is_last": False}
    sequence = result["sequence"]
    if not stream.may_lose_data:
        if sequence < previous["sequence"] or previous["is_last"]:
            yield "P2-order"
        elif sequence > previous["sequence"] + 1:
            yield "P2-gap"
        elif "error" not in result and result["offset"] != previous["offset"] + previous["bytes"]:
            yield "P2-offset"
        if result["dropped_packet_count"]:
            yield "P1-dropped-packets"
    if result.get("has_index_error"):
        yield "P2-event-index"
    if "error" in result:
        if not stream.is_interrupted:
            yield "P2-error-event"
        return
    if result["pipeline_version"] < previous["pipeline_version"]:
        yield "pipeline-version-decreased"
    is_forced_end = result["is_last"] and not result["bytes"] and stream.is_interrupted
    is_first_generation = not result["generation"] or not stream.is_interrupted
    if stream.kind in ("python", "file") and is_first_generation and not is_forced_end:
        if sequence >= len(expected) or any(result[name] != expected[sequence][name] for name in COMPARED_FIELDS):
            yield "P2-content"


def check_stream(stream: Stream, results: list[Record], expected: list[Record]) -> Iterator[Violation]:
    """`results` are in the order in which one reader got them."""
    latest_results, seen_keys = {}, set()
    for result in results:
        key = result["generation"], result["sequence"]
        detail = f"{key} at {format_time(result['time'])} {result.get('error', '')}"
        # After a loss, a result with other content may take a position that the reader has seen.
        if (key := (*key, result["digest"], result["is_last"]) if stream.may_lose_data else key) in seen_keys:
            yield Violation("P2-duplicate", detail)
            continue
        seen_keys.add(key)
        for kind in check_result(stream, result, latest_results.get(result["generation"]), expected):
            yield Violation(kind, detail)
        latest_results[result["generation"]] = result
    if "abort" in stream.end_commands or stream.may_lose_data:
        return
    # The first generation is not 0 in a partition that has been recovered.
    if len(latest_results) > 1 and not stream.is_interrupted:
        yield Violation("P2-new-generation", str(list(latest_results)))
    if missing := sorted(set(range(len(stream.accept_times))) - {result["sequence"] for result in results}):
        yield Violation("P1-missing", f"{len(missing)} accepted chunks from {missing[0]}")
    elif any(record["status"] == 0 for record in stream.exits):
        actual_count, expected_count = (sum(r["packet_count"] for r in side) for side in (results, expected))
        actual_sum, expected_sum = (sum(r["line_sum"] for r in side) for side in (results, expected))
        if actual_count != expected_count or not any(result["is_last"] for result in results):
            kind = "P2-repeated-packets" if actual_count > expected_count else "P1-missing"
            yield Violation(kind, f"{actual_count} of {expected_count} packets")
        elif actual_sum != expected_sum and not stream.end_commands and stream.kind != "directory":
            yield Violation("P2-content", "the stream's events differ from those of analyze")


def check_pipeline_versions(history: History, results: list[Record]) -> Iterator[Violation]:
    """Each version has one marker and one indicator set: those of its command, or else of its predecessor."""
    commands = {}
    for record in history.list_faults("command"):
        if record["status"] == 0 and record.keys() & {"marker", "variant"}:
            version = int(re.findall(r"version (\d+)", record["output"])[0])
            if commands.setdefault(version, record) is not record:
                yield Violation("pipeline-version-reused", record["output"])
    markers, variants = {1: 0}, defaultdict(lambda: ALL_VARIANTS, {1: 1 << DELETED_VARIANT})
    for version, record in sorted(commands.items()):
        variants[version] = 1 << record["variant"] if "variant" in record else variants[version - 1]
        if (marker := record.get("marker", markers.get(version - 1))) is not None:
            markers[version] = marker
    for result in results:
        if result.get("markers") and "error" not in result:
            version = result["pipeline_version"]
            detail = f"{result['stream']}, result {result['sequence']}, version {version}"
            if result["markers"] != [markers.setdefault(version, result["markers"][0])]:
                yield Violation("wrong-rules", detail)
            if not variants[version] & result["variants"]:
                yield Violation("wrong-indicator-set", detail)
            else:
                variants[version] &= result["variants"]


def list_outages(history: History) -> list[tuple[float, float]]:
    """The intervals in which P3 does not apply: all nodes are down, or the budget is exceeded."""
    outages, start_time = [], None
    for record in history.files["faults"]:
        if record["type"] == "budget_exceeded" or (record["type"] == "fault" and record["node"] == "all"):
            start_time = record["time"]
        elif start_time and (record["type"] == "healthy" or (record["type"] == "healed" and record["node"] == "all")):
            outages.append((start_time, record["time"]))
            start_time = None
    return outages + ([(start_time, math.inf)] if start_time else [])


def is_start_without_nodes(record: Record, outages: list[tuple[float, float]]) -> bool:
    """A command that no node has ever answered gives up, which is its documented behavior."""
    return record.get("status") == UNREACHABLE_STATUS and any(start < record["time"] < end for start, end in outages)


def list_stalls(
    stream: Stream, results: list[Record], outages: list[tuple[float, float]]
) -> Iterator[tuple[float, float]]:
    """Yields the duration and the start of each wait for a result. `send` always has a waiting chunk."""
    previous_time = stream.start_time
    for result in results:
        end_time = result["time"]
        start_times = [previous_time, stream.invoke_times.get(result["sequence"], 0)]
        start_times += [time_s for time_s in stream.kill_times if time_s < end_time]
        start_times += [min(end, end_time) for start, end in outages if start < end_time]
        yield end_time - max(start_times), max(start_times)
        previous_time = end_time


def list_throughput_ratios(history: History) -> Iterator[tuple[float, str]]:
    """Yields a ratio per round and steady stream whose route and holders have no failed host."""
    result_times, rounds = defaultdict(list), []
    for result in history.files["reader-results"]:
        result_times[result.get("stream")].append(result["time"])
    for record in history.files["faults"]:
        if record["type"] == "placement":
            rounds.append((record["hosts"], []))
        elif record["type"] == "fault" and rounds:
            rounds[-1][1].append(record)
    for hosts_by_stream, faults in rounds:
        failed_hosts, start = {fault["host"] for fault in faults}, min((fault["time"] for fault in faults), default=0)
        for name, hosts in hosts_by_stream.items():
            times, end = result_times[name], start + THROUGHPUT_WINDOW_S
            baseline_rate = sum(start - BASELINE_S <= time_s < start for time_s in times) / BASELINE_S
            if baseline_rate and times[-1] > end and not failed_hosts & set(hosts):
                rate = sum(start <= time_s < end for time_s in times) / THROUGHPUT_WINDOW_S
                yield round(rate / baseline_rate, 2), f"{name} at {format_time(start)}"


def list_lost_archives(history: History, stream: Stream, query: Record) -> dict[str, str]:
    """The ingress nodes that may lack the stream's packets or were unavailable for the query, each with its fault."""
    faults, start_times = {}, {}
    for record in history.files["faults"]:
        if record["time"] > query["time"]:
            break
        if record["type"] == "fault":
            start_times[record["host"], record["node"]] = record["time"]
        elif record["type"] == "healthy" and record["time"] < query["start_time"]:
            start_times.clear()
        elif record["type"] == "disk_loss" and record["time"] > stream.start_time:
            faults[record["node"]] = faults.get(record["node"], "") + record["kind"] + " "
    for host, _ in start_times:
        faults[host] = faults.get(host, "") + "unavailable"
    if "all" in faults:
        return {"all": "unavailable", "others": "unavailable"}
    return {node: kind for node, kind in faults.items() if node.startswith("ingress")}


def check_packet_query(history: History, stream: Stream, query: Record, results: list[Record]) -> Iterator[str]:
    """An answer has every packet that was accepted before the query, once and in order, and none that was not sent."""
    if not query["is_subsequence"]:
        yield "packets-wrong"
    if stream.is_interrupted:
        return
    expected = history.expected[stream.capture]
    accepted = [result for result in results if result["time"] < query["start_time"]]
    accepted += expected[: sum(time_s < query["start_time"] for time_s in stream.accept_times)]
    if any(record["status"] == 0 and record["time"] < query["start_time"] for record in stream.exits):
        accepted = expected
    accepted_bytes = max((result["offset"] + result["bytes"] for result in accepted), default=0)
    sent = expected[: sum(time_s < query["time"] for time_s in stream.invoke_times.values())]
    if stream.kind == "python" and query["end_offset"] > sum(result["bytes"] for result in sent):
        yield "packets-never-sent"
    lost_archives = list_lost_archives(history, stream, query)
    has_lost_both_copies = len(lost_archives) >= 2
    has_expired = history.profile.is_overloaded and query["reasons"]
    required_bytes = max(accepted_bytes, query["end_offset"])
    if query["method"] == "events":
        is_incomplete = query["packet_count"] != query["flow_packet_count"]
        is_silently_incomplete = is_incomplete and query["status"] == 0
    else:
        is_incomplete = (query.get("first_absent_offset") or math.inf) < required_bytes
        has_unnamed_range = (query["first_unnamed_offset"] or math.inf) < required_bytes
        is_silently_incomplete = has_unnamed_range and not (query["status"] != 0 and query["problems"])
    if not has_lost_both_copies and not has_expired:
        if is_incomplete:
            yield "packets-missing"
        elif query["status"] != 0 and accepted_bytes and "unavailable" not in str(lost_archives):
            # The captures' times precede every fault, so any two lost disks may have had the selected packets.
            lost_disks = {
                record["node"] for record in history.list_faults("disk_loss") if record["time"] < query["time"]
            }
            if sum(node.startswith("ingress") for node in lost_disks) < 2:
                yield "packets-false-alarm"
    # The manual exempts the loss of a stream's end if a disk is an older snapshot or its node was removed.
    is_exempt = has_lost_both_copies and re.search("old_disk|remove", " ".join(lost_archives.values()))
    if is_silently_incomplete and not is_exempt:
        yield "packets-silently-incomplete"


def check_history(history: History) -> tuple[list[Violation], Record]:
    """Returns the violations and statistics."""
    profile, streams, outages = history.profile, collect_streams(history), list_outages(history)
    violations, stalls, results_by_reader = [], [], {}
    for reader in [name for name in history.files if name.startswith("reader-")]:
        results = results_by_reader[reader] = defaultdict(list)
        for result in history.files[reader]:
            results[result.get("stream")].append(result)
        violations += [Violation("P2-never-sent", f"{reader} {results[name][0]}") for name in results.keys() - streams]
        violations += check_pipeline_versions(history, history.files[reader])
        for name, stream in streams.items():
            found = check_stream(stream, results[name], history.expected[stream.capture])
            violations += [Violation(kind, f"{reader} {name} {detail}") for kind, detail in found]
            # Only the Python taps record when each chunk was sent, which a limit of 1 s needs.
            is_timed = stream.kind == "python" or profile.max_stall_s > 1
            if reader.endswith("results") and is_timed and not stream.is_interrupted:
                stalls += [(*stall, reader, name) for stall in list_stalls(stream, results[name], outages)]
    for duration_s, start_time, reader, name in sorted(stalls, reverse=True):
        if duration_s > profile.max_stall_s and not profile.is_overloaded:
            violations.append(
                Violation("P3-stall", f"{reader} {name} {duration_s:.1f} s from {format_time(start_time)}")
            )
    ratios = sorted(list_throughput_ratios(history))
    violations += [Violation("P3-throughput", str(sample)) for sample in ratios if sample[0] < MIN_THROUGHPUT_RATIO]
    for name, stream in streams.items():
        if not stream.exits:
            violations.append(Violation("tap-unfinished", name))
        if not stream.is_interrupted:
            failures = [r for r in stream.exits if r["status"] and not is_start_without_nodes(r, outages)]
            violations += [Violation("tap-failed", str(record)) for record in failures]
        if profile.special_round == "rolling_restart":
            violations += [Violation("P3-busy", f"{name} at {format_time(time_s)}") for time_s in stream.busy_times]
    queries = history.files["packets"]
    for query in queries:
        stream, results = streams[query["stream"]], results_by_reader.get("reader-export", {}).get(query["stream"], [])
        detail = f"{format_time(query['start_time'])} {list_lost_archives(history, stream, query)} {query}"
        violations += [Violation(kind, detail) for kind in check_packet_query(history, stream, query, results)]
    buffer_ratio = max((record["peak_bytes"] / record["limit_bytes"] for record in history.files["buffers"]), default=0)
    if buffer_ratio > 1:
        violations.append(Violation("P5-buffers", f"a peak of {buffer_ratio} times the limit"))
    for record in history.files["faults"]:
        if record["type"] in FAILURE_TYPES and not is_start_without_nodes(record, outages):
            violations.append(Violation(record["type"], f"{format_time(record['time'])} {record}"))
    commands = Counter(" ".join(r["arguments"][:2]) for r in history.list_faults("command") if r["status"] == 0)
    statistics = {
        "fault_count": len(history.list_faults("fault")),
        "round_count": len(history.list_faults("healthy")),
        "outage_count": len(outages),
        "stream_count": len(streams),
        "interrupted_stream_count": sum(stream.is_interrupted for stream in streams.values()),
        "result_count": len(history.files["reader-export"]),
        "query_count": len(queries),
        "complete_query_count": sum(query["status"] == 0 for query in queries),
        "busy_count": sum(len(stream.busy_times) for stream in streams.values()),
        "max_stall_s": round(max(stalls, default=[0])[0], 2),
        "max_scheduler_delay_s": max((record["delay_s"] for record in history.files["scheduler"]), default=0),
        "min_throughput_ratio": ratios[0][0] if ratios else None,
        "max_buffer_ratio": round(buffer_ratio, 2),
        "commands": dict(commands),
    }
    # A run that has not reached its subject proves nothing.
    required = ["round_count", "result_count", "complete_query_count"]
    required += ["busy_count"] * profile.is_overloaded + ["min_throughput_ratio"] * bool(profile.steady_tap_count)
    violations += [Violation("vacuous-run", name) for name in required if not statistics[name]]
    if buffer_ratio < profile.min_buffer_ratio:
        violations.append(Violation("vacuous-run", "max_buffer_ratio"))
    if not history.list_faults("finished"):
        violations.append(Violation("vacuous-run", "the recorder has not finished"))
    return violations, statistics
