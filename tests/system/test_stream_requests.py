"""The commands about streams report only what is committed, and no loss of ingress is hidden or reuses a line key."""

import json

import eagerpipe
from conftest import Cluster, ExitCode, wait_until
from numbered_packets import build_capture

CONFIG = "cluster.partition_count = 4\n[nodes]\ncount = 1\nport_rates_mbit_s = [0]\ningress.count = 2\nsink.count = 2\n"


def send_query(cluster: Cluster, query_name: str, is_last: bool = False) -> None:
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
        tap.send_chunk(build_capture([query_name]), is_last)
    wait_until(lambda: query_name in cluster.run("results").stdout, "the query has its result")


def describe_stream(cluster: Cluster) -> dict:
    return json.loads(cluster.run("stream", "describe", "site").stdout)


def test_close_does_not_succeed_without_its_commit(start_cluster):
    cluster = start_cluster(CONFIG)
    send_query(cluster, "first")
    for name, peer_name in [("ingress-0", "ingress-1"), ("ingress-1", "ingress-0")]:
        cluster.request(name, "/faults/peers", {"blocked_nodes": [peer_name]})
    result = cluster.run("stream", "close", "site", check=False)
    assert result.returncode == ExitCode.UNAVAILABLE and "may still take effect" in result.stderr

    for node in cluster.get_nodes("ingress"):
        cluster.request(node["name"], "/faults/peers", {"blocked_nodes": []})
    wait_until(lambda: cluster.run("stream", "close", "site", check=False).returncode == 0, "the stream is closed")
    assert "flow" in {event["event_type"] for event in cluster.read_results(1)}


def test_commands_do_not_deny_the_streams_of_unavailable_partitions(start_cluster):
    cluster = start_cluster(CONFIG)
    send_query(cluster, "first")
    cluster.kill("ingress-0", "ingress-1")

    def is_ingress_down() -> bool:
        nodes = cluster.request("controller-0", "/summary")["nodes"]
        return all(node["state"] == "down" for node in nodes if node["role"] == "ingress")

    wait_until(is_ingress_down, "both ingress nodes are down")
    commands = [("stream", "list"), ("quarantine", "list"), ("quarantine", "delete", "--stream", "site")]
    commands += [("quarantine", "export", "--stream", "site", "--sequence", 0)]
    commands += [("stream", name, "site") for name in ("describe", "close", "abort")]
    processes = [cluster.start(*command) for command in commands]
    assert [process.wait() for process in processes] == [ExitCode.UNAVAILABLE] * len(commands)

    cluster.up()
    assert describe_stream(cluster)["state"] == "open"


def test_stream_that_ingress_has_lost_ends_with_an_error_and_keeps_its_generation(start_cluster):
    cluster = start_cluster(CONFIG)
    send_query(cluster, "first")
    cluster.kill("ingress-0", "ingress-1", lose_disk=True)
    cluster.up()
    wait_until(lambda: "empty, corrupt or old" in cluster.run("status", check=False).stdout, "the loss is known")
    cluster.run("cluster", "recover", "--accept-data-loss")
    cluster.wait_until_healthy()
    send_query(cluster, "second", is_last=True)

    assert describe_stream(cluster)["generation"] > 0
    events = [event for event in cluster.read_results(2) if event["generation"] == 0]
    assert [event["event_type"] for event in events] == ["dns", "chunk", "error", "chunk"]
    assert "lost" in events[2]["error"]["message"]


def test_name_gets_a_new_generation_after_its_tombstone_has_expired(start_cluster):
    cluster = start_cluster(CONFIG, "--set", "ingress.tombstone_lifetime_s=1")
    send_query(cluster, "first", is_last=True)
    wait_until(lambda: "site" not in cluster.run("stream", "list").stdout, "the tombstone has expired")
    send_query(cluster, "second", is_last=True)
    queries = cluster.read_results(2, "--event-type", "dns")
    assert [(event["generation"], event["dns"]["rrname"]) for event in queries] == [(0, "first"), (1, "second")]
