"""`status` and `up` judge the current map, and only the nodes that it still has."""

import http.server
import json
import random
import threading
import tomllib

from conftest import ExitCode, is_node_running, run_eagerpipe, wait_until
from node_processes import get_map_entry, list_data_node_names, list_names, start_node

CONFIG = (
    "cluster.partition_count = 64\nnodes = { count = 1, ingress.count = 2, sink.count = 3, controller.count = 3 }\n"
)


def test_status_judges_the_newest_map_of_any_node(start_cluster, tmp_path):
    cluster = start_cluster(CONFIG)
    cluster.wait_until_healthy()
    old_summary = json.dumps(cluster.request("controller-0", "/summary")).encode()
    cluster.run("node", "drain", "sink-0")

    class OutdatedController(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(old_summary)

    with http.server.HTTPServer(("127.0.0.1", 0), OutdatedController) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = cluster.get_client_config()
        (tmp_path / "client.toml").write_text(f"""
            seeds = {json.dumps(config["seeds"])}
            controller_urls = ["http://127.0.0.1:{server.server_port}"]
            credentials.admin = "{config["credentials"]["admin"]}"
        """)
        result = run_eagerpipe("status", "--cluster", tmp_path / "client.toml", check=False)
        server.shutdown()
    assert result.returncode == ExitCode.DEGRADED, result.stderr
    assert "role sink would not continue through a failure" in result.stdout


def test_status_ignores_the_address_of_a_removed_controller(start_cluster):
    cluster = start_cluster(CONFIG)
    cluster.kill("controller-2")
    wait_until(lambda: get_map_entry(cluster, "controller-2")["state"] == "down", "controller-2 is down")
    cluster.run("node", "remove", "controller-2")
    address = cluster.get_node("controller-2")["admin_url"].removeprefix("http://")
    path = cluster.directory / "config/controller-2.toml"
    path.write_text(path.read_text().replace(address, address.split(":")[0] + ":31000"))
    cluster.up()
    cluster.wait_until_healthy()


def test_status_is_healthy_between_the_restarts_of_a_controller_move(start_cluster, capture):
    cluster = start_cluster(CONFIG)
    cluster.run("send", capture)
    events = cluster.read_results(1)
    config_path, cluster_path = cluster.directory / "config/controller-2.toml", cluster.directory / "cluster.toml"
    (old_address,) = tomllib.loads(config_path.read_text())["network"]["bind"]
    new_address = old_address.split(":")[0] + ":31000"
    cluster_path.write_text(cluster_path.read_text().replace(f'"{old_address}"', f'"{old_address}", "{new_address}"'))
    config_path.write_text(config_path.read_text().replace(old_address, new_address))
    for name in [*list_data_node_names(cluster), *list_names(cluster, "controller")]:
        cluster.kill(name)
        cluster.up()
        cluster.wait_until_healthy()

    cluster.kill("controller-0", "controller-1")
    wait_until(lambda: cluster.find_leader() == "controller-2", "the moved controller leads")
    cluster.run("consumer", "create", "reader")
    assert cluster.read_results(1) == events


def test_up_does_not_wait_for_a_removed_node_that_still_runs(start_cluster):
    cluster = start_cluster(CONFIG)
    cluster.run("node", "drain", "sink-2")
    cluster.run("node", "remove", "sink-2")
    cluster.kill("decode-0")
    cluster.run("up", "--detach", timeout=60)
    assert get_map_entry(cluster, "decode-0")["state"] == "up"
    cluster.kill("sink-2")
    cluster.up()
    assert cluster.request("sink-2", "/status")["is_ready"]


def test_down_signals_no_process_of_a_later_boot(start_cluster):
    cluster = start_cluster(CONFIG)
    path = cluster.directory / "cluster.json"
    text = path.read_text()
    path.write_text(json.dumps(json.loads(text) | {"boot_id": "earlier"}))
    cluster.run("down")
    path.write_text(text)
    assert all(is_node_running(node) for node in cluster.get_nodes())


def test_status_misses_a_controller_that_has_never_joined(start_cluster):
    cluster = start_cluster(CONFIG)
    cluster.wait_until_healthy()
    path = cluster.directory / "client.toml"
    url = cluster.get_node("controller-0")["admin_url"].rpartition(":")[0] + ":31000"
    path.write_text(path.read_text().replace("controller_urls = [", f'controller_urls = ["{url}",'))
    assert cluster.get_status()["problems"] == ["only 3 of the 4 controllers in controller_urls have ever joined"]


def test_drain_does_not_report_the_state_of_another_node(start_cluster):
    cluster = start_cluster(CONFIG.replace("sink.count = 3", "sink.count = 4"))
    cluster.run("node", "drain", "sink-3")
    cluster.kill("sink-0")
    url = cluster.get_node("sink-3")["admin_url"]
    start_node(cluster, "sink-0", f'admin.advertise="{url.removeprefix("http://")}"')
    wait_until(lambda: get_map_entry(cluster, "sink-0")["admin_url"] == url, "sink-0 has joined")
    assert "node sink-3 answers" in cluster.run("node", "drain", "sink-0", check=False).stderr


def test_init_refuses_a_map_that_etcd_could_not_store(tmp_path):
    (tmp_path / "rules").write_text("# " + random.Random(1).randbytes(9 << 20).hex() + "\n")
    (tmp_path / "init.toml").write_text("""
        cluster = { controllers = ["127.0.0.1:7400"], controller_admin_addresses = ["127.0.0.1:7300"] }
        pipeline.stages = [
            { type = "reassembly" },
            { type = "decode" },
            { type = "feature_extraction" },
            { type = "classification", settings.rules_file = "rules" },
        ]
    """)
    arguments = ("--cluster", tmp_path / "cluster", "--config", tmp_path / "init.toml")
    result = run_eagerpipe("cluster", "init", *arguments, check=False)
    assert result.returncode == ExitCode.BAD_CONFIGURATION and "the compressed map has" in result.stderr, result.stderr
