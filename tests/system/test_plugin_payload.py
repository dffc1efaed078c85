"""A plugin gets the payload that it needs under default settings, and its builds coexist in a node."""

import tomllib
from pathlib import Path

import pytest
from conftest import BUILD_DIRECTORY, ExitCode, run_eagerpipe, wait_until
from stream_results import SMALL_CLUSTER, analyze

STAGES = ["reassembly", "decode", "feature_extraction", "classification"]


def write_pipeline(path: Path, build: str, previous_stage: str, reassembly_settings: str = "") -> Path:
    text = ""
    for stage in STAGES:
        text += f'[[pipeline.stages]]\ntype = "{stage}"\n'
        text += f"settings = {{ {reassembly_settings} }}\n" if stage == "reassembly" else ""
        if stage == previous_stage:
            plugin = BUILD_DIRECTORY / f"tests/libpayload_plugin_{build}.so"
            text += f'[[pipeline.stages]]\nrole = "plugin"\ntype = "{plugin}"\n'
    path.write_text(text)
    return path


def get_payload_share(events: list[dict]) -> float:
    """The share of the flows' payload that the plugin has seen."""
    directions = [side for event in events for side in event.get("flow_payload", {}).values() if "sha256" in side]
    return sum(event["payload"]["size"] for event in events if "payload" in event) / sum(
        side["length"] for side in directions
    )


@pytest.mark.parametrize(
    ("build", "previous_stage"), [("undeclared", "reassembly"), ("all", "reassembly"), ("all", "decode")]
)
def test_plugin_sees_all_payload_with_default_settings(tmp_path, capture, build, previous_stage):
    config = write_pipeline(tmp_path / "pipeline.toml", build, previous_stage)
    assert get_payload_share(analyze(capture, "--config", config)) == 1


@pytest.mark.parametrize(("build", "settings"), [("none", ""), ("undeclared", 'forward_payload = "decodable"')])
def test_declaration_or_setting_keeps_the_cheap_forwarding(tmp_path, capture, build, settings):
    config = write_pipeline(tmp_path / "pipeline.toml", build, "reassembly", settings)
    assert 0 < get_payload_share(analyze(capture, "--config", config)) < 0.5


@pytest.mark.parametrize(
    ("previous_stage", "settings", "message"),
    [
        ("reassembly", 'forward_payload = "decodable"', 'but stage reassembly has forward_payload = "decodable"'),
        ("feature_extraction", "", "must precede stage feature_extraction"),
    ],
)
def test_pipeline_that_cannot_supply_declared_payload_is_refused(tmp_path, capture, previous_stage, settings, message):
    config = write_pipeline(tmp_path / "pipeline.toml", "all", previous_stage, settings)
    result = run_eagerpipe("analyze", "--config", config, capture, check=False)
    assert result.returncode == ExitCode.BAD_CONFIGURATION
    assert message in result.stderr


def test_node_runs_new_build_with_its_own_variables_and_drops_the_old_stage(tmp_path, capture, start_cluster):
    config = write_pipeline(tmp_path / "pipeline.toml", "undeclared", "reassembly")
    cluster = start_cluster(SMALL_CLUSTER + config.read_text())
    cluster.run("send", capture)
    assert cluster.read_results(1) == analyze(capture, "--config", config)

    cluster.run("pipeline", "apply", write_pipeline(config, "all", "reassembly"))
    map_version = max(node["status"]["map_version"] for node in cluster.get_status()["nodes"] if node["status"])
    for node in cluster.get_nodes("ingress"):
        wait_until(lambda node=node: cluster.request(node["name"], "/status")["map_version"] >= map_version, "the map")
    cluster.run("send", "--stream", "new", capture)
    events = cluster.read_results(1, "--stream", "new")
    assert get_payload_share(events) == 1
    assert {event["payload"]["build"] for event in events if "payload" in event} == {"All"}
    wait_until(
        lambda: cluster.request("plugin-0", "/status")["shards"][0]["role"]["pipeline_version_count"] == 1,
        "the node has dropped version 1",
    )


def test_admin_api_gives_a_pipeline_the_defaults_of_a_file(tmp_path, capture, start_cluster):
    config = write_pipeline(tmp_path / "pipeline.toml", "undeclared", "decode")
    assert get_payload_share(analyze(capture, "--config", config)) == 1
    cluster = start_cluster(SMALL_CLUSTER + config.read_text())
    stages = [
        {"role": stage.get("role", stage["type"]), "type": stage["type"], "settings_json": "{}"}
        for stage in tomllib.loads(config.read_text())["pipeline"]["stages"]
    ]
    stages[-1]["settings_json"] = '{"rules": ""}'
    map_version = cluster.request(cluster.find_leader(), "/controller/status", {})["map_version"]
    cluster.request(cluster.find_leader(), "/controller/apply_pipeline", {"stages": stages})
    for node in cluster.get_nodes("ingress"):
        wait_until(lambda node=node: cluster.request(node["name"], "/status")["map_version"] > map_version, "the map")
    cluster.run("send", capture)
    events = cluster.read_results(1)
    assert get_payload_share(events) == 1
    assert "web" in {event["classification"]["label"] for event in events if "classification" in event}

    assert not any("revision 1" in warning for warning in cluster.get_status()["warnings"])
    stages[-1]["settings_json"] = '{"rules": "", "revision": 1}'
    cluster.request(cluster.find_leader(), "/controller/apply_pipeline", {"stages": stages})
    assert any("revision 1" in warning for warning in cluster.get_status()["warnings"])
