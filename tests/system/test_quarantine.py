"""A chunk that makes a stage fail costs its own result and at most one node."""

import pytest
from conftest import BUILD_DIRECTORY, is_process_running, parse_lines
from stream_results import analyze, get_chunks, group_by_stream

PLUGIN = BUILD_DIRECTORY / "tests/libpoison_plugin.so"
STAGES = [
    ("reassembly",) * 2,
    ("poison", PLUGIN),
    ("decode",) * 2,
    ("feature_extraction",) * 2,
    ("classification",) * 2,
]
CONFIG = "[cluster]\npartition_count = 64\n[pipeline]\ncall_timeout_s = 2\n" + "".join(
    f'[[pipeline.stages]]\nrole = "{role}"\ntype = "{stage_type}"\n' for role, stage_type in STAGES
)


@pytest.mark.parametrize(
    ("failure", "reason", "exit_count"),
    [("throw_finish", "poison", 0), ("crash_finish", "SIGSEGV", 1), ("hang_finish", "did not return", 1)],
)
def test_poison_chunk_is_quarantined_and_its_stream_continues(start_cluster, capture, failure, reason, exit_count):
    cluster = start_cluster(CONFIG)
    poison = capture.with_name(failure)
    poison.write_bytes(capture.read_bytes())

    cluster.run("send", "--chunk-bytes", 200_000, "--rate-mbit-s", 20, capture, poison)
    streams = group_by_stream(cluster.read_results(2))

    expected = analyze(capture, "--chunk-bytes", 200_000)
    assert streams[capture.name, 0] == expected
    events = streams[failure, 0]
    assert [event["sequence"] for event in events if event["event_type"] == "error"] == [3]
    packet_counts = [chunk["packet_count"] for chunk in get_chunks(expected)]
    assert [chunk["packet_count"] for chunk in get_chunks(events)] == [*packet_counts[:3], 0, *packet_counts[4:]]
    assert sum(not is_process_running(node["pid"]) for node in cluster.get_nodes()) == exit_count

    [quarantine] = parse_lines(cluster.run("quarantine", "list").stdout)
    assert (quarantine["name"], quarantine["sequence"]) == (failure, 3)
    assert reason in quarantine["reason"]
    chunk = get_chunks(expected)[3]
    exported = cluster.run("quarantine", "export", "--stream", failure, "--sequence", 3, text=False).stdout
    assert exported == capture.read_bytes()[chunk["offset"] :][: chunk["bytes"]]

    cluster.run("quarantine", "delete", "--stream", failure)
    assert cluster.run("quarantine", "list").stdout == ""


def test_poison_chunk_costs_one_node_when_its_route_closes_before_the_report_arrives(start_cluster, capture):
    cluster = start_cluster(CONFIG + "[nodes]\nport_rates_mbit_s = [100, 100]\n")
    for node in cluster.get_nodes("reassembly"):
        cluster.request(node["name"], "/faults/port", {"delay_ms": 150})
    poison = capture.with_name("crash_finish")
    poison.write_bytes(capture.read_bytes())

    cluster.run("send", "--chunk-bytes", 200_000, poison)

    assert [event["sequence"] for event in cluster.read_results(1) if event["event_type"] == "error"] == [3]
    assert sum(not is_process_running(node["pid"]) for node in cluster.get_nodes()) == 1
