"""Builds the example plugin outside the source tree, against the installed CMake package, and runs it."""

import os

from conftest import ExitCode, run_eagerpipe
from installed_package import build_example, run_command
from stream_results import SMALL_CLUSTER, analyze, generate_capture


def test_example_plugin_builds_outside_the_tree_and_adds_its_events(tmp_path, start_cluster):
    plugin = build_example("stage_plugin", tmp_path)
    run_command(plugin / "build/first_contact_test")

    config = plugin / "pipeline.toml"
    capture = generate_capture(tmp_path / "traffic.pcap", 5_000_000)
    events = analyze(capture, "--config", config, "--chunk-bytes", 100_000)
    contacts = [event for event in events if event["event_type"] == "first_contact"]
    servers = {event["dest_ip"] for event in events if event["event_type"] == "flow"}
    assert len(servers) > 1
    assert sorted(event["dest_ip"] for event in contacts) == sorted(servers)
    assert contacts[-1]["first_contact"] == {"server_count": len(servers)}

    cluster = start_cluster(SMALL_CLUSTER + config.read_text().replace("build/", f"{plugin}/build/"))
    cluster.run("send", "--chunk-bytes", 100_000, capture)
    assert cluster.read_results(1) == events


def test_a_library_that_is_no_current_plugin_is_refused(tmp_path):
    for name, source in (
        ("old", "struct { int version; void* factory; } eagerpipe_plugin = {999};"),
        ("other", "int a;"),
    ):
        (tmp_path / "plugin.c").write_text(source)
        run_command("cc", "-shared", "-fPIC", "-o", tmp_path / f"{name}.so", tmp_path / "plugin.c")
    config = tmp_path / "pipeline.toml"
    for name, message in (("old", "built for API version 999"), ("other", "is not a plugin"), ("none", "cannot load")):
        config.write_text(f'[[pipeline.stages]]\nrole = "plugin"\ntype = "{name}.so"\n')
        result = run_eagerpipe("analyze", "--config", config, os.devnull, check=False)
        assert result.returncode == ExitCode.BAD_CONFIGURATION
        assert message in result.stderr
