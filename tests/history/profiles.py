"""The clusters, loads and faults of the runs."""

from dataclasses import dataclass, field
from typing import Any

MIB = 1 << 20
SMALL_SETTINGS = {
    "node.preallocate_memory": False,
    "node.transfer_buffer_limit_bytes": 48 * MIB,
    "log.preallocate": False,
    "log.limit_bytes": 128 * MIB,
    "packets.limit_bytes": 1024 * MIB,
    "sink.retention_s": 60,
    "emulator.port_rates_mbit_s": [0, 0],
}
FAST_FAULTS = "kill|pause|isolate|drop_.*|flap|power_loss|empty_disk|old_disk"


@dataclass(frozen=True)
class Profile:
    # The cluster.
    settings: dict[str, Any] = field(default_factory=lambda: SMALL_SETTINGS)
    holder_node_count: int = 4
    shard_count: int = 2
    partition_count: int = 64
    has_tls: bool = True
    has_proxies: bool = False
    shares_hosts: bool = True
    # With ext4 on a loop device, the log uses direct I/O, and a power loss discards unsynced writes.
    file_system: str = "tmpfs"
    disk_gib: int = 3

    # The clients.
    lane_count: int = 4
    heavy_capture: str = "heavy"
    heavy_tap_count: int = 2
    heavy_rate_mbit_s: int = 15
    # One `send` has this many files, so that the smallest windows of their streams together exceed a node's buffers.
    batch_stream_count: int = 0
    light_tap_count: int = 18
    # Streams of five chunks per second, which must keep 80% of that unless one of their nodes fails.
    steady_tap_count: int = 0
    export_outage_s: float = 1
    # A full sink deletes results at once, so only a consumer gets all of them.
    has_only_consumers: bool = False

    # A regular expression for the kinds in faults.py, and the names in operations.py and rounds.py.
    faults: str = ".*"
    operations: tuple[str, ...] = ("apply_pipeline", "change_indicators", "drain_node")
    special_round: str = ""
    special_round_probability: float = 0
    slow_holder_probability: float = 0

    # The load exceeds the capacity, so busy replies are required, and stalls and expired packets are allowed.
    is_overloaded: bool = False
    max_stall_s: float = 10
    # Some pool must reach this part of its limit. The reserve for a stage's input is about 0.55 of the smallest pool.
    min_buffer_ratio: float = 0


PROFILES = {
    "defaults": Profile(
        settings={"packets.limit_bytes": 1024 * MIB},
        holder_node_count=3,
        shard_count=1,
        partition_count=4096,
        file_system="ext4",
        disk_gib=6,
        light_tap_count=6,
        faults=FAST_FAULTS,
    ),
    "proxy": Profile(has_proxies=True, faults=FAST_FAULTS + "|terminate|crash_loop"),
    "disks": Profile(
        slow_holder_probability=0.3, faults="kill|.*_disk|corrupt_running|remove|crash_loop|change_shards"
    ),
    "power_loss": Profile(
        settings=SMALL_SETTINGS | {"log.start_verification_bytes": MIB},
        file_system="ext4",
        faults="power_loss",
        special_round="total_power_loss",
        special_round_probability=0.5,
    ),
    "full_buffers": Profile(
        settings=SMALL_SETTINGS | {"node.transfer_buffer_limit_bytes": 8 * MIB, "packets.limit_bytes": 512 * MIB},
        holder_node_count=3,
        shard_count=1,
        shares_hosts=False,
        heavy_capture="large_chunks",
        heavy_tap_count=4,
        heavy_rate_mbit_s=100,
        batch_stream_count=600,
        faults=FAST_FAULTS,
        special_round="slow_stage",
        special_round_probability=0.7,
        is_overloaded=True,
        min_buffer_ratio=0.4,
    ),
    "full_logs": Profile(
        settings=SMALL_SETTINGS | {"log.limit_bytes": 16 * MIB, "packets.limit_bytes": 16 * MIB},
        holder_node_count=3,
        heavy_capture="one_packet_flows",
        heavy_tap_count=4,
        heavy_rate_mbit_s=1,
        export_outage_s=25,
        has_only_consumers=True,
        faults=FAST_FAULTS,
        operations=(),
        is_overloaded=True,
    ),
    "recover": Profile(
        holder_node_count=5, faults=FAST_FAULTS, operations=(), special_round="recover", special_round_probability=0.7
    ),
    "control": Profile(
        has_tls=False,
        shares_hosts=False,
        faults=FAST_FAULTS,
        operations=("end_streams", "delete_tenant", "rotate_secret", "change_indicators"),
        special_round="leaderless",
        special_round_probability=0.3,
    ),
    "throughput": Profile(
        holder_node_count=6, light_tap_count=3, steady_tap_count=30, faults="kill|pause|isolate", operations=()
    ),
    "rolling_restart": Profile(special_round="rolling_restart", special_round_probability=1, max_stall_s=1),
}
