"""A real Prometheus scrapes a cluster and evaluates the example alert rules."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

from conftest import SOURCE_DIRECTORY, wait_until
from stream_results import SMALL_CLUSTER

PROGRAM_DIRECTORY = SOURCE_DIRECTORY / "build/prometheus/usr/bin"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def write_config(directory, addresses):
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(SOURCE_DIRECTORY / "examples/prometheus_alerts.yml")],
        "scrape_configs": [{"job_name": "eagerpipe", "static_configs": [{"targets": addresses}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    return directory / "prometheus.yml"


def test_prometheus_scrapes_every_node_and_alerts_on_a_dead_one(start_cluster, capture, tmp_path):
    subprocess.run([SOURCE_DIRECTORY / "scripts/unpack-package", "prometheus"], check=True)
    cluster = start_cluster(SMALL_CLUSTER)
    cluster.run("consumer", "create", "reader")
    cluster.run("send", capture)
    nodes = [node for node in cluster.get_nodes() if node["role"] != "etcd"]
    for node in nodes:
        metrics = cluster.request(node["name"], "/metrics")
        command = [PROGRAM_DIRECTORY / "promtool", "check", "metrics"]
        check = subprocess.run(command, input=metrics, capture_output=True, text=True)
        assert check.returncode == 0, check.stderr

    log_path = tmp_path / "prometheus.log"
    config = write_config(tmp_path, [node["admin_url"].removeprefix("http://") for node in nodes])

    def request(path):
        try:
            with OPENER.open(f"http://{address}/api/v1/{path}", timeout=10) as response:
                return json.load(response)["data"]
        except OSError:  # It is starting.
            return {"result": []}

    def query(expression):
        return request("query?" + urllib.parse.urlencode({"query": expression}))["result"]

    options = [f"--config.file={config}", f"--storage.tsdb.path={tmp_path}/tsdb", "--web.listen-address=127.0.0.1:0"]
    command = [PROGRAM_DIRECTORY / "prometheus", *options]
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as prometheus:
        try:
            pattern = r'"Listening on" address=(\S+)\n'
            address = wait_until(lambda: re.search(pattern, log_path.read_text()), "prometheus listens")[1]
            wait_until(lambda: len(query("up == 1")) == len(nodes), "every node is scraped")
            rules = request("rules")["groups"][0]["rules"]
            for rule in rules:
                # Without its threshold, a rule whose metrics and labels match has a value.
                value = rule["query"].rsplit(" ", 2)[0]
                wait_until(lambda value=value: query(value), f"{value} has a value")
            assert query('ALERTS{alertname=~"Eagerpipe(NodeDown|ScrapeFailing)"}') == []
            cluster.kill("sink-0")
            wait_until(lambda: query('ALERTS{alertname="EagerpipeNodeDown",role="sink"}'), "the alert is pending")
        finally:
            prometheus.kill()
