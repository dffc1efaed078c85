"""Known issues of streams, plugins and readers. Only the check that calls `pytest.fail` is expected to fail."""

import shutil
import subprocess
from contextlib import suppress

import eagerpipe
import pytest
from conftest import wait_until
from numbered_packets import build_capture
from test_stage_faults import format_config, wait_for_log_line
from test_stream_requests import CONFIG, describe_stream, send_query


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@mark_known_issue("a new stream takes the newest pipeline version before its factory has returned")
def test_new_stream_flows_while_the_new_factory_runs(start_cluster, tmp_path):
    config = format_config(600, node_count=1)
    cluster = start_cluster(config)
    gate_path, config_path = tmp_path / "gate", tmp_path / "next.toml"
    config_path.write_text(config.replace('.so"\n', f'.so"\nsettings.gate_path = "{gate_path}"\n'))
    send_query(cluster, "before")
    cluster.run("pipeline", "apply", config_path)
    wait_for_log_line(cluster, "waits in its factory")
    version = cluster.request("poison-0", "/status")["map_version"]
    names = [node["name"] for node in cluster.get_nodes("ingress")]
    wait_until(lambda: min(cluster.request(name, "/status")["map_version"] for name in names) >= version, "it is known")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "new") as tap:
        tap.send_chunk(build_capture(["query"]), True)
    early_result = None
    with suppress(subprocess.TimeoutExpired):
        early_result = cluster.run("results", "--wait-streams", 1, timeout=5)
    gate_path.touch()
    assert cluster.read_results(1)
    if not early_result:
        pytest.fail("the stream has waited for the factory")


@mark_known_issue("restored ingress disks do not know the generations since their backup")
def test_generation_is_not_used_again_after_a_restore_of_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    cluster.down()
    subprocess.run(["cp", "-a", cluster.directory / "data", tmp_path / "backup"], check=True)
    cluster.up()
    send_query(cluster, "first", is_last=True)
    generation = describe_stream(cluster)["generation"]
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    (tmp_path / "backup").rename(cluster.directory / "data")
    cluster.up()
    send_query(cluster, "second", is_last=True)
    if describe_stream(cluster)["generation"] == generation:
        pytest.fail("two inputs have the same line keys")
