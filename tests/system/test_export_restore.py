"""Restores of a directory destination."""

import shutil

import pytest
from export_destinations import read_exported_files
from stream_results import SMALL_CLUSTER
from test_export_completeness import export_once, send_stream


@pytest.mark.parametrize("suffix", [".old", "-old"])
def test_replaced_state_that_is_kept_hides_no_result(start_cluster, tmp_path, suffix):
    cluster = start_cluster(SMALL_CLUSTER)
    expected = send_stream(cluster, "a")
    export_once(cluster, tmp_path / "output")
    restored_directory = shutil.copytree(tmp_path / "output", tmp_path / "restored")
    expected += send_stream(cluster, "b")
    export_once(cluster, tmp_path / "output")
    (tmp_path / "output/.eagerpipe-archive").rename(restored_directory / f".eagerpipe-archive{suffix}")
    export_once(cluster, restored_directory)
    assert read_exported_files(restored_directory) == expected
