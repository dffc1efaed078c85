"""A stage call has one time limit, and a stream whose calls fail costs at most one node."""

import shutil
import signal
import time
from pathlib import Path

import eagerpipe
import pytest
from conftest import BUILD_DIRECTORY, Cluster, is_node_running, wait_until
from numbered_packets import build_capture, wait_for_query
from stream_results import SMALL_CLUSTER, analyze, get_chunks

CHUNK_OPTIONS = ("--chunk-bytes", 200_000)


def format_config(call_timeout_s: int, node_count: int = 3) -> str:
    stages = ["reassembly", "poison", "decode", "feature_extraction", "classification"]
    types = {"poison": BUILD_DIRECTORY / "tests/libpoison_plugin.so"}
    return (
        f"{SMALL_CLUSTER}[nodes.poison]\ncount = {node_count}\n[pipeline]\ncall_timeout_s = {call_timeout_s}\n"
        + "".join(f'[[pipeline.stages]]\nrole = "{role}"\ntype = "{types.get(role, role)}"\n' for role in stages)
    )


def start_stream(cluster: Cluster, capture: Path, name: str, rate_mbit_s: float = 100) -> Path:
    path = Path(shutil.copy(capture, capture.with_name(name)))
    cluster.start("send", *CHUNK_OPTIONS, "--rate-mbit-s", rate_mbit_s, path)
    return path


def read_stream(cluster: Cluster, name: str) -> list[dict]:
    return cluster.read_results(1, "--stream", name)


def read_logs(cluster: Cluster) -> dict[str, str]:
    names = [node["name"] for node in cluster.get_nodes("poison")]
    return {name: (cluster.directory / f"logs/{name}.log").read_text() for name in names}


def wait_for_log_line(cluster: Cluster, text: str) -> str:
    """Returns the name of a node of the plugin that has logged `text`."""

    def find_node() -> str | None:
        return next((name for name, log in read_logs(cluster).items() if text in log), None)

    return wait_until(find_node, f"a node logs {text!r}")


def count_dead_nodes(cluster: Cluster) -> int:
    return sum(not is_node_running(node) for node in cluster.get_nodes())


def check_other_stream_and_node_count(cluster: Cluster, capture: Path, dead_count: int) -> None:
    cluster.allow_exits("poison", dead_count)
    wait_until(lambda: count_dead_nodes(cluster) >= dead_count, f"{dead_count} nodes have ended")
    path = start_stream(cluster, capture, f"other-{time.monotonic_ns()}")
    assert read_stream(cluster, path.name) == analyze(path, *CHUNK_OPTIONS)
    assert count_dead_nodes(cluster) == dead_count


@pytest.mark.parametrize(
    ("name", "kills_node"), [("slow_finish", False), ("slow_finish", True), ("slower_finish", False)]
)
def test_valid_slow_call_has_its_result(start_cluster, capture, name, kills_node):
    """The slow call takes 3 s. The slower one takes 10 s, which is longer than ingress lets a route stall."""
    cluster = start_cluster(format_config(20))
    path = start_stream(cluster, capture, name)
    if kills_node:
        cluster.kill(wait_for_log_line(cluster, f"runs {name}"))
    assert read_stream(cluster, path.name) == analyze(path, *CHUNK_OPTIONS)
    assert count_dead_nodes(cluster) == int(kills_node)
    if not kills_node:
        # The call runs once in the node and once in a child process, which no stall timeout interrupts.
        assert sum(log.count(f"runs {name}") for log in read_logs(cluster).values()) == 2


def test_hang_costs_one_node_when_the_ingress_primary_fails_before_the_report(start_cluster, capture):
    cluster = start_cluster(format_config(2))
    path = start_stream(cluster, capture, "hang_finish")
    wait_for_log_line(cluster, "runs hang_finish")
    cluster.kill(
        *(
            node["name"]
            for node in cluster.get_nodes("ingress")
            if cluster.request(node["name"], "/status")["shards"][0]["role"]["stream_count"] > 0
        )
    )
    assert [event["sequence"] for event in read_stream(cluster, path.name) if event["event_type"] == "error"] == [3]
    check_other_stream_and_node_count(cluster, capture, 2)


def test_crash_that_its_node_cannot_report_costs_one_node(start_cluster, capture):
    cluster = start_cluster(format_config(2))
    cluster.allow_exits("poison")
    events = read_stream(cluster, start_stream(cluster, capture, "quit_begin").name)
    assert [event["sequence"] for event in events if event["event_type"] == "error"] == [3]
    assert count_dead_nodes(cluster) == 1


def test_pause_of_a_node_does_not_count_towards_the_limit(start_cluster, capture):
    cluster = start_cluster(format_config(5, node_count=1))
    path = start_stream(cluster, capture, "slow_finish")
    node = wait_for_log_line(cluster, "has taken over")
    cluster.send_signal(node, signal.SIGSTOP)
    time.sleep(6)
    cluster.send_signal(node, signal.SIGCONT)
    assert read_stream(cluster, path.name) == analyze(path, *CHUNK_OPTIONS)
    assert count_dead_nodes(cluster) == 0


@pytest.mark.parametrize(
    ("call", "dead_counts"),
    [
        ("begin", {"throw": 0, "crash": 1, "hang": 2}),
        ("process", {"throw": 0, "crash": 1, "hang": 2}),
        ("finish", {"overflow": 1, "exit": 2}),
    ],
)
def test_failing_call_of_a_chunk_costs_that_chunk(start_cluster, capture, call, dead_counts):
    cluster = start_cluster(format_config(2))
    chunk_count = len(get_chunks(analyze(capture, *CHUNK_OPTIONS)))
    for action, dead_count in dead_counts.items():
        events = read_stream(cluster, start_stream(cluster, capture, f"{action}_{call}").name)
        assert [event["sequence"] for event in events if event["event_type"] == "error"] == [3]
        assert len(get_chunks(events)) == chunk_count
        check_other_stream_and_node_count(cluster, capture, dead_count)


@pytest.mark.parametrize(
    ("call", "dead_counts"),
    [("snapshot", {"throw": 0, "crash": 1, "hang": 2}), ("destroy", {"throw": 1, "crash": 2, "hang": 3})],
)
def test_failing_snapshot_or_destructor_costs_no_result(start_cluster, capture, call, dead_counts):
    cluster = start_cluster(format_config(2, node_count=4))
    for action, dead_count in dead_counts.items():
        path = start_stream(cluster, capture, f"{action}_{call}", rate_mbit_s=3 if call == "snapshot" else 100)
        assert read_stream(cluster, path.name) == analyze(path, *CHUNK_OPTIONS)
        wait_for_log_line(cluster, f"runs {path.name}")
        check_other_stream_and_node_count(cluster, capture, dead_count)


def test_failing_creation_stops_only_its_stream(start_cluster, capture):
    cluster = start_cluster(format_config(2))
    for action, dead_count in {"throw": 0, "crash": 1, "hang": 2}.items():
        path = start_stream(cluster, capture, f"{action}_create")
        wait_for_log_line(cluster, f'"{path.name}" of tenant "default", chunk 0, pipeline version 1, isolated')
        check_other_stream_and_node_count(cluster, capture, dead_count)


def test_shard_sheds_the_newer_of_two_streams_that_outgrow_its_state_limit(start_cluster, capture):
    cluster = start_cluster(format_config(10, node_count=1) + f"[worker]\nstate_limit_bytes = {8 << 20}\n")
    options = ("--chunk-bytes", 50_000)
    paths = [Path(shutil.copy(capture, capture.with_name(f"large-{index}"))) for index in range(2)]
    tap = cluster.start("send", *options, "--rate-mbit-s", 3, *paths)
    state_sizes = []

    def sample_state_size() -> bool:
        state_sizes.append(cluster.request("poison-0", "/status")["shards"][0]["role"]["state_bytes"])
        return tap.poll() is not None

    wait_until(sample_state_size, "the tap has exited")
    expected = [analyze(path, *options) for path in paths]
    assert [read_stream(cluster, path.name) for path in paths] == expected
    # The plugin declares 1 MiB of state per chunk.
    stream_state_bytes = len(get_chunks(expected[0])) << 20
    assert 0.5 * stream_state_bytes < max(state_sizes) < 1.5 * stream_state_bytes


def test_stream_keeps_its_pipeline_version_and_flows_while_the_new_factory_runs(start_cluster, tmp_path):
    config = format_config(600, node_count=1)
    cluster = start_cluster(config)
    gate_path, config_path = tmp_path / "gate", tmp_path / "next.toml"
    config_path.write_text(config.replace('.so"\n', f'.so"\nsettings.gate_path = "{gate_path}"\n'))
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
        tap.send_chunk(build_capture(["before"]))
        wait_for_query(cluster, "before")
        cluster.run("pipeline", "apply", config_path)
        wait_for_log_line(cluster, "waits in its factory")
        tap.send_chunk(build_capture(["meanwhile"]))
        wait_for_query(cluster, "meanwhile")
    gate_path.touch()
    wait_until(lambda: '"pipeline_version": 2' in cluster.run("stream", "describe", "site").stdout, "version 2 is used")
