"""Builds the example plugin outside the source tree, against the installed CMake package, and runs it."""

import json
import os
import shutil
import subprocess
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[2]
BUILD_DIRECTORY = Path(os.environ.get("EAGERPIPE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build/release"))
EAGERPIPE = BUILD_DIRECTORY / "eagerpipe"
BAD_CONFIGURATION_EXIT_CODE = 78


def run_command(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_example_plugin_builds_outside_the_tree_and_adds_its_events(tmp_path):
    plugin = shutil.copytree(SOURCE_DIRECTORY / "examples/stage_plugin", tmp_path / "plugin")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "development", "--prefix", tmp_path / "prefix")
    run_command("cmake", "-S", plugin, "-B", plugin / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix")
    run_command("cmake", "--build", plugin / "build")
    run_command(plugin / "build/first_contact_test")

    capture = tmp_path / "traffic.pcap"
    run_command(EAGERPIPE, "generate", "--bytes", "5MB", capture)
    lines = run_command(EAGERPIPE, "analyze", "--config", plugin / "pipeline.toml", capture).splitlines()
    events = [json.loads(line) for line in lines]
    contacts = [event for event in events if event["event_type"] == "first_contact"]
    servers = {event["dest_ip"] for event in events if event["event_type"] == "flow"}
    assert len(servers) > 1
    assert sorted(event["dest_ip"] for event in contacts) == sorted(servers)
    assert contacts[-1]["first_contact"] == {"server_count": len(servers)}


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
        result = subprocess.run([EAGERPIPE, "analyze", "--config", config, os.devnull], capture_output=True, text=True)
        assert result.returncode == BAD_CONFIGURATION_EXIT_CODE
        assert message in result.stderr
