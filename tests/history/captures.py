"""The inputs, the pipeline, the indicator sets, and the summaries by which results are compared with `analyze`."""

import hashlib
import io
import json
import re
import subprocess
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from history import Record
from profiles import Profile

STAGE_ROLES = ("reassembly", "decode", "feature_extraction", "classification")
# Variant N of the indicator set has the source addresses whose hash is N. The last variant is the deleted set.
DELETED_VARIANT = 4
ALL_VARIANTS = (1 << DELETED_VARIANT + 1) - 1
# flow_id depends on the stream's name, so the digests omit it.
IDENTITY_PATTERN = re.compile(
    rb'"tenant":"([^"]*)","stream_name":"([^"]*)","generation":(\d+),"sequence":(\d+),"event_index":(\d+),'
    rb'(?:"flow_id":\d+,)?'
)
MARKER_PATTERN = re.compile(rb"marker_(\d+)(_in_set)?")
SOURCE_PATTERN = re.compile(rb'"src_ip":"([^"]*)"')
DIGEST_MODULUS = (1 << 61) - 1
# `export` adds multiples of this to event_index after a recovery.
EVENT_INDEX_STEP = 10_000_000


class Capture(NamedTuple):
    byte_count: int
    chunk_bytes: int
    # It sets how many flows time out within the capture.
    rate_mbit_s: float
    has_lanes: bool = False
    shape: str = "mixed"


CAPTURES = {
    "heavy": Capture(30_000_000, 1_000_000, 2, has_lanes=True),
    "medium": Capture(4_000_000, 150_000, 0.2, has_lanes=True),
    "light": Capture(600_000, 10_000, 0.02),
    "short": Capture(30_000, 12_000, 1),
    "steady": Capture(1_200_000, 4_000, 0.05),
    "batch": Capture(150_000, 60_000, 0.005),
    "large_chunks": Capture(24_000_000, 4_000_000, 100),
    "one_packet_flows": Capture(300_000, 20_000, 0.002, shape="one-packet-flows"),
}


def list_capture_options(name: str, profile: Profile) -> list[str]:
    return [f"--lanes={profile.lane_count}"] if CAPTURES[name].has_lanes else []


def format_pipeline(marker: int) -> str:
    """The default pipeline, with labels that reveal its version and whether a flow's source is in the set."""
    rules = f'[[label]]\nlabel = "marker_{marker}_in_set"\nwhen = {{ dest_port.min = 0, src_ip.in_set = "feed" }}\n'
    rules += f'[[label]]\nlabel = "marker_{marker}"\nwhen = {{ dest_port.min = 0 }}\n'
    stages = [f'[[pipeline.stages]]\ntype = "{role}"\n' for role in STAGE_ROLES]
    return "".join(stages) + f"settings = {{ rules = {json.dumps(rules)} }}\n"


def get_variant(address: bytes) -> int:
    return zlib.crc32(address) % DELETED_VARIANT


def summarize_results(lines: Iterable[bytes], pending: dict[tuple[bytes, ...], Record]) -> Iterator[Record]:
    """Yields a summary per result. `pending` holds the incomplete results between calls.

    `digest` covers the ordered events. `line_sum` is additive, so a stream's total is independent of its chunks.
    `variants` has a bit for each variant of the indicator set that agrees with the result's labels.
    """
    for line in lines:
        match = IDENTITY_PATTERN.search(line)
        if not match or not line.endswith(b"\n"):
            yield {"malformed_line": line[:200].decode(errors="replace")}
            continue
        key = match.group(2, 3, 4)
        if key not in pending:
            pending[key] = {"digest": 0, "line_sum": 0, "event_count": 0, "markers": [], "variants": ALL_VARIANTS}
        summary = pending[key]
        if int(match[5]) % EVENT_INDEX_STEP != summary["event_count"]:
            summary["has_index_error"] = True
        summary["event_count"] += 1
        if b'"event_type":"chunk"' in line[:80]:
            position = {"stream": key[0].decode(), "generation": int(key[1]), "sequence": int(key[2])}
            yield (
                position
                | {"index_step": int(match[5]) // EVENT_INDEX_STEP}
                | pending.pop(key)
                | json.loads(line)["chunk"]
            )
            continue
        if b'"event_type":"error"' in line[:80]:
            summary["error"] = json.loads(line)["error"]
        text = line[: match.start()] + line[match.end() :]
        if marker := MARKER_PATTERN.search(text):
            summary["markers"] = sorted({*summary["markers"], int(marker[1])})
            if b'"event_type":"flow"' in line[:80]:
                variant_bit = 1 << get_variant(SOURCE_PATTERN.findall(text)[0])
                summary["variants"] &= variant_bit if marker[2] else ~variant_bit
            text = MARKER_PATTERN.sub(b"marker", text)
        value = int.from_bytes(hashlib.md5(text).digest()[:7])
        summary["digest"] = (summary["digest"] * 1000003 + value) % DIGEST_MODULUS
        summary["line_sum"] += value


def prepare_captures(program: str, profile: Profile) -> None:
    """Writes data/NAME.pcap, data/feed-VARIANT.txt, and the summaries of `analyze` in history/expected.json."""
    Path("config/pipeline-0.toml").write_text(format_pipeline(0))
    expected, addresses = {}, set()
    for seed, (name, capture) in enumerate(CAPTURES.items(), 1):
        path = f"data/{name}.pcap"
        options = [f"--bytes={capture.byte_count}", f"--rate-mbit-s={capture.rate_mbit_s}", f"--shape={capture.shape}"]
        subprocess.run([program, "generate", f"--seed={seed}", *options, path], check=True, capture_output=True)
        options = [f"--chunk-bytes={capture.chunk_bytes}", *list_capture_options(name, profile)]
        command = [program, "analyze", "--config=config/pipeline-0.toml", *options, path]
        output = subprocess.run(command, check=True, capture_output=True).stdout
        expected[name] = list(summarize_results(io.BytesIO(output), {}))
        addresses.update(SOURCE_PATTERN.findall(output))
    Path("history/expected.json").write_text(json.dumps(expected))
    for variant in range(DELETED_VARIANT):
        lines = [address + b"\n" for address in addresses if get_variant(address) == variant]
        Path(f"data/feed-{variant}.txt").write_bytes(b"".join(lines))


def read_chunks(name: str) -> list[bytes]:
    content = Path(f"data/{name}.pcap").read_bytes()
    results = json.loads(Path("history/expected.json").read_text())[name]
    return [content[result["offset"] : result["offset"] + result["bytes"]] for result in results]
