"""Runs the examples of the C++ client library on real clusters."""

import signal
import subprocess

import pytest
from conftest import TIMEOUT_S, parse_lines
from installed_package import build_example
from stream_results import SMALL_CLUSTER, analyze, generate_capture, group_by_stream, remove_positions


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    return build_example("client", tmp_path_factory.mktemp("example")) / "build"


def run_program(*arguments):
    return subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=TIMEOUT_S)


def test_tap_resumes_through_a_failover_and_consumer_continues_after_its_commit(programs, start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "reader")
    capture = generate_capture(tmp_path / "traffic.pcap", 50_000_000)
    send = [programs / "send_file", cluster.directory, capture.name, capture]

    with subprocess.Popen(send, stdout=subprocess.PIPE, text=True) as tap:
        assert tap.stdout.readline() == "generation 0: 100000 bytes\n"
        tap.kill()
    with subprocess.Popen(send, stdout=subprocess.PIPE, text=True) as tap:
        first_line = tap.stdout.readline()
        tap.send_signal(signal.SIGSTOP)
        cluster.kill(find_ingress_primary(cluster))
        tap.send_signal(signal.SIGCONT)
        last_line = (first_line + tap.stdout.read()).splitlines()[-1]
    assert tap.returncode == 0 and first_line != "generation 0: 100000 bytes\n"
    assert last_line == "generation 0: 50000000 bytes"
    assert run_program(*send).stdout.endswith("generation 1: 50000000 bytes\n")
    all_events = cluster.read_results(2)

    parts = [run_program(programs / "print_results", cluster.directory, "reader", count) for count in (7, 9999, 1)]
    assert [part.returncode for part in parts] == [0, 0, 0]
    assert parts[0].stdout.count('"event_type":"chunk"') == 7 and parts[2].stdout == ""
    streams = group_by_stream(parse_lines(parts[0].stdout + parts[1].stdout))
    assert streams == group_by_stream(all_events)
    expected = remove_positions(analyze(capture))
    assert [remove_positions(events) for events in streams.values()] == [expected, expected]


def find_ingress_primary(cluster):
    nodes = [node["name"] for node in cluster.get_nodes("ingress")]
    return next(name for name in nodes if cluster.request(name, "/status")["shards"][0]["role"]["stream_count"] > 0)


def test_errors_name_their_cause(programs, start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    for arguments, cause in [
        (("print_results", cluster.directory, "missing", 1), 'consumer "missing" does not exist'),
        (("print_results", cluster.directory, "", 1), "only a consumer with a name can commit"),
        (("send_file", cluster.directory, "x" * 256, capture), "255 bytes"),
        (("send_file", cluster.directory / "missing", "name", capture), "missing"),
    ]:
        result = run_program(programs / arguments[0], *arguments[1:])
        assert result.returncode == 1 and cause in result.stderr, result.stderr
