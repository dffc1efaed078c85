"""Streams continue, or end with a clear error, when the ingress log or a stage's memory is at its limit."""

import json
import os
import subprocess

import eagerpipe
from conftest import BUILD_DIRECTORY, wait_until
from numbered_packets import build_capture
from stream_results import SMALL_CLUSTER, analyze, generate_capture, group_by_stream

MIB = 1 << 20
PLUGIN = BUILD_DIRECTORY / "tests/libpoison_plugin.so"
PLUGIN_STAGES = "".join(
    f'[[pipeline.stages]]\nrole = "{role}"\ntype = "{stage_type}"\n'
    for role, stage_type in [
        ("reassembly",) * 2,
        ("poison", PLUGIN),
        ("decode",) * 2,
        ("feature_extraction",) * 2,
        ("classification",) * 2,
    ]
)


def link_copies(path, prefix, count):
    paths = [path.with_name(f"{prefix}{index}") for index in range(count)]
    for copy in paths:
        os.link(path, copy)
    return paths


def list_streams(cluster):
    return json.loads(cluster.run("stream", "list", "--format", "json").stdout)


def sum_role_field(cluster, role, field):
    return sum(
        shard["role"][field]
        for node in cluster.get_nodes(role)
        for shard in cluster.request(node["name"], "/status")["shards"]
    )


def send_empty_streams(cluster, tmp_path, batch_count):
    """Sends batches of 2,000 streams without a packet, and returns the paths of the last batch."""
    empty = tmp_path / "empty"
    empty.write_bytes(generate_capture(tmp_path / "capture", 1000).read_bytes()[:24])
    for batch_index in range(batch_count):
        paths = link_copies(empty, f"s{batch_index}-", 2000)
        cluster.run("send", *(path.name for path in paths), cwd=tmp_path)
    return paths


def test_rerun_of_packed_stream_sends_nothing_after_a_failover(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    paths = link_copies(capture, "stream", 8)
    cluster.run("send", *paths)
    results = cluster.read_results(8)
    wait_until(lambda: sum_role_field(cluster, "ingress", "tombstone_bytes") > 8 * 256, "the streams are packed")

    cluster.kill("ingress-0", lose_disk=True)
    cluster.run("send", *paths)
    other = generate_capture(capture.with_name("other"), 100_000, seed=2)
    cluster.run("send", "--stream", "stream0", other)

    streams = group_by_stream(cluster.read_results(9))
    assert streams.pop(("stream0", 1))
    assert streams == group_by_stream(results)


def test_stream_list_has_more_finished_streams_than_one_page(start_cluster, tmp_path):
    cluster = start_cluster(SMALL_CLUSTER.replace("[nodes.ingress]\ncount = 3", "[nodes.ingress]\ncount = 2"))
    send_empty_streams(cluster, tmp_path, 12)

    wait_until(lambda: sum_role_field(cluster, "ingress", "stream_count") == 0, "every stream has finished")
    names = [stream["name"] for stream in list_streams(cluster)]
    assert names == sorted(f"s{batch}-{index}" for batch in range(12) for index in range(2000))


def check_live_stream_gets_busy_reply(cluster, path):
    """Uses a name whose file was just refused. Returns the number of streams that ingress has accepted meanwhile.

    A partition's move changes a node's estimate of the limit, so one such live stream may be accepted.
    """
    live_count = 0
    for index in range(40):
        arguments = ("send", "--stream", f"live{index}")
        if cluster.run(*arguments, path, check=False).returncode == 0:
            continue
        tap = cluster.start(*arguments, "-", stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        tap.stdin.write(path.read_bytes())
        tap.stdin.close()
        if any(b"ingress is busy: the ingress log is full of the tombstones" in line for line in tap.stderr):
            tap.kill()
            tap.wait()
            return index
        live_count += 1
        assert (tap.wait(), live_count) == (0, 1)
    raise AssertionError("no file was refused")


def test_oldest_tombstones_make_room_for_new_streams(start_cluster, tmp_path):
    limit = f"[nodes.ingress]\ncount = 2\nlog_limit_bytes = {8 * MIB}"
    cluster = start_cluster(SMALL_CLUSTER.replace("[nodes.ingress]\ncount = 3", limit))

    newest = send_empty_streams(cluster, tmp_path, 14)

    wait_until(lambda: sum_role_field(cluster, "ingress", "evicted_tombstone_block_count") > 0, "blocks are evicted")
    names = {stream["name"] for stream in list_streams(cluster)}
    assert names >= {path.name for path in newest}
    assert len(names) < 14 * 2000
    # The oldest stream has lost only its name.
    assert json.loads(cluster.run("stream", "describe", "s0-0").stdout)["state"] == "finished"

    for batch_count in range(15, 21):
        paths = link_copies(newest[0], f"s{batch_count}-", 2000)
        if (refusal := cluster.run("send", *(path.name for path in paths), cwd=tmp_path, check=False)).returncode != 0:
            break
    assert refusal.returncode != 0 and "raise log.limit_bytes" in refusal.stderr
    assert any("tombstones" in problem for problem in cluster.get_status()["problems"])
    extra_count = check_live_stream_gets_busy_reply(cluster, tmp_path / "capture")
    cluster.kill("ingress-0", "ingress-1")
    for path in cluster.directory.glob("config/ingress-*.toml"):
        path.write_text(path.read_text().replace(str(8 * MIB), str(16 * MIB)))
    cluster.up()
    cluster.run("send", "s0-0", *(path.name for path in paths), cwd=tmp_path)
    wait_until(lambda: sum_role_field(cluster, "ingress", "stream_count") == 0, "every stream has finished")
    assert sum_role_field(cluster, "sink", "stored_stream_count") == batch_count * 2000 + extra_count


def test_streams_whose_state_grows_together_stay_near_the_state_limit(start_cluster, tmp_path):
    """Each stream reports 1 MiB of state per chunk, and 12 at its end. All start before any has state."""
    cluster = start_cluster(SMALL_CLUSTER + PLUGIN_STAGES, "--set", f"worker.state_limit_bytes={16 * MIB}")
    capture = generate_capture(tmp_path / "capture", 1_200_000)
    paths = link_copies(capture, "large", 6)

    tap = cluster.start("send", "--chunk-bytes", 100_000, "--rate-mbit-s", 1, *paths)
    reasons = set()
    wait_until(
        lambda: reasons.update(stream["route_state"] for stream in list_streams(cluster)) or tap.poll() is not None,
        "the tap has exited",
        timeout_s=120,
    )

    assert tap.returncode == 0
    assert "idle" in reasons and sum_role_field(cluster, "ingress", "busy_reply_count") > 0
    expected = analyze(capture, "--chunk-bytes", 100_000, "--stream", "large0")
    streams = group_by_stream(cluster.read_results(6))
    assert streams["large0", 0] == expected
    assert {len(events) for events in streams.values()} == {len(expected)}


def test_idle_streams_below_the_state_limit_do_not_stop_another(start_cluster, tmp_path):
    """They have 15 MiB of state. Once the limit is exceeded, input is admitted again only below 14 MiB."""
    cluster = start_cluster(SMALL_CLUSTER + PLUGIN_STAGES, "--set", f"worker.state_limit_bytes={16 * MIB}")
    for index in range(3):
        with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), f"large{index}") as tap:
            for _ in range(6):
                tap.send_chunk(build_capture(["idle"]))

    capture = generate_capture(tmp_path / "large", 800_000)
    assert cluster.start("send", "--chunk-bytes", 100_000, "--rate-mbit-s", 1, capture).wait(40) == 0


def list_packet_counts(events):
    return [event["chunk"]["packet_count"] for event in events if event["event_type"] == "chunk"]


def test_abort_ends_a_stream_that_cannot_continue(start_cluster, capture):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = cluster.start("send", "--chunk-bytes", 200_000, "--rate-mbit-s", 2, capture, stderr=subprocess.PIPE)
    wait_until(lambda: any(stream["result_count"] >= 2 for stream in list_streams(cluster)), "results arrive")
    cluster.kill("decode-0")
    wait_until(
        lambda: [stream for stream in list_streams(cluster) if stream["accepted_count"] > stream["result_count"] + 1],
        "chunks wait",
    )

    assert "Aborting generation 0" in cluster.run("stream", "abort", capture.name).stderr
    assert "aborted" in tap.communicate(timeout=60)[1].decode() and tap.returncode != 0
    # The decision is in the log, so it survives the loss of any one node.
    cluster.kill("ingress-0")
    cluster.up()

    events = cluster.read_results(1)
    last_sequence = events[-1]["sequence"]
    expected = analyze(capture, "--chunk-bytes", 200_000)
    assert events[:-2] == [event for event in expected if event["sequence"] < last_sequence]
    offset = sum(event["chunk"]["bytes"] for event in events[:-2] if event["event_type"] == "chunk")
    assert f"aborted at offset {offset};" in events[-2]["error"]["message"] and events[-1]["chunk"]["is_last"]
    cluster.run("send", "--chunk-bytes", 200_000, capture)
    # The rerun sends exactly the packets that have no result.
    rerun = [event for event in cluster.read_results(2) if event["generation"] == 1]
    # Its first chunk has only the file header.
    assert list_packet_counts(rerun) == [0, *list_packet_counts(expected)[last_sequence:]]
