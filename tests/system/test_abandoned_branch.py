"""One ingress and one sink node use their later disks in a cluster that was restored from a backup."""

import shutil
import time
from collections import Counter
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster, ExitCode, wait_until
from numbered_packets import build_capture, make_names, read_delivery
from stream_results import SMALL_CLUSTER

LATE_NODES = ("ingress-0", "sink-0")


def send_queries(cluster: Cluster, prefix: str) -> Counter[str]:
    """Each query has its own stream, so that the queries cover many partitions."""
    names = make_names(prefix, 20)
    client = eagerpipe.Cluster(cluster.directory)
    for name in names:
        with eagerpipe.Tap(client, name) as tap:
            tap.send_chunk(build_capture([name]))
    read_delivery(cluster)
    return Counter(names)


def replace_late_disks(cluster: Cluster, source_directory: Path) -> None:
    for name in LATE_NODES:
        shutil.rmtree(cluster.directory / "data" / name)
        (source_directory / name).rename(cluster.directory / "data" / name)


def wait_for_diverged_reports(cluster: Cluster) -> None:
    def has_reports() -> bool:
        status = cluster.run("status", check=False)
        reports = [line for line in status.stdout.splitlines() if "diverged" in line]
        return status.returncode == ExitCode.DEGRADED and all(name in "".join(reports) for name in LATE_NODES)

    wait_until(has_reports, f"status names the diverged copies of {LATE_NODES}", timeout_s=30)


@pytest.mark.parametrize("joins_running_cluster", [True, False])
def test_chunks_after_a_restore_survive_a_restart_beside_later_disks(start_cluster, tmp_path, joins_running_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_queries(cluster, "backup")
    cluster.down()
    shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.up()
    send_queries(cluster, "abandoned")
    # The later disks get higher epochs than the restored cluster.
    for _ in range(3):
        cluster.down()
        cluster.up()
    cluster.down()
    (cluster.directory / "data").rename(tmp_path / "late")
    (tmp_path / "backup").rename(cluster.directory / "data")
    time.sleep(1)  # The resolution of the clock that orders the maps of two branches.
    cluster.up()
    expected += send_queries(cluster, "restored")
    if joins_running_cluster:
        cluster.kill(*LATE_NODES)
        replace_late_disks(cluster, tmp_path / "late")
        cluster.up()
        wait_for_diverged_reports(cluster)
        cluster.down()
    else:
        cluster.down()
        replace_late_disks(cluster, tmp_path / "late")
    cluster.up()
    wait_for_diverged_reports(cluster)
    expected += send_queries(cluster, "restarted")
    assert read_delivery(cluster).counts == expected

    # As the report says.
    cluster.kill(*LATE_NODES, lose_disk=True)
    cluster.up()
    cluster.wait_until_healthy()
    assert read_delivery(cluster).counts == expected
