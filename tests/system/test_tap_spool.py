"""Spools and ledgers after damage, I/O errors, power loss and a full spool."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import PROGRAM, TIMEOUT_S, Cluster, run_eagerpipe, wait_until
from file_faults import FileFaults
from numbered_packets import build_capture, build_records, check_delivery, make_names, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_identity import restore_state, write_capture
from test_tap_recovery import (
    finish_tap,
    issue_credential,
    leave_spool,
    list_segments,
    start_tap,
    wait_for_message,
    write_input,
)

# In the file `progress`.
ACCEPTANCE = slice(80, None)
RELEASED_PACKET_COUNT = slice(24, 32)
BOOT_HASH_OFFSET = 64


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def change_boot_hash(progress: bytes) -> bytes:
    content, crc = bytearray(progress[: ACCEPTANCE.start - 4]), 0xFFFFFFFF
    content[BOOT_HASH_OFFSET] ^= 1
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return bytes(content) + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def remove_acceptance(tmp_path: Path) -> None:
    """Gives the file `progress` the layout of version 0.2.0, which did not record what was accepted."""
    os.truncate(next((tmp_path / "state").rglob("progress")), ACCEPTANCE.start)


def read_progress(tmp_path: Path) -> bytes:
    return next((tmp_path / "state").rglob("progress")).read_bytes()


def wait_until_released(tmp_path: Path, packet_count: int) -> None:
    expected = packet_count.to_bytes(8, "little")
    wait_until(lambda: read_progress(tmp_path)[RELEASED_PACKET_COUNT] == expected, "the packets are released")


@pytest.mark.parametrize("is_later_generation", [False, True])
def test_pipe_spool_that_is_behind_the_cluster_after_a_power_loss(
    cluster: Cluster, tmp_path: Path, is_later_generation: bool
) -> None:
    batches = [make_names(f"batch{index}", count) for index, count in enumerate((1000, 100, 100, 100))]
    tap = start_tap(cluster)
    write_input(tap, build_capture(batches[0]))
    wait_for_query(cluster, batches[0][-1])
    if is_later_generation:
        cluster.run("stream", "close", "stdin")
    write_input(tap, build_records(batches[1]))
    wait_until_released(tmp_path, 1100)
    progress = read_progress(tmp_path)
    write_input(tap, build_records(batches[2]))
    wait_until_released(tmp_path, 1200)
    shutil.copytree(tmp_path / "state", tmp_path / "backup", ignore=shutil.ignore_patterns("hints-*"))
    write_input(tap, build_records(batches[3]))
    wait_until_released(tmp_path, 1300)
    tap.kill()
    tap.wait()
    restore_state(tmp_path)
    next((tmp_path / "state").rglob("progress")).write_bytes(change_boot_hash(progress))
    cluster.run("send", "-", input=build_capture(["next"]), text=False)
    check_delivery(cluster, [name for batch in (*batches, ["next"]) for name in batch], dropped_count=1)


def test_directory_whose_released_position_is_old_after_a_power_loss(
    cluster: Cluster, directory: Path, tmp_path: Path
) -> None:
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, "--spool-bytes", 65_536, directory)
    wait_until(lambda: list((tmp_path / "state").rglob("progress")) and read_progress(tmp_path), "the spool exists")
    progress = read_progress(tmp_path)
    names = write_capture(directory, 0, 2000)
    wait_until_released(tmp_path, len(names))
    tap.kill()
    tap.wait()
    next((tmp_path / "state").rglob("progress")).write_bytes(change_boot_hash(progress))
    cluster.run("send", directory)
    check_delivery(cluster, names)


@pytest.mark.parametrize("damaged_offset", [1, -1])
def test_damaged_ledger_keeps_its_spool(cluster: Cluster, directory: Path, tmp_path: Path, damaged_offset: int) -> None:
    holder = start_tap(cluster, "--stream", "name", "--spool-directory", tmp_path / "holder")
    write_input(holder, build_capture(["holder"]))
    wait_for_query(cluster, "holder")
    names, arguments = [], ("send", "--stream", "name", directory)
    for index in range(2):
        names += write_capture(directory, index)
        assert "another tap" in cluster.run(*arguments, "--timeout-s", 1, check=False).stderr
    assert finish_tap(holder)[0] == 0
    names += write_capture(directory, 2)
    for index in range(2):
        (directory / f"{index}.pcap").unlink()
    (ledger_path,) = (tmp_path / "state").rglob("files")
    content = bytearray(ledger_path.read_bytes())
    content[damaged_offset] ^= 0x40
    ledger_path.write_bytes(content)
    result = cluster.run(*arguments, check=False)
    assert (result.returncode, f"delete {ledger_path} " in result.stderr) == (1, True)
    ledger_path.unlink()
    cluster.run(*arguments)
    check_delivery(cluster, ["holder", *names])


def test_failed_write_keeps_the_unpublished_packets(cluster: Cluster, tmp_path: Path) -> None:
    faults = FileFaults(tmp_path / "fault")
    options = {"env": faults.environment, "stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    tap = cluster.start("send", "--flush-interval-ms", 600_000, "-", **options)
    write_input(tap, build_capture(["spooled"]))
    wait_until(lambda: list_segments(tmp_path, "spooled"), "the packet is spooled")
    faults.set_fault("write", ".spool")
    write_input(tap, build_records(["lost"]))
    assert finish_tap(tap)[0] == 1
    check_delivery(cluster, ["spooled"], dropped_count=1)


def test_running_tap_retries_a_failed_read(cluster: Cluster, tmp_path: Path) -> None:
    faults = FileFaults(tmp_path / "fault")
    faults.set_fault("error", ".spool")
    tap = cluster.start("send", "-", env=faults.environment, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    write_input(tap, build_capture(["query"]))
    wait_for_message(tap, "waiting: cannot read")
    faults.clear_fault()
    wait_for_query(cluster, "query")
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, ["query"])


def test_full_spool_discards_no_unrelated_input(cluster: Cluster, tmp_path: Path) -> None:
    earlier_names, names = make_names("earlier", 3000), make_names("query", 3000)
    cluster.run("send", "--spool-directory", tmp_path / "other", "-", input=build_capture(earlier_names), text=False)
    tap = start_tap(cluster, "--spool-bytes", 65_536, flush_interval_ms=1000)
    time.sleep(1.2)  # The first packets are then published at once, and the others only a flush interval later.
    write_input(tap, build_capture(names[:5]))
    wait_until(lambda: list_segments(tmp_path, names[4]), "the first packets are spooled")
    write_input(tap, build_records(names[5:]))
    assert finish_tap(tap)[0] == 0
    check_delivery(cluster, earlier_names + names)


def test_directory_is_spooled_with_a_new_credential_during_an_outage(
    cluster: Cluster, directory: Path, tmp_path: Path
) -> None:
    old_client, client = (issue_credential(cluster, tmp_path / f"{name}.toml") for name in ("old", "new"))
    names = write_capture(directory, 0)
    run_eagerpipe("send", "--cluster", old_client, directory)
    cluster.down()
    names += write_capture(directory, 1)
    tap = subprocess.Popen([PROGRAM, "send", "--cluster", client, "--follow", directory])
    cluster.background_processes.append(tap)
    wait_until(lambda: list_segments(tmp_path, names[-1]), "the new file is spooled")
    (directory / "1.pcap").unlink()
    cluster.up()
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


def test_ledger_of_another_cluster_with_equal_seeds_is_not_used(
    cluster: Cluster, directory: Path, tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    names = write_capture(directory, 0)
    start_cluster(SMALL_CLUSTER).run("send", directory)
    (tmp_path / "empty").mkdir()
    cluster.start("send", "--follow", "--spool-directory", tmp_path / "labels", tmp_path / "empty")
    (label,) = wait_until(lambda: list((tmp_path / "labels").rglob("seeds-*")), "the spool has its labels")
    shutil.copy(label, next((tmp_path / "state").rglob("files")).parent)
    cluster.run("send", directory)
    check_delivery(cluster, names)


def test_killed_rerun_finds_the_end_of_a_later_generation(cluster: Cluster, tmp_path: Path) -> None:
    names = make_names("query", 12_000)
    for count in (100, 6000):
        cluster.run("send", "-", input=build_capture(names[:count]), text=False)
    tap = start_tap(cluster, "--rate-mbit-s", 0.001)
    write_input(tap, build_capture(names))
    wait_until(lambda: list_segments(tmp_path, names[-1]), "the input is spooled")
    wait_until(
        lambda: any(s["generation"] == 2 for s in json.loads(cluster.run("stream", "list", "--format", "json").stdout)),
        "the comparison has ended",
    )
    tap.kill()
    tap.wait()
    cluster.run("send", "-", input=build_capture(names), text=False)
    check_delivery(cluster, names)


def test_truncated_spool_with_a_damaged_progress_file_fails(cluster: Cluster, tmp_path: Path) -> None:
    leave_spool(cluster, tmp_path, [make_names(f"batch{index}", 25) for index in range(4)])
    (segment,) = list_segments(tmp_path, "batch3-24")
    os.truncate(segment, segment.stat().st_size // 2)
    next((tmp_path / "state").rglob("progress")).write_bytes(bytes(80))
    result = cluster.run("send", "-", input=build_capture(["next"]), text=False, check=False)
    assert (result.returncode, b"more packets than are counted" in result.stderr) == (1, True)
