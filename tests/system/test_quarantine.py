"""A chunk that makes a stage fail costs its own result and at most one node."""

import signal

import eagerpipe
import pytest
from conftest import BUILD_DIRECTORY, is_node_running, parse_lines
from numbered_packets import PCAP_HEADER, build_record, make_names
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
    cluster.allow_exits("poison", exit_count)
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
    assert sum(not is_node_running(node) for node in cluster.get_nodes()) == exit_count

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
    cluster.allow_exits("poison")
    poison = capture.with_name("crash_finish")
    poison.write_bytes(capture.read_bytes())

    cluster.run("send", "--chunk-bytes", 200_000, poison)

    assert [event["sequence"] for event in cluster.read_results(1) if event["event_type"] == "error"] == [3]
    assert sum(not is_node_running(node) for node in cluster.get_nodes()) == 1


@pytest.mark.parametrize(
    ("failure", "error_sequences"), [("throw_first", [0]), ("throw_flow", [7]), ("throw_state", [4, 5])]
)
def test_failure_costs_no_packet_of_a_later_chunk(start_cluster, failure, error_sequences):
    """Chunk N has a query at 9 N seconds, from a port of its own. The flow to port 6666 times out in chunk 7."""
    cluster = start_cluster(CONFIG)
    names = make_names("query", 12)
    chunks = [
        build_record(name, 1_700_000_000 + 9 * index).replace((40_000).to_bytes(2), (50_000 + index).to_bytes(2))
        for index, name in enumerate(names)
    ]
    chunks[0] = PCAP_HEADER + build_record("other").replace((53).to_bytes(2), (6666).to_bytes(2)) + chunks[0]
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), failure) as tap:
        for index, chunk in enumerate(chunks):
            tap.send_chunk(chunk, index + 1 == len(chunks))

    events = cluster.read_results(1)
    assert [event["sequence"] for event in events if event["event_type"] == "error"] == error_sequences
    queries = [event["dns"]["rrname"] for event in events if event["event_type"] == "dns" and event["dest_port"] == 53]
    assert queries == [name for index, name in enumerate(names) if index not in error_sequences]


def test_file_header_passes_a_failing_stage_before_reassembly(start_cluster):
    head, first, second, *rest = CONFIG.split("[[pipeline.stages]]")
    cluster = start_cluster("[[pipeline.stages]]".join([head, second, first, *rest]))
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "throw_first") as tap:
        tap.send_chunk(PCAP_HEADER + build_record("quarantined"))
        tap.send_chunk(build_record("intact"), True)

    assert [event["dns"]["rrname"] for event in cluster.read_results(1, "--event-type", "dns")] == ["intact"]


def test_later_file_header_passes_a_failing_stage_before_reassembly(start_cluster):
    head, first, second, *rest = CONFIG.split("[[pipeline.stages]]")
    cluster = start_cluster("[[pipeline.stages]]".join([head, second, first, *rest]))
    header_of_other_link_type = PCAP_HEADER[:20] + (113).to_bytes(4, "little")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "throw_finish") as tap:
        for chunk in (header_of_other_link_type, b"", b"", PCAP_HEADER + build_record("quarantined")):
            tap.send_chunk(chunk)
        tap.send_chunk(build_record("intact"), True)

    assert [event["dns"]["rrname"] for event in cluster.read_results(1, "--event-type", "dns")] == ["intact"]


def test_quarantine_works_in_nodes_that_inherit_an_ignored_sigchld(start_cluster, capture):
    cluster = start_cluster(CONFIG)
    cluster.kill(*(node["name"] for node in cluster.get_nodes("poison")))
    cluster.run("up", "--detach", preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    cluster.allow_exits("poison")

    cluster.run("send", "--chunk-bytes", 200_000, "--stream", "crash_finish", capture)

    assert [event["sequence"] for event in cluster.read_results(1) if event["event_type"] == "error"] == [3]
