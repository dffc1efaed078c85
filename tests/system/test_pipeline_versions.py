"""Validation, upgrade and pruning of pipeline versions, with real processes."""

import json
import shutil
import subprocess
import urllib.error
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import BUILD_DIRECTORY, SOURCE_DIRECTORY, Cluster, ExitCode, is_node_running, wait_until
from stream_results import analyze, generate_capture, get_chunks, group_by_stream

BUILDS = {number: BUILD_DIRECTORY / f"tests/libupgrade_plugin_{number}.so" for number in (1, 2)}
NODES = "[cluster]\npartition_count = 64\n[nodes]\ncount = 2\n[nodes.controller]\ncount = 1\n"
CHUNK_BYTES = 50_000


def list_stages(plugin: Path) -> list[tuple[str, str]]:
    stages = [(name, name) for name in ("reassembly", "decode", "feature_extraction", "classification")]
    return [*stages[:2], ("plugin", str(plugin)), *stages[2:]]


def format_stages(stages: list[tuple[str, str]]) -> str:
    return "".join(f'[[pipeline.stages]]\nrole = "{role}"\ntype = "{name}"\n' for role, name in stages)


def write_pipeline(path: Path, plugin: Path, header: str = "") -> Path:
    path.write_text(header + format_stages(list_stages(plugin)))
    return path


def list_versions(cluster: Cluster) -> list[int]:
    return cluster.request("controller-0", "/controller/status", {})["pipeline_versions"]


def get_refusal(cluster: Cluster, plugin: Path, settings: dict[str, dict], **arguments: object) -> str:
    """Posts a pipeline to the admin API, which must refuse it. `settings` are by role."""
    stages = [
        {"role": role, "type": name, "settings_json": json.dumps(settings.get(role, {}))}
        for role, name in list_stages(plugin)
    ]
    with pytest.raises(urllib.error.HTTPError) as refusal:
        cluster.request("controller-0", "/controller/apply_pipeline", {"stages": stages} | arguments)
    assert refusal.value.code == 400
    return json.load(refusal.value)["error"]


def test_plugin_is_upgraded_under_load(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    configs = {number: write_pipeline(tmp_path / f"{number}.toml", plugin) for number, plugin in BUILDS.items()}
    cluster = start_cluster(NODES + configs[1].read_text())
    captures = [generate_capture(tmp_path / f"stream-{seed}", 4_000_000, seed) for seed in range(1, 5)]
    tap = cluster.start("send", "--chunk-bytes", CHUNK_BYTES, "--rate-mbit-s", 4, *captures)

    def have_all_streams_results() -> bool:
        streams = json.loads(cluster.run("stream", "list", "--format=json").stdout)
        return sum(stream["result_count"] > 2 for stream in streams) == len(captures)

    wait_until(have_all_streams_results, "every stream has results")
    cluster.run("pipeline", "apply", configs[2])
    assert tap.wait() == 0
    streams = group_by_stream(cluster.read_results(len(captures)))

    for capture in captures:
        events = streams[capture.name, 0]
        versions = [chunk["pipeline_version"] for chunk in get_chunks(events)]
        assert versions == sorted(versions)
        assert set(versions) == {1, 2}
        expected = []
        for number, config in configs.items():
            reference = analyze(capture, "--config", config, "--chunk-bytes", CHUNK_BYTES)
            expected += [event for event in reference if versions[event["sequence"]] == number]
        for chunk, version in zip(get_chunks(expected), versions, strict=True):
            chunk["pipeline_version"] = version
        assert events == expected
        assert {event["flow_number"]["build"] for event in events if "flow_number" in event} == {1, 2}
    wait_until(lambda: list_versions(cluster) == [2], "version 1 is pruned")


def test_plugin_builds_load_together_if_their_library_adds_a_symbol_version(tmp_path: Path, capture: Path) -> None:
    sources, plugins = SOURCE_DIRECTORY / "tests/upgrade_plugin", {}
    for number in (1, 2):
        directory = tmp_path / str(number)
        directory.mkdir()
        (directory / "versions").write_text(f"BUILD_{number} {{ global: *; }};")
        compiler = [
            "c++",
            "-std=c++20",
            "-shared",
            "-fPIC",
            f"-DBUILD_NUMBER={number}",
            f"-I{SOURCE_DIRECTORY}/include",
        ]
        for arguments in (
            [sources / "upgrade_library.cpp", "-olibupgrade.so", "-Wl,-soname,libupgrade.so,--version-script=versions"],
            [sources / "upgrade_plugin.cpp", "-oplugin.so", "-L.", "-lupgrade", f"-Wl,-rpath,{directory}"],
        ):
            subprocess.run([*compiler, *arguments], cwd=directory, check=True)
        plugins[f"build{number}"] = str(directory / "plugin.so")
    stages = list_stages(BUILDS[1])
    stages[2:3] = plugins.items()
    config_path = tmp_path / "pipeline.toml"
    config_path.write_text(format_stages(stages))
    events = analyze(capture, "--config", config_path)
    assert {event["flow_number"]["build"] for event in events if "flow_number" in event} == {1, 2}


def test_unusable_version_is_refused_with_node_and_cause(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(NODES + write_pipeline(tmp_path / "pipeline.toml", BUILDS[1]).read_text())

    message = get_refusal(cluster, BUILDS[1], {"reassembly": {"tcp_timeout": 5}})
    assert "node reassembly-" in message
    assert "tcp_timeout" in message
    message = get_refusal(cluster, tmp_path / "missing.so", {})
    assert "node plugin-" in message
    assert "missing.so" in message
    assert "SIGSEGV" in get_refusal(cluster, BUILDS[2], {"plugin": {"crash": True}})
    assert "call_timeout_s" in get_refusal(cluster, BUILDS[1], {}, call_timeout_s=0)
    assert "only settings can change" in get_refusal(cluster, Path("synthetic"), {})
    assert list_versions(cluster) == [1]
    assert all(is_node_running(node) for node in cluster.get_nodes())

    config = write_pipeline(tmp_path / "timeout.toml", BUILDS[1], "[pipeline]\ncall_timeout_s = 20\n")
    for _attempt in range(2):
        assert "version 2 is current" in cluster.run("pipeline", "apply", config).stderr


def test_node_without_the_plugin_reports_it(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    plugin = tmp_path / "plugin.so"
    shutil.copy(BUILDS[1], plugin)
    cluster = start_cluster(NODES + write_pipeline(tmp_path / "pipeline.toml", plugin).read_text())
    cluster.wait_until_healthy()
    cluster.kill("plugin-0")
    plugin.unlink()
    cluster.up()

    def find_problem() -> str | None:
        problems = cluster.get_status()["problems"]
        return next((problem for problem in problems if "node plugin-0 cannot create" in problem), None)

    assert str(plugin) in wait_until(find_problem, "status names the node")
    assert cluster.run("status", check=False).returncode == ExitCode.DEGRADED
    assert f"cannot load the plugin {plugin}" in (cluster.directory / "logs/plugin-0.log").read_text()
    shutil.copy(BUILDS[1], plugin)
    cluster.wait_until_healthy()
