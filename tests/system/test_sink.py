"""Large results, a full sink, and who may read as a consumer."""

import subprocess

import eagerpipe
from conftest import BUILD_DIRECTORY, TIMEOUT_S, ExitCode, run_eagerpipe, wait_until
from stream_results import SMALL_CLUSTER, generate_capture

# SMALL_CLUSTER ends with the table of the sink, whose log then holds 20 MB of results.
SMALL_SINK = SMALL_CLUSTER + "log_limit_bytes = 33554432\n"


def generate_scan(path, byte_count):
    """Its result is about 12 times as large."""
    run_eagerpipe("generate", "--bytes", byte_count, "--shape", "one-packet-flows", path)
    return path


def read_files(directory):
    return "".join(path.read_text() for path in sorted(directory.glob("*.jsonl")))


def reread_results(client_path, consumer):
    command = [BUILD_DIRECTORY / "tests/reread_client", client_path, consumer]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)


def sum_sink_field(cluster, field):
    statuses = [node["status"] for node in cluster.get_status()["nodes"] if node["role"] == "sink" and node["status"]]
    return sum(shard["role"][field] for status in statuses for shard in status["shards"])


def test_result_larger_than_the_log_is_exported_once_through_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_SINK)
    cluster.run("consumer", "create", "archive")
    scan = generate_scan(tmp_path / "scan.pcap", 5_000_000)
    expected = run_eagerpipe("analyze", "--chunk-bytes", 8_000_000, scan).stdout
    cluster.run("send", "--chunk-bytes", 8_000_000, scan)
    output = tmp_path / "output"
    export = ("export", "--consumer", "archive", "--to", output)
    wait_until(lambda: cluster.run(*export, "--once") and read_files(output), "the first pieces are exported")
    assert len(read_files(output)) < len(expected)

    partition = eagerpipe.Cluster(cluster.directory).fetch_map("tap").get_partition("default", scan.name)
    cluster_map = cluster.request("controller-0", "/map")
    cluster.kill(cluster_map["nodes"][cluster_map["sink_partitions"][partition]["holders"][0]["node"]]["name"])
    cluster.start(*export, "--rotate-interval-s", 0.2)
    wait_until(lambda: '"is_last":true' in read_files(output)[-1000:], "the last piece is exported")
    is_equal = read_files(output) == expected
    assert is_equal
    wait_until(lambda: "no longer retains" in cluster.run("results").stderr, "a reader is told of the deletion")


def test_clients_read_pieces_and_learn_of_deleted_results(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_SINK, "--set", "sink.retention_s=0")
    for name in ("archive", "late"):
        cluster.run("consumer", "create", name)
    scan = generate_scan(tmp_path / "scan.pcap", 700_000)
    cluster.run("send", scan)
    expected = cluster.run("results", "--wait-streams", 1).stdout
    client = eagerpipe.Cluster(cluster.directory)
    pieces = list(eagerpipe.read_results(client))
    assert b"".join(piece.lines for piece in pieces).decode() == expected
    assert any(piece.is_partial for piece in pieces) and [piece for piece in pieces if piece.is_last] == pieces[-1:]

    cluster.run("export", "--consumer", "archive", "--to", tmp_path / "output", "--once")
    expected_lines = [f"{'piece' if piece.is_partial else 'end'} {len(piece.lines)}" for piece in pieces]
    assert reread_results(cluster.directory, "archive").stdout.splitlines() == expected_lines

    cluster.run("consumer", "delete", "late")
    missing = []
    wait_until(lambda: not list(eagerpipe.read_results(client, on_missing=missing.append)), "the results are deleted")
    assert (missing[-1].cause, missing[-1].tenant) == ("deleted", "default")
    assert reread_results(cluster.directory, "archive").stdout.startswith("missing the sink no longer retains")


def test_unread_tenant_is_named_and_stalls_no_other(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_SINK)
    cluster.run("consumer", "create", "archive")
    scan = generate_scan(tmp_path / "scan.pcap", 100_000)
    copies = [tmp_path / f"scan-{index}.pcap" for index in range(40)]
    for copy in copies:
        copy.hardlink_to(scan)
    globex_tap = cluster.issue_credential("tap", "globex")
    run_eagerpipe("send", "--cluster", globex_tap, *copies[:18])
    wait_until(lambda: any("globex has no consumer" in text for text in cluster.get_status()["problems"]), "a warning")
    command = [BUILD_DIRECTORY / "eagerpipe", "send", "--cluster", globex_tap, *copies[18:]]
    cluster.background_processes.append(subprocess.Popen(command))
    wait_until(lambda: any("% full" in text for text in cluster.get_status()["problems"]), "the sink is full")

    output = tmp_path / "output"
    cluster.start("export", "--consumer", "archive", "--to", output, "--rotate-interval-s", 0.2)
    cluster.run("send", *[generate_capture(tmp_path / f"{seed}.pcap", 2_000_000, seed) for seed in range(6)])
    wait_until(lambda: read_files(output).count('"is_last":true') == 6, "the other tenant's streams are exported")
    assert not any("archive" in text for text in cluster.get_status()["problems"])

    cluster.run("consumer", "create", "--tenant", "globex", "late")
    cluster.start("export", "--consumer", "late", "--to", tmp_path / "late", "--rotate-interval-s", 0.2)
    wait_until(lambda: read_files(tmp_path / "late").count('"is_last":true') == len(copies), "every scan is exported")


def test_sink_forgets_streams_that_ingress_has_finished(start_cluster, capture, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER, "--set", "sink.retention_s=0", "--set", "sink.tombstone_lifetime_s=0")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "open") as tap:
        tap.send_chunk(capture.read_bytes())
        cluster.run("send", capture)
        cluster.read_results(1)
        wait_until(lambda: sum_sink_field(cluster, "stored_stream_count") == 2, "the sink has both streams")
        cluster.start("export", "--consumer", "archive", "--to", tmp_path / "output", "--rotate-interval-s", 0.2)
        wait_until(lambda: sum_sink_field(cluster, "stored_stream_count") == 1, "the ended stream is forgotten")


def test_tenant_cannot_read_as_an_administrators_consumer(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "--tenant", "acme", "archive")
    reader = cluster.issue_credential("consumer", "acme")
    assert "belongs to an administrator" in reread_results(reader, "archive").stderr
    arguments = ("export", "--cluster", reader, "--consumer", "archive", "--to", tmp_path / "output", "--once")
    assert run_eagerpipe(*arguments, check=False).returncode == ExitCode.ACCESS_DENIED
    cluster.run("consumer", "set-owner", "archive", "tenant")
    wait_until(lambda: reread_results(reader, "archive").returncode == 0, "the tenant can read")
