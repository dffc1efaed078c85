"""Fixtures that run real clusters. The programs come from EAGERPIPE_BUILD_DIRECTORY, by default build/release."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack
from enum import IntEnum
from pathlib import Path
from typing import Any

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("EAGERPIPE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build/release"))
PROGRAM = BUILD_DIRECTORY / "eagerpipe"
TIMEOUT_S = 120
DEFECT_REPORT = re.compile(r"^.*(?:check failed|Sanitizer|runtime error).*", re.MULTILINE)
CRASH_SIGNALS = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV)
HAS_FAILED = pytest.StashKey[bool]()
# These wait for about a minute or more, so a late start would prolong a parallel run.
LONG_TESTS = {
    "test_exporter_keeps_its_links_during_a_commit_of_40_seconds",
    "test_long_replay_beside_a_later_upload_splits_no_flow",
    "test_reader_times_out_on_a_result_that_never_arrives_whole",
    "test_upload_is_read_before_its_sender_would_discard_it",
}


class ExitCode(IntEnum):
    """As in docs/commands.md."""

    USAGE = 2
    DEGRADED = 10
    UNAVAILABLE = 11
    UNREACHABLE = 12
    BAD_INPUT = 65
    ACCESS_DENIED = 77
    BAD_CONFIGURATION = 78


def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    items.sort(key=lambda item: item.originalname not in LONG_TESTS)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, Any, None]:
    """Keeps only the files of failed tests, because those of a whole run take over 10 GB."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = report.failed or item.stash.get(HAS_FAILED, False)
    if report.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in (item.funcargs or {}):
        directory = item.funcargs["tmp_path"]
        shutil.rmtree(directory, ignore_errors=True)
        # A later test would otherwise get the same path.
        directory.mkdir(exist_ok=True)


def get_sanitizer_flags() -> str:
    """A sanitizer needs them in every program that loads the library, and adds to the resident memory."""
    cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    return " ".join(re.findall(r"-fsanitize=\S+", cache))


def run_eagerpipe(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs the program to its end. With `check`, an exit status other than 0 fails the test and shows stderr."""
    options = {"capture_output": True, "text": True, "timeout": TIMEOUT_S} | options
    result = subprocess.run([PROGRAM, *map(str, arguments)], **options)
    assert -result.returncode not in CRASH_SIGNALS, f"{arguments} crashed: {result.stderr}"
    assert not check or result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result


def wait_until(get_value: Callable[[], Any], description: str, timeout_s: float = 60) -> Any:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s waiting until {description}"
        time.sleep(0.05)
    return value


def parse_lines(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


def is_process_running(pid: int) -> bool:
    """The other threads of a zombie can still hold its sockets and the lock of its data directory."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status


def is_node_running(node: dict[str, Any]) -> bool:
    """`node` is an entry of cluster.json. A test run can use every pid within seconds, so its start time counts too."""
    start_ticks_index = 19
    try:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return int(fields[start_ticks_index]) == node["start_ticks"] and is_process_running(node["pid"])


class Cluster:
    """A directory of `eagerpipe up`. Processes are named as in cluster.json: "ingress-0", "etcd-2".

    The test fails if a node logs a failed check or a sanitizer report, if a command crashes, or if a node exits
    without `kill`, `send_signal`, `down` or `allow_exits`. A failover would otherwise hide these.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.background_processes: list[subprocess.Popen[Any]] = []
        self._credential_count = 0
        self._accounted_pids: set[int] = set()
        self._exit_counts: Counter[str] = Counter()
        self._allowed_exit_counts: Counter[str] = Counter()

    def allow_exits(self, role: str, count: int = 1) -> None:
        """Permits `count` exits in total of nodes of `role` that no signal from this object causes."""
        self._allowed_exit_counts[role] = count

    def allow_exit_of_each_node(self) -> None:
        self._allowed_exit_counts = Counter(node["role"] for node in self.get_nodes())

    def _count_exits(self) -> None:
        for node in self.get_nodes() if (self.directory / "cluster.json").exists() else []:
            is_watched = node["role"] != "etcd" and node["pid"] and node["pid"] not in self._accounted_pids
            if is_watched and not is_node_running(node):
                self._accounted_pids.add(node["pid"])
                self._exit_counts[node["role"]] += 1

    def _plan_exits(self, nodes: list[dict[str, Any]]) -> None:
        self._count_exits()
        self._accounted_pids.update(node["pid"] for node in nodes)

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a command with --cluster."""
        if arguments[0] == "up":  # It replaces the pids of the nodes that have exited.
            self._count_exits()
        return run_eagerpipe(*arguments, "--cluster", self.directory, **options)

    def start(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        """Starts a command with --cluster. It is killed at the end of the test."""
        process = subprocess.Popen([PROGRAM, *map(str, arguments), "--cluster", self.directory], **options)
        self.background_processes.append(process)
        return process

    def up(self, *arguments: object) -> None:
        """Starts every process that is not running."""
        self.run("up", "--detach", *arguments)

    def down(self) -> None:
        self._plan_exits(self.get_nodes())
        self.run("down")

    def close(self) -> None:
        for process in self.background_processes:
            process.kill()
            process.wait()
        if (self.directory / "cluster.json").exists():
            self.down()
            shutil.rmtree(self.directory / "data", ignore_errors=True)
        for path in self.directory.glob("logs/*"):
            reports = [] if path.name.startswith("etcd") else DEFECT_REPORT.findall(path.read_text(errors="replace"))
            assert not reports, f"{path}: {reports}"
        for process in self.background_processes:
            assert -process.returncode not in CRASH_SIGNALS, f"{process.args} crashed"
        unplanned_counts = self._exit_counts - self._allowed_exit_counts
        assert not unplanned_counts, f"unplanned node exits: {dict(unplanned_counts)}; see {self.directory}/logs"

    def get_nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name: str) -> dict[str, Any]:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def send_signal(self, name: str, signal_number: int) -> None:
        node = self.get_node(name)
        if signal_number not in (signal.SIGSTOP, signal.SIGCONT):
            self._plan_exits([node])
        os.kill(node["pid"], signal_number)

    def kill(self, *names: str, lose_disk: bool = False) -> None:
        nodes = [self.get_node(name) for name in names]
        self._plan_exits(nodes)
        # Peers notice a kill at once, so a node that outlived another by 0.2 s could repair their partitions.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for node in nodes:
                os.kill(node["pid"], signal_number)
        wait_until(lambda: not any(is_node_running(node) for node in nodes), f"{names} have exited")
        for node in nodes if lose_disk else []:
            shutil.rmtree(node["data_directory"])

    def get_client_config(self) -> dict[str, Any]:
        return tomllib.loads((self.directory / "client.toml").read_text())

    def issue_credential(self, kind: str, tenant: str = "acme", *options: str) -> Path:
        """Returns a new client file beside the cluster's directory."""
        self._credential_count += 1
        path = self.directory.with_name(f"{self.directory.name}-{kind}-{self._credential_count}.toml")
        path.write_text(self.run("credential", "issue", "--kind", kind, "--tenant", tenant, *options).stdout)
        return path

    def request(self, name: str, path: str, body: object = None, credential: str | None = None) -> Any:
        """Calls a node's admin API, with POST if there is a body. Raises urllib.error.HTTPError."""
        config = self.get_client_config()
        request = urllib.request.Request(
            self.get_node(name)["admin_url"] + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={
                "Authorization": f"Bearer {config['credentials']['admin'] if credential is None else credential}",
                "Content-Type": "application/json",
            },
        )
        handlers: list[Any] = [urllib.request.ProxyHandler({})]
        if "ca_file" in config:
            context = ssl.create_default_context(cafile=self.directory / config["ca_file"])
            handlers.append(urllib.request.HTTPSHandler(context=context))
        with urllib.request.build_opener(*handlers).open(request, timeout=30) as response:
            return json.load(response) if response.headers.get_content_subtype() == "json" else response.read().decode()

    def get_status(self) -> dict[str, Any]:
        """The output of `status --format json`, whatever the health is."""
        return json.loads(self.run("status", "--format", "json", check=False).stdout)

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.run("status", check=False).returncode == 0, "the cluster is healthy")

    def find_leader(self) -> str | None:
        nodes = self.get_status()["nodes"]
        return next((node["name"] for node in nodes if node["status"] and node["status"]["is_leader"]), None)

    def read_results(self, stream_count: int, *arguments: object) -> list[dict[str, Any]]:
        """Waits until `stream_count` streams have ended."""
        return parse_lines(self.run("results", "--wait-streams", stream_count, *arguments).stdout)


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture(autouse=True)
def abort_on_sanitizer_report(monkeypatch: pytest.MonkeyPatch) -> None:
    """A test may accept the sanitizers' default exit status from a command that is expected to fail.

    Test plugins raise SIGSEGV on purpose, and any other process that gets it fails its test as a crash.
    """
    for name in ("ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"):
        monkeypatch.setenv(name, "abort_on_error=1:halt_on_error=1:handle_segv=0", prepend=":")


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Returns a function that starts a cluster from the text of an `up --config` file and further arguments of `up`."""
    clusters: list[Cluster] = []

    def start(config: str = "", *arguments: object) -> Cluster:
        config_path = tmp_path / f"cluster-{len(clusters)}.toml"
        config_path.write_text(config)
        clusters.append(Cluster(config_path.with_suffix("")))
        clusters[-1].up("--config", config_path, *arguments)
        return clusters[-1]

    yield start
    with ExitStack() as stack:
        for started_cluster in clusters:
            stack.callback(started_cluster.close)


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """The default cluster: three nodes per role."""
    return start_cluster()


@pytest.fixture
def capture(tmp_path: Path) -> Path:
    """Two megabytes of generated traffic."""
    path = tmp_path / "capture.pcap"
    run_eagerpipe("generate", "--bytes", 2_000_000, path)
    return path


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    """An empty input directory for `send`."""
    (tmp_path / "captures").mkdir()
    return tmp_path / "captures"
