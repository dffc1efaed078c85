"""Without its ledger, a directory sends exactly the files, and the parts of files, that ingress has no record of."""

import gzip
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import TIMEOUT_S, Cluster, ExitCode, wait_until
from numbered_packets import (
    PCAPNG_HEADER,
    build_capture,
    build_record,
    check_delivery,
    make_names,
    read_delivery,
    wait_for_query,
)
from stream_results import SMALL_CLUSTER
from test_tap_identity import append_records, write_capture
from test_tap_incomplete_generations import abort_with_loss, accept_without_results
from test_tap_pending_abort import WAIT_MESSAGE, abort_without_sink, check_delivery_after_abort
from test_tap_recovery import list_segments, wait_for_message


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def make_other_host_arguments(directory: Path, host: str = "other") -> tuple[object, ...]:
    return ("--spool-directory", directory.parent / host, directory)


@pytest.mark.parametrize("options", [(), ("--spool-bytes", 65_536), ("--chunk-bytes", 3000), ("--lanes", 2)])
def test_ring_repeats_no_file(cluster: Cluster, directory: Path, options: tuple[object, ...]) -> None:
    names = [name for index in range(4) for name in write_capture(directory, index, 2000)]
    cluster.run("send", *options, directory)
    for host in ("second", "third"):
        min(directory.iterdir()).unlink()
        names += append_records(directory / "3.pcap", make_names(host, 10))
        cluster.run("send", *options, *make_other_host_arguments(directory, host))
    check_delivery(cluster, names)


def test_grown_file_keeps_its_header_beside_files_of_another_format(cluster: Cluster, directory: Path) -> None:
    names = make_names("grown", 20)
    records = [build_record(name, is_pcapng=True) for name in names]
    names += write_capture(directory, 0) + write_capture(directory, 2)
    (directory / "grown").write_bytes(PCAPNG_HEADER + b"".join(records[:10]))
    cluster.run("send", directory)
    (directory / "0.pcap").unlink()
    names += write_capture(directory, 1)
    (directory / "grown").write_bytes(gzip.compress(PCAPNG_HEADER + b"".join(records)))
    cluster.run("send", *make_other_host_arguments(directory))
    check_delivery(cluster, names)


def test_records_of_many_files_outlast_a_restart(cluster: Cluster, directory: Path) -> None:
    """They fill more than one page of a listing."""
    names = [name for index in range(1200) for name in write_capture(directory, index, 1)]
    cluster.run("send", directory)
    cluster.down()
    cluster.up()
    (directory / "0.pcap").unlink()
    cluster.run("send", *make_other_host_arguments(directory))
    check_delivery(cluster, names)
    assert {event["generation"] for event in cluster.read_results(1)} == {0}


def test_files_that_are_spooled_before_the_cluster_answers(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0) + write_capture(directory, 1)
    cluster.run("send", directory)
    cluster.down()
    (directory / "0.pcap").unlink()
    names += write_capture(directory, 2)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, *make_other_host_arguments(directory))
    wait_until(lambda: list_segments(tmp_path / "other", names[-1]), "the files are spooled")
    cluster.up()
    wait_for_query(cluster, names[-1])
    tap.terminate()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery(cluster, names)


@pytest.mark.parametrize(("count", "exit_code"), [(1000, 0), (700, ExitCode.BAD_INPUT)])
def test_other_file_with_the_same_start(cluster: Cluster, directory: Path, count: int, exit_code: int) -> None:
    """Only a file that reaches the end of the record can be compared."""
    names, shared_names = write_capture(directory, 0), write_capture(directory, 1, 1000)
    cluster.run("send", directory)
    (directory / "0.pcap").unlink()
    other_names = shared_names[:1] + make_names("differs", count)
    (directory / "1.pcap").write_bytes(build_capture(other_names))
    result = cluster.run("send", "--chunk-bytes", 3000, *make_other_host_arguments(directory), check=False)
    assert (result.returncode, '"1.pcap" are not sent' in result.stderr) == (exit_code, exit_code != 0)
    assert sorted(read_delivery(cluster).counts.elements()) == sorted(
        names + shared_names + other_names * (not exit_code)
    )


def test_files_that_an_abort_has_discarded_are_sent(cluster: Cluster, directory: Path) -> None:
    names = write_capture(directory, 0) + write_capture(directory, 1)
    tap = cluster.start("send", "--follow", "--flush-interval-ms", 20, directory)
    wait_for_query(cluster, names[-1])

    def send_more_packets() -> None:
        names.extend(append_records(directory / "1.pcap", ["appended"]) + write_capture(directory, 2))
        tap.terminate()
        assert tap.wait(TIMEOUT_S) == 0

    abort_with_loss(cluster, directory.name, send_more_packets)
    (directory / "0.pcap").unlink()
    cluster.run("send", *make_other_host_arguments(directory))
    check_delivery_after_abort(cluster, names)


def test_file_waits_for_a_pending_abort(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    write_capture(directory, 0)
    names = write_capture(directory, 1)
    accept_without_results(cluster, lambda: cluster.run("send", directory))
    (tmp_path / "file").write_bytes(build_capture(["file"]))
    cluster.run("send", "--stream", directory.name, tmp_path / "file")
    abort_without_sink(cluster, 0, directory.name)
    (directory / "0.pcap").unlink()
    tap = cluster.start("send", *make_other_host_arguments(directory), stderr=subprocess.PIPE, bufsize=0)
    wait_for_message(tap, WAIT_MESSAGE)
    cluster.up()
    assert tap.wait(TIMEOUT_S) == 0
    check_delivery_after_abort(cluster, [*names, "file"])


def test_generation_without_records_is_reported(cluster: Cluster, directory: Path) -> None:
    """Neither an earlier release nor the tap of a single file stores any."""
    write_capture(directory, 1)
    cluster.run("send", "--stream", directory.name, directory / "1.pcap")
    write_capture(directory, 0)
    assert "is repeated" in cluster.run("send", directory).stderr


@pytest.mark.xfail(strict=True, reason="the directory's reader counts a removed file without asking for its record")
def test_removed_file_that_another_host_has_sent_is_no_drop(cluster: Cluster, directory: Path, tmp_path: Path) -> None:
    names = write_capture(directory, 0, 5000) + write_capture(directory, 1)
    cluster.down()
    tap = cluster.start("send", "--follow", "--spool-bytes", 65_536, *make_other_host_arguments(directory))
    wait_until(lambda: list_segments(tmp_path / "other", names[0]), "the first file is partly spooled")
    wait_until(
        lambda: any(b"0.pcap" in path.read_bytes() for path in (tmp_path / "other").rglob("files")),
        "the ledger has the first file",
    )
    tap.kill()
    tap.wait()
    cluster.up()
    cluster.run("send", directory)
    (directory / "0.pcap").unlink()
    cluster.run("send", *make_other_host_arguments(directory), check=False)
    assert read_delivery(cluster).dropped_count == 0
