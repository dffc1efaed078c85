"""pcapng's drop counters are cumulative, so a generation that continues a capture must continue them."""

import io
import struct
from collections.abc import Callable
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster
from numbered_packets import PCAP_HEADER, build_record, check_delivery, make_names, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_recovery import finish_tap, start_tap, wait_for_message, write_input

PART_PACKET_COUNT = 60
# Each part declares 1 drop in a packet block, and 10 in all.
PART_DROP_COUNT = 10


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def build_block(byte_order: str, block_type: int, body: bytes) -> bytes:
    body += bytes(-len(body) % 4)
    size = struct.pack(byte_order + "I", len(body) + 12)
    return struct.pack(byte_order + "I", block_type) + size + body + size


def list_names(part_count: int) -> list[str]:
    return [name for index in range(part_count) for name in make_names(f"part{index}", PART_PACKET_COUNT)]


def build_part(index: int, order: str = "<") -> bytes:
    """Its packets are of the second of two interfaces."""
    blocks = [(0x0A0D0D0A, struct.pack(order + "IHHq", 0x1A2B3C4D, 1, 0, -1))]
    blocks += [(1, struct.pack(order + "HHI", PCAP_HEADER[20], 0, 0))] * 2
    blocks = blocks if index == 0 else []
    prefix = struct.pack(order + "III", 1, *divmod(1_700_000_000 * 10**6, 1 << 32))
    for position, name in enumerate(make_names(f"part{index}", PART_PACKET_COUNT)):
        frame = build_record(name)[16:]
        options = bytes(-len(frame) % 4) + struct.pack(order + "HHQI", 4, 8, 1, 0) * (position == 0)
        blocks.append((6, prefix + struct.pack(order + "II", len(frame), len(frame)) + frame + options))
    blocks.append((5, prefix + struct.pack(order + "HHQI", 5, 8, PART_DROP_COUNT * (index + 1), 0)))
    return b"".join(build_block(order, *block) for block in blocks)


@pytest.mark.parametrize("order", "<>")
def test_reruns_of_a_growing_capture_count_each_drop_once(cluster: Cluster, tmp_path: Path, order: str) -> None:
    path, content = tmp_path / "name", b""
    # Each sender follows each other one, and recognizes the generations of all.
    for index, sender in enumerate(["file", "file", "python", "python", "pipe", "python", "file", "pipe"]):
        content += build_part(index, order)
        path.write_bytes(content)
        if sender == "python":
            eagerpipe.send_file(eagerpipe.Cluster(cluster.directory), "name", io.BytesIO(content))
        else:
            arguments = ("--spool-directory", tmp_path / f"host{index}", "--stream", "name")
            cluster.run("send", *arguments, path if sender == "file" else "-", input=content, text=False)
    check_delivery(cluster, list_names(8), dropped_count=8 * PART_DROP_COUNT)


def test_runs_of_a_directory_count_each_drop_once(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "captures").mkdir()
    for index in range(3):
        with (tmp_path / "captures/growing").open("ab") as file:
            file.write(build_part(index))
        cluster.run("send", tmp_path / "captures")
    cluster.run("send", "--spool-directory", tmp_path / "other-host", tmp_path / "captures")
    check_delivery(cluster, list_names(3), dropped_count=3 * PART_DROP_COUNT)


def test_pipe_counts_each_drop_once_after_its_stream_is_closed(cluster: Cluster) -> None:
    tap = start_tap(cluster)
    write_input(tap, build_part(0))
    wait_for_query(cluster, list_names(1)[-1])
    cluster.run("stream", "close", "stdin")
    write_input(tap, build_part(1))
    wait_for_message(tap, "next generation")
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, list_names(2), dropped_count=2 * PART_DROP_COUNT)
