"""Indicator sets, in `analyze` and in a cluster."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import eagerpipe
import pytest
from conftest import Cluster, ExitCode, parse_lines, run_eagerpipe, wait_until
from node_processes import list_names
from numbered_packets import PCAP_HEADER, build_record
from stream_results import SMALL_CLUSTER, remove_positions

# Each record of numbered_packets has a query with one label, so the queries are hashes.
HASHES = [f"{index:032x}" for index in range(4)]
RULES = """
use_default_rules = false
[[alert]]
signature_id = 1
signature = "Listed name"
event = "dns"
suppress_s = 0
when.rrname.in_set = "c2"
"""


def write_pipeline(path: Path, rules: str = RULES) -> Path:
    stages = ("reassembly", "decode", "feature_extraction", "classification")
    text = "".join(f'[[pipeline.stages]]\ntype = "{stage}"\n' for stage in stages)
    path.write_text(f"{text}settings.rules = {json.dumps(rules)}\n")
    return path


def build_queries(time_s: int) -> bytes:
    return b"".join(build_record(name, 1_700_000_000 + time_s) for name in HASHES)


def list_matches(events: list[dict[str, Any]], attribute: str = "rrname") -> list[str]:
    return [event["alert"]["matched"][attribute] for event in events if event["event_type"] == "alert"]


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster], tmp_path: Path) -> Cluster:
    pipeline = write_pipeline(tmp_path / "pipeline.toml").read_text()
    return start_cluster(SMALL_CLUSTER + "[nodes.classification]\ncount = 2\n" + pipeline)


def load_set(cluster: Cluster, entries: list[str], *arguments: str) -> int:
    """Returns the new pipeline version."""
    cluster.run("indicator", "load", "c2", "-", *arguments, input="\n".join(entries))
    return cluster.request(cluster.find_leader(), "/summary")["pipeline_version"]


def test_analyze_finds_what_a_list_in_a_rule_finds(capture: Path, tmp_path: Path) -> None:
    events = parse_lines(run_eagerpipe("analyze", capture).stdout)
    addresses = sorted({event["dest_ip"] for event in events if event["event_type"] == "flow"})[::3]
    names = sorted({event["dns"]["rrname"] for event in events if event["event_type"] == "dns"})[::3]
    (tmp_path / "feed.txt").write_text("\n".join(addresses + names))
    run_eagerpipe("indicator", "compile", tmp_path / "feed.txt", tmp_path / "feed.set")

    def analyze_with(conditions: list[str], *arguments: object) -> list[dict[str, Any]]:
        rules = "use_default_rules = false\n" + "".join(
            f'[[alert]]\nsignature_id = {index + 1}\nsignature = ""\nevent = "dns"\nsuppress_s = 0\nwhen.{condition}\n'
            for index, condition in enumerate(conditions)
        )
        config = write_pipeline(tmp_path / "pipeline.toml", rules.replace('"dns"', '"flow"', 1))
        return parse_lines(run_eagerpipe("analyze", "--config", config, *arguments, capture).stdout)

    expected = analyze_with(
        [f"dest_ip = {json.dumps(addresses)}", f"rrname = {json.dumps(names)}", f"rrname.is_not = {json.dumps(names)}"]
    )
    assert {event["alert"]["signature_id"] for event in expected if "alert" in event} == {1, 2, 3}
    for name in ("feed.txt", "feed.set"):
        conditions = ['dest_ip.in_set = "c2"', 'rrname.in_set = ["other", "c2"]', 'rrname.not_in_set = "c2"']
        assert analyze_with(conditions, "--indicators", f"c2={tmp_path / name}") == expected
    result = run_eagerpipe("analyze", "--indicators", f"c2={tmp_path / 'feed.txt'}", capture, check=False)
    assert result.returncode == ExitCode.USAGE


def test_analyze_gives_every_lane_a_list_from_a_pipe(capture: Path, tmp_path: Path) -> None:
    events = parse_lines(run_eagerpipe("analyze", capture).stdout)
    names = {event["dns"]["rrname"] for event in events if event["event_type"] == "dns"}
    options = ("--config", write_pipeline(tmp_path / "pipeline.toml"), "--indicators", "c2=/dev/stdin")
    for lane_count in (1, 4):
        result = run_eagerpipe("analyze", *options, "--lanes", lane_count, capture, input="\n".join(names))
        assert set(list_matches(parse_lines(result.stdout))) == names


def test_analyze_takes_a_rules_file_as_its_config(capture: Path, tmp_path: Path) -> None:
    rules = RULES.replace('in_set = "c2"', 'contains = "."')
    expected = run_eagerpipe("analyze", "--config", write_pipeline(tmp_path / "pipeline.toml", rules), capture).stdout
    assert list_matches(parse_lines(expected))
    (tmp_path / "rules.toml").write_text(rules, encoding="utf-8-sig", newline="\r\n")
    assert run_eagerpipe("analyze", "--config", tmp_path / "rules.toml", capture).stdout == expected
    assert run_eagerpipe("analyze", "--config", "/dev/stdin", capture, input=rules).stdout == expected


def test_analyze_prints_no_result_with_an_invalid_list(capture: Path, tmp_path: Path) -> None:
    (tmp_path / "feed.txt").write_text("bad.example\n" * 100_000 + "bad[.]example\n")
    options = ("--config", write_pipeline(tmp_path / "pipeline.toml"), "--indicators", f"c2={tmp_path / 'feed.txt'}")
    result = run_eagerpipe("analyze", *options, "--chunk-bytes", 1000, capture, check=False)
    assert (result.returncode, result.stdout) == (ExitCode.BAD_CONFIGURATION, "")
    assert "line 100001:" in result.stderr


def test_each_tenant_has_its_own_sets(cluster: Cluster, tmp_path: Path) -> None:
    load_set(cluster, HASHES[:1], "--all-tenants")
    load_set(cluster, HASHES[1:2], "--tenant", "acme")
    version = load_set(cluster, HASHES[2:3])
    assert load_set(cluster, HASHES[2:3] * 2) == version
    cluster.run("pipeline", "apply", write_pipeline(tmp_path / "new.toml", RULES + 'when.tenant.is_not = "exempt"'))
    capture = tmp_path / "queries.pcap"
    capture.write_bytes(PCAP_HEADER + build_queries(0))

    def send_as(tenant: str, stream_name: str) -> list[str]:
        client = cluster.issue_credential("tap", tenant)
        run_eagerpipe("send", "--cluster", client, "--stream", stream_name, capture)
        return list_matches(cluster.read_results(1, "--tenant", tenant, "--stream", stream_name))

    expected = {"acme": HASHES[:2], "default": [HASHES[0], HASHES[2]], "other": HASHES[:1], "exempt": []}
    assert {tenant: send_as(tenant, "first") for tenant in expected} == expected
    cluster.run("indicator", "delete", "c2", "--all-tenants")
    assert send_as("acme", "second") == HASHES[1:2]
    listing = json.loads(cluster.run("indicator", "list", "--format", "json").stdout)
    assert [(entry["tenant"], entry["entry_count"], entry["is_tested"]) for entry in listing] == [
        ("acme", 1, True),
        ("default", 1, True),
    ]

    for arguments, text in [
        (("delete", "c3"), ""),
        (("load", "c2", "-"), "a.example\nb[.]example"),
        (("load", "c2", "-"), ""),
        (("load", "c/2", "-"), "a.example"),
    ]:
        assert cluster.run("indicator", *arguments, input=text, check=False).returncode == ExitCode.BAD_INPUT
    assert json.loads(cluster.run("indicator", "list", "--format", "json").stdout) == listing
    cluster.run("tenant", "delete", "acme")
    assert json.loads(cluster.run("indicator", "list", "--format", "json").stdout) == listing[1:]


def test_replay_has_the_set_of_its_pipeline_version(cluster: Cluster) -> None:
    """The stage's nodes lose their disks after each change, so that chunks are replayed with fetched sets."""
    sets = {load_set(cluster, HASHES[:1]): HASHES[:1]}
    client = eagerpipe.Cluster(cluster.directory)
    with eagerpipe.Tap(client, "queries") as tap:
        tap.send_chunk(PCAP_HEADER + build_queries(0))
        chunk_count = 1

        def send_chunk() -> int:
            """Returns the pipeline version of the latest result."""
            nonlocal chunk_count
            tap.send_chunk(build_queries(chunk_count))
            chunk_count += 1
            versions = [
                result.parse_events()[-1]["chunk"]["pipeline_version"] for result in eagerpipe.read_results(client)
            ]
            return max(versions, default=0)

        for index in (1, 2):
            send_chunk()
            version = load_set(cluster, HASHES[index : index + 1])
            sets[version] = HASHES[index : index + 1]
            cluster.kill(*list_names(cluster, "classification"), f"controller-{index}", lose_disk=True)
            send_chunk()
            cluster.up()
            wait_until(lambda version=version: send_chunk() == version, "the stream has the new version")
        tap.send_chunk(b"", is_last=True)

    events = cluster.read_results(1)
    versions = {event["sequence"]: event["chunk"]["pipeline_version"] for event in events if "chunk" in event}
    assert set(versions.values()) == set(sets) and not [event for event in events if event["event_type"] == "error"]
    for sequence in range(chunk_count):
        assert list_matches([event for event in events if event["sequence"] == sequence]) == sets[versions[sequence]]


def test_damaged_and_lost_sets_are_restored(cluster: Cluster, tmp_path: Path) -> None:
    capture = tmp_path / "queries.pcap"
    capture.write_bytes(PCAP_HEADER + build_queries(0))
    (tmp_path / "feed.txt").write_text(HASHES[3])
    arguments = ("--config", tmp_path / "pipeline.toml", "--indicators", f"c2={tmp_path / 'feed.txt'}")
    load_set(cluster, HASHES[3:])

    def check_stream(name: str) -> None:
        expected = parse_lines(run_eagerpipe("analyze", *arguments, "--stream", name, capture).stdout)
        assert list_matches(expected) == HASHES[3:]
        assert remove_positions(cluster.read_results(1, "--stream", name)) == remove_positions(expected)

    cluster.down()
    paths = list(cluster.directory.glob("data/*/indicators/*"))
    assert len(paths) == 5
    for path in paths[1:]:
        path.write_bytes(path.read_bytes()[:-1] + b"x")
    cluster.up()
    cluster.run("send", "--stream", "damaged", capture)
    check_stream("damaged")

    cluster.down()
    for path in paths:
        shutil.rmtree(path.parent)
    start = cluster.start("up", "--detach")
    wait_until(lambda: cluster.run("indicator", "list", check=False).returncode == 0, "a controller leads")
    wait_until(lambda: "repeat `indicator load`" in cluster.run("status", check=False).stdout, "status names the cause")
    cluster.run("send", "--stream", "lost", capture)
    load_set(cluster, HASHES[3:])
    check_stream("lost")
    assert start.wait() == 0
