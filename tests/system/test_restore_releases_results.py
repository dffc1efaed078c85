"""After a restore, the sink may delete the results that a consumer had read since the backup."""

import shutil
import subprocess

from conftest import BUILD_DIRECTORY, wait_until
from numbered_packets import wait_for_query
from stream_results import SMALL_CLUSTER
from test_export_completeness import recover_from_loss_of_sink_disks
from test_reader_restore import create_backup, restore_backup, send_query
from test_stored_data import count_unread_bytes


def test_library_consumer_without_a_new_result_releases_those_of_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "archive")

    def read_results(cursor_name: str) -> str:
        command = [BUILD_DIRECTORY / "tests/cursor_client", cluster.directory, tmp_path / cursor_name, "archive"]
        return subprocess.check_output(command, text=True, timeout=60)

    send_query(cluster, "before")
    wait_for_query(cluster, "before")
    create_backup(cluster, tmp_path / "backup")
    send_query(cluster, "after")
    wait_for_query(cluster, "after")
    assert '"after"' in read_results("cursors")
    restore_backup(cluster, tmp_path / "backup")
    cluster.wait_until_healthy()
    assert count_unread_bytes(cluster, "archive") > 0

    def has_released_results() -> bool:
        # The program can exit before its commit is sent.
        shutil.copy(tmp_path / "cursors", tmp_path / "copy")
        assert read_results("copy") == ""
        return count_unread_bytes(cluster, "archive") == 0

    wait_until(has_released_results, "the consumer holds no result back", 20)


def test_library_consumer_that_has_not_committed_gets_a_loss_notice_again(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "archive")
    send_query(cluster, "lost")
    wait_for_query(cluster, "lost")
    recover_from_loss_of_sink_disks(cluster)
    command = [BUILD_DIRECTORY / "tests/cursor_client", cluster.directory, "/dev/null", "archive"]
    notices = [subprocess.run(command, capture_output=True, check=True, timeout=60).stderr for _ in range(3)]
    assert all(notices)
