"""After `fork`, either process can use a library's client, whatever the other does with its copy."""

import pickle
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import eagerpipe
import pytest
from conftest import BUILD_DIRECTORY, TIMEOUT_S, Cluster, wait_until
from eagerpipe import fork_locks
from eagerpipe.cluster import run_in_thread
from numbered_packets import PCAP_HEADER, build_capture, build_record, check_delivery, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_library import start_client
from test_tap_recovery import write_input

# As in tests/client_api/fork_commands.h. Each process that continues is forked again.
FORK_COMMANDS = ["fork-destroy-in-child", "fork", "fork-destroy-in-parent"]
# The libraries' threads run after a pause of 0.2 s.
PAUSE_S = 0.5

PYTHON_TAP = """
import os, signal, sys, threading, time
import eagerpipe

tap = eagerpipe.Tap(eagerpipe.Cluster(sys.argv[1]), "name")
tap.send_chunk(bytes.fromhex(sys.argv[2]))
# The keepalive thread holds this lock while it waits for the network.
is_locked, has_forked = threading.Event(), threading.Event()
def hold_lock():
    with tap._lock:
        is_locked.set()
        has_forked.wait()
threading.Thread(target=hold_lock).start()
is_locked.wait()
if os.fork():
    has_forked.set()
    sys.exit(os.wait()[1] != 0)
signal.alarm(60)
tap.send_chunk(bytes.fromhex(sys.argv[3]))
sys.stdin.read()
tap.send_chunk(b"", is_last=True)
"""

PYTHON_HANDSHAKE = """
import os, ssl, sys, threading, time
import eagerpipe

# This lock stands for OpenSSL's own.
library_lock, is_locked = threading.Lock(), threading.Event()
do_handshake = ssl.SSLSocket.do_handshake
def do_slow_handshake(*arguments):
    if not is_locked.is_set():
        with library_lock:
            is_locked.set()
            time.sleep(0.5)
    do_handshake(*arguments)
ssl.SSLSocket.do_handshake = do_slow_handshake
threading.Thread(target=eagerpipe.Cluster(sys.argv[1]).fetch_map, args=("tap",), daemon=True).start()
is_locked.wait()
if os.fork() == 0:
    os._exit(library_lock.locked())
os._exit(os.wait()[1] != 0)
"""

PYTHON_THREAD_EXIT = """
import os, threading, time
from eagerpipe.cluster import run_in_thread

# As OpenSSL's, this thread-local state takes a lock at its thread's exit.
library_lock, is_locked, thread_data = threading.Lock(), threading.Event(), threading.local()
class ThreadState:
    def __del__(self):
        with library_lock:
            is_locked.set()
            time.sleep(0.2)
run_in_thread(lambda: setattr(thread_data, "state", ThreadState()))
is_locked.wait()
if os.fork() == 0:
    os._exit(library_lock.locked())
os._exit(os.wait()[1] != 0)
"""


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(SMALL_CLUSTER)


def test_tap_works_in_either_process(cluster: Cluster, tmp_path: Path) -> None:
    client = start_client(cluster, "chunks", tmp_path, [PCAP_HEADER])
    assert client.stdout.readline() == b"accepted\n"
    for command in FORK_COMMANDS:
        (tmp_path / command).write_bytes(build_record(command))
        for line in (command.encode(), bytes(tmp_path / command)):
            write_input(client, line + b"\n")
            assert client.stdout.readline() == b"accepted\n"
            time.sleep(PAUSE_S)
    client.communicate(timeout=TIMEOUT_S)
    assert client.returncode == 0
    check_delivery(cluster, FORK_COMMANDS)


def test_forked_tap_continues_after_its_parent_has_reconnected(cluster: Cluster, tmp_path: Path) -> None:
    client = start_client(cluster, "chunks", tmp_path, [PCAP_HEADER])
    write_input(client, b"fork\n")
    assert [client.stdout.readline() for _ in range(2)] == [b"accepted\n"] * 2
    cluster.down()
    cluster.up()
    cluster.wait_until_healthy()
    wait_until(lambda: '"problem": ""' in cluster.run("stream", "describe", "name").stdout, "a tap has reconnected")
    (tmp_path / "after").write_bytes(build_record("after"))
    assert client.communicate(bytes(tmp_path / "after") + b"\n", TIMEOUT_S)[0] == b"accepted\n"
    check_delivery(cluster, ["after"])


@pytest.mark.parametrize("name", ["", "archive"])
def test_consumer_works_in_either_process(cluster: Cluster, name: str) -> None:
    cluster.run("consumer", "create", "archive")
    command = [BUILD_DIRECTORY / "tests/polling_client", cluster.directory, name]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    cluster.background_processes.append(client)
    with eagerpipe.Tap(eagerpipe.Cluster(cluster.directory), "name") as tap:
        for fork_command in FORK_COMMANDS:
            write_input(client, b"\n%s\n" % fork_command.encode())
            assert [client.stdout.readline() for _ in range(2)] == [b"0\n"] * 2
            tap.send_chunk(build_capture([fork_command]))
            time.sleep(PAUSE_S)
            write_input(client, b"wait\n")
            assert client.stdout.readline() == b"1\n"
    assert (client.communicate(b"\n", TIMEOUT_S)[0], client.returncode) == (b"0\n", 0)


def test_python_tap_continues_in_a_forked_process(cluster: Cluster, tmp_path: Path) -> None:
    chunks = [build_capture(["before"]).hex(), build_record("after").hex()]
    command = [sys.executable, "-c", PYTHON_TAP, cluster.directory, *chunks]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, cwd=Path(eagerpipe.__file__).parents[1])
    cluster.background_processes.append(client)
    wait_for_query(cluster, "after")
    # Without a keepalive thread, the child would lose the name after 3 s.
    (tmp_path / "name").write_bytes(build_capture(["other"]))
    assert "another tap" in cluster.run("send", "--timeout-s", 5, tmp_path / "name", check=False).stderr
    client.communicate(timeout=TIMEOUT_S)
    assert client.returncode == 0
    check_delivery(cluster, ["before", "after"])


def test_python_fork_waits_for_a_thread_inside_openssl(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(SMALL_CLUSTER.replace("[cluster]\n", "[cluster]\ntls = true\n"))
    command = [sys.executable, "-c", PYTHON_HANDSHAKE, cluster.directory]
    subprocess.run(command, cwd=Path(eagerpipe.__file__).parents[1], check=True, timeout=TIMEOUT_S)


def test_python_fork_waits_for_an_exiting_thread() -> None:
    command = [sys.executable, "-c", PYTHON_THREAD_EXIT]
    subprocess.run(command, cwd=Path(eagerpipe.__file__).parents[1], check=True, timeout=TIMEOUT_S)


def test_python_cluster_can_be_passed_to_another_process(cluster: Cluster) -> None:
    """`multiprocessing` pickles the arguments of its workers."""
    with eagerpipe.Tap(pickle.loads(pickle.dumps(eagerpipe.Cluster(cluster.directory))), "site") as tap:
        tap.send_chunk(build_capture(["query"]), True)
    check_delivery(cluster, ["query"])


def test_exiting_python_thread_delays_no_new_link(monkeypatch: pytest.MonkeyPatch) -> None:
    """Among hundreds of busy threads, each system call of an exiting one takes long."""
    is_checking, may_continue = threading.Event(), threading.Event()
    run_in_thread(lambda: None).result()
    wait_until(lambda: fork_locks._exiting_thread_ids, "a thread has begun to exit")
    with monkeypatch.context() as patch:
        patch.setattr("os.path.exists", lambda _path: is_checking.set() or may_continue.wait(2 * TIMEOUT_S))
        run_in_thread(lambda: None)
        try:
            assert is_checking.wait(TIMEOUT_S)
            assert run_in_thread(fork_locks.create_fork_lock).result(TIMEOUT_S)
        finally:
            may_continue.set()
