"""The commands about streams report only what is committed, and no loss of ingress is hidden or reuses a line key."""

import json
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import eagerpipe
import pytest
from conftest import Cluster, ExitCode, run_eagerpipe, wait_until
from numbered_packets import PCAP_HEADER, build_capture
from test_continued_flow_upgrade import build_exchange

CONFIG = "cluster.partition_count = 4\n[nodes]\ncount = 1\nport_rates_mbit_s = [0]\ningress.count = 2\nsink.count = 2\n"


def send_query(cluster: Cluster, query_name: str, is_last: bool = False) -> None:
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
        tap.send_chunk(build_capture([query_name]), is_last)
    wait_until(lambda: query_name in cluster.run("results").stdout, "the query has its result")


def describe_stream(cluster: Cluster) -> dict:
    return json.loads(cluster.run("stream", "describe", "site").stdout)


class JsonHandler(BaseHTTPRequestHandler):
    def send_json(self, body: object) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@contextmanager
def serve_as_controller(cluster: Cluster, handler: type[JsonHandler], client_path: Path) -> Iterator[str]:
    """Yields the server's URL, which is the only controller of the client file that it writes."""
    with HTTPServer(("127.0.0.1", 0), handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        client_text = (cluster.directory / "client.toml").read_text()
        client_path.write_text(re.sub(r"controller_urls = \[[^]]*\]", f'controller_urls = ["{url}"]', client_text))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield url
        server.shutdown()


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


@pytest.mark.parametrize("command", ["abort", "close"])
def test_request_whose_answer_is_lost_spares_the_next_generation(start_cluster, tmp_path, command):
    cluster = start_cluster(CONFIG)
    send_query(cluster, "first")
    lost_answers = []

    class IngressProxy(JsonHandler):
        """Stands for all ingress nodes. The tap opens its next generation instead of the first change's answer."""

        def do_GET(self) -> None:
            summary = cluster.request("controller-0", self.path)
            self.send_json(summary | {"nodes": [{"role": "ingress", "state": "up", "admin_url": url}]})

        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            answers = [cluster.request(node["name"], self.path, body)[0] for node in cluster.get_nodes("ingress")]
            if lost_answers or self.path != f"/shards/{command}_stream":
                self.send_json(answers)
                return
            lost_answers.append(answers)
            wait_until(lambda: describe_stream(cluster)["state"] == "finished", "generation 0 has finished")
            with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
                tap.open_next_generation()
                tap.send_chunk(build_capture(["second"]))

    with serve_as_controller(cluster, IngressProxy, tmp_path / "client.toml") as url:
        run_eagerpipe("stream", command, "--cluster", tmp_path / "client.toml", "site")

    assert lost_answers
    assert describe_stream(cluster).items() >= {"generation": 1, "state": "open"}.items()

    # A new process does not load the tombstones of earlier generations.
    cluster.down()
    cluster.up()
    cluster.run("stream", "abort", "--generation", 0, "site")
    assert cluster.run("stream", "abort", "--generation", 2, "site", check=False).returncode == ExitCode.BAD_INPUT


@pytest.mark.parametrize("command", ["abort", "close"])
def test_events_that_wait_in_an_open_flow_are_delivered_or_reported_as_discarded(start_cluster, command):
    cluster = start_cluster(CONFIG)
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
        # Without the connection's start, the events wait until their statuses are certain.
        tap.send_chunk(PCAP_HEADER + b"".join(record for index in range(3) for record in build_exchange(index)))
    wait_until(lambda: cluster.run("results").stdout, "the chunk has its result")
    cluster.run("stream", command, "site")
    events = cluster.read_results(1)
    is_reported = any("open flows are discarded" in event["error"]["message"] for event in events if "error" in event)
    assert (sum("http" in event for event in events), is_reported) == ((0, True) if command == "abort" else (3, False))


def test_health_check_accepts_a_leader_without_the_field_problems(start_cluster, tmp_path):
    """`up` runs that check against a cluster of 0.1.0."""
    cluster = start_cluster(CONFIG)
    cluster.wait_until_healthy()
    leader = cluster.find_leader()

    class LeaderProxy(JsonHandler):
        def do_GET(self) -> None:
            body = json.dumps(cluster.request(leader, self.path))
            self.send_json(json.loads(body.replace(f'"{cluster.get_node(leader)["admin_url"]}"', f'"{url}"')))

        def do_POST(self) -> None:
            body = cluster.request(leader, self.path, json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            removed_fields.append(body.pop("problems"))
            self.send_json(body)

    removed_fields = []
    with serve_as_controller(cluster, LeaderProxy, tmp_path / "client.toml") as url:
        run_eagerpipe("status", "--cluster", tmp_path / "client.toml")
    assert removed_fields == [[]]


def test_status_names_the_generation_of_a_stalled_stream(start_cluster):
    cluster = start_cluster(CONFIG)
    send_query(cluster, "first", is_last=True)
    cluster.kill("decode-0")
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "site") as tap:
        tap.open_next_generation()
        tap.send_chunk(build_capture(["second"]))
    problem = 'generation 1 of stream "site" of tenant default has stalled'
    wait_until(lambda: problem in cluster.run("status", check=False).stdout, "status names the generation", 20)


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
