"""Mistakes on the command line, missing credentials, and hostile text in paths and on the terminal."""

import re
import shutil
import subprocess

import eagerpipe
import pytest
from conftest import PROGRAM, Cluster, ExitCode, parse_lines, run_eagerpipe
from eagerpipe.transport import Link, Service
from stream_results import SMALL_CLUSTER

CONTROL_CHARACTER = re.compile("[\x00-\x09\x0b-\x1f\x7f-\x9f]")


@pytest.mark.parametrize("arguments", [("sned",), ("node", "sned")])
def test_misspelled_command_is_named_beside_the_commands(arguments):
    result = run_eagerpipe(*arguments, check=False)
    assert result.returncode == ExitCode.USAGE
    assert '"sned" is not a command' in result.stderr and "Subcommands:" in result.stderr


def test_chunk_size_may_have_a_unit(capture):
    outputs = [run_eagerpipe("analyze", capture, "--chunk-bytes", size).stdout for size in ("100KB", 100_000)]
    assert outputs[0] == outputs[1]


def test_up_finds_etcd_beside_the_program_or_says_that_it_is_missing(tmp_path):
    program = shutil.copy(PROGRAM, tmp_path)
    cluster = Cluster(tmp_path / "cluster")
    command = [program, "up", "--cluster", cluster.directory, "--nodes-per-role", "1", "--detach"]
    options = {"env": {"PATH": str(tmp_path / "absent")}, "capture_output": True, "text": True}
    try:
        assert "etcd is not installed" in subprocess.run(command, **options).stderr
        (tmp_path / "etcd").symlink_to(shutil.which("etcd"))
        assert "is ready" in subprocess.run(command, **options).stderr
    finally:
        cluster.close()


def test_mistyped_changes_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    (tmp_path / "typo.toml").write_text('[[stages]]\ntype = "reassembly"\n')
    (tmp_path / "init.toml").write_text(
        '[cluster]\ncontrollers = ["127.0.0.1:7400"]\ncontroller_admin_addresses = ["127.0.0.1:7300"]'
    )
    new_cluster = Cluster(tmp_path / "new")
    new_cluster.run("cluster", "init", "--config", tmp_path / "init.toml")
    for target, arguments, exit_status, cause in [
        (cluster, ("pipeline", "apply", tmp_path / "typo.toml"), ExitCode.BAD_CONFIGURATION, "no [[pipeline.stages]]"),
        (cluster, ("credential", "revoke", "acme"), ExitCode.BAD_INPUT, "hexadecimal digits"),
        (new_cluster, ("cluster", "certify", "sink-0", "127.0.0.1:7400"), ExitCode.USAGE, "without a port"),
    ]:
        result = target.run(*arguments, check=False)
        assert result.returncode == exit_status and cause in result.stderr


def test_missing_credential_is_refused_by_every_service(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster_map = eagerpipe.Cluster(cluster.directory).fetch_map("tap")
    for service in Service:
        partitions = cluster_map.sink_partitions if service == Service.CONSUMER else cluster_map.ingress_partitions
        with pytest.raises(eagerpipe.Error, match="credential is missing"):
            Link(partitions[0].primary[0], service, "", None)

    path = tmp_path / "client.toml"
    path.write_text(f"seeds = {cluster.get_client_config()['seeds']}")
    for arguments in (("send", capture), ("results",), ("status",)):
        assert run_eagerpipe(*arguments, "--cluster", path, check=False).returncode == ExitCode.ACCESS_DENIED


def test_hostile_names_and_wire_text_stay_out_of_paths_and_the_terminal(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    parent = tmp_path / "a/b/c"
    names = ["../../escaped", str(tmp_path / "escaped"), "..", "\x1b]0;title\x07\r\x7f\u009b2J", "é" * 127]
    content = capture.read_bytes().replace(b"/assets/", b"/\x1b[J\x7f\xc2\x9b/")
    for name in names:
        arguments = ("send", "--stream", name, "--spool-directory", parent / "spool", "-")
        assert not CONTROL_CHARACTER.search(cluster.run(*arguments, input=content, text=False).stderr.decode())
    outputs = {"results": cluster.run("results", "--wait-streams", len(names), text=False).stdout}
    cluster.run("export", "--consumer", "archive", "--to", parent / "export", "--once")

    events = parse_lines(outputs["results"].decode())
    assert {event["stream_name"] for event in events} == set(names)
    assert any("\x1b[J" in event["http"]["url"] for event in events if event["event_type"] == "http")
    assert not list(tmp_path.rglob("escaped*"))
    assert {path.name for path in parent.iterdir()} == {"spool", "export"}
    for arguments in (
        ("stream", "list"),
        ("stream", "list", "--format=json"),
        ("stream", "describe", names[3]),
        ("stream", "describe", names[3] + "?"),
        ("top", "--count", 1),
    ):
        result = cluster.run(*arguments, check=False, text=False)
        outputs[arguments] = result.stdout + result.stderr
    assert [command for command, output in outputs.items() if CONTROL_CHARACTER.search(output.decode())] == []
