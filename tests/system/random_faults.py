"""Seeded faults of real processes: at most one node per role at a time, all controllers, or a crash of all."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from conftest import Cluster, wait_until

ROLES = ("etcd", "controller", "ingress", "reassembly", "decode", "feature_extraction", "classification", "sink")
DISK_STATES = ("kept", "old", "corrupt", "empty")


class RandomFaults:
    """Each method returns once the cluster is fully replicated again, which resets the failure budget."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)

    def fail_one_node_per_role(self, role_count: int) -> None:
        """Nodes with index 2 are only paused, so that their memory can be followed for the whole run."""
        leader = self._cluster.find_leader()
        faults = {}
        for role in self._generator.sample(ROLES, role_count):
            name = f"{role}-{self._generator.randrange(3)}"
            name = leader if role == "controller" and self._generator.random() < 0.75 and leader else name
            fault = self._generator.choice(("paused", *DISK_STATES))
            faults[name] = "paused" if name.endswith("-2") else fault
        paused_names = [name for name, fault in faults.items() if fault == "paused"]
        disk_states = {name: fault for name, fault in faults.items() if fault != "paused"}
        self._copy_disks(disk_states)
        # Around the 1.5 s after which a silent node is replaced, or beyond P3's limit, so that a stream that only
        # waits for the fault's end is noticed.
        duration_s = self._generator.uniform(0, 5) if self._generator.random() < 0.7 else 12
        print(f"{time.strftime('%T')} for {duration_s:.1f} s, with leader {leader}: {faults}", flush=True)
        for name in paused_names:
            self._cluster.send_signal(name, signal.SIGSTOP)
        self._cluster.kill(*disk_states)
        self._damage_disks(disk_states)
        time.sleep(duration_s)
        for name in paused_names:
            self._cluster.send_signal(name, signal.SIGCONT)
        self._cluster.up()
        self._wait_for_full_replication()

    def kill_all_processes(self) -> tuple[float, float]:
        """One node per role may also lose its disk. Returns the times of the kill and of the completed restart."""
        disk_states = {f"{role}-{self._generator.randrange(3)}": self._generator.choice(DISK_STATES) for role in ROLES}
        self._copy_disks(disk_states)
        print(f"{time.strftime('%T')} all processes: {disk_states}", flush=True)
        start_time = time.monotonic()
        self._cluster.kill(*(node["name"] for node in self._cluster.get_nodes()))
        self._damage_disks(disk_states)
        self._cluster.up()
        end_time = time.monotonic()
        self._wait_for_full_replication()
        return start_time, end_time

    def stop_controllers_during_moves(self, wait_without_controllers: Callable[[], object]) -> None:
        """Drains a node of every role on the data path, so that maps are being published when the controllers stop."""
        drained_names = [f"{role}-{self._generator.randrange(3)}" for role in ROLES[2:]]
        killed_names = self._generator.choice(([], ["controller-0", "controller-1"]))
        paused_names = [f"controller-{index}" for index in range(len(killed_names), 3)]
        for name in drained_names:
            self._set_draining(name, True)
        time.sleep(self._generator.uniform(0, 1))
        print(f"{time.strftime('%T')} no controller, {killed_names} killed, while {drained_names} drain", flush=True)
        for name in paused_names:
            self._cluster.send_signal(name, signal.SIGSTOP)
        self._cluster.kill(*killed_names)
        wait_without_controllers()
        for name in paused_names:
            self._cluster.send_signal(name, signal.SIGCONT)
        self._cluster.up()
        for name in drained_names:
            self._set_draining(name, False)
        self._wait_for_full_replication()

    def _set_draining(self, name: str, is_draining: bool) -> None:
        """Unlike `node drain`, it does not wait for the moves."""

        def send_request(controller_name: str) -> bool:
            try:
                self._cluster.request(
                    controller_name, "/controller/drain_node", {"name": name, "cancel": not is_draining}
                )
            except OSError:  # It does not lead.
                return False
            return True

        controller_names = [node["name"] for node in self._cluster.get_nodes("controller")]
        wait_until(lambda: any(map(send_request, controller_names)), f"a leader sets {name} to {is_draining=}")

    def _wait_for_full_replication(self) -> None:
        # Lets the controller act on what it saw during the fault.
        time.sleep(self._generator.uniform(0.5, 1.5))
        self._cluster.wait_until_healthy()

    def _get_copy_directory(self, name: str) -> Path:
        return self._cluster.directory / "data" / f"{name}.copy"

    def _copy_disks(self, disk_states: dict[str, str]) -> None:
        """An old disk is from the node's previous such fault, or from a second ago."""
        for name in (name for name, state in disk_states.items() if state == "old"):
            if self._generator.random() < 0.5 or not self._get_copy_directory(name).exists():
                shutil.rmtree(self._get_copy_directory(name), ignore_errors=True)
                self._cluster.send_signal(name, signal.SIGSTOP)
                shutil.copytree(self._cluster.get_node(name)["data_directory"], self._get_copy_directory(name))
                self._cluster.send_signal(name, signal.SIGCONT)
        if "old" in disk_states.values():
            self._wait_for_full_replication()

    def _damage_disks(self, disk_states: dict[str, str]) -> None:
        for name, state in disk_states.items():
            directory = Path(self._cluster.get_node(name)["data_directory"])
            if state in ("old", "empty"):
                shutil.rmtree(directory)
            if state == "old":
                shutil.copytree(self._get_copy_directory(name), directory)
            if state == "corrupt":
                corrupt_files(directory, random.Random(self._generator.getrandbits(64)))


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Overwrites 1 to 4,096 bytes in each of about half of the files, or truncates them."""
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.stat().st_size > 0 and generator.random() < 0.5:
            with path.open("r+b") as file:
                # Small offsets are likelier, because the end of a preallocated file is unused.
                file.seek(int(path.stat().st_size * generator.random() ** 3))
                if generator.random() < 0.2:
                    file.truncate()
                else:
                    file.write(generator.randbytes(generator.choice((1, 512, 4096))))
