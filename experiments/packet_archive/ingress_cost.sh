#!/usr/bin/env bash
# Prints the CPU time per GB of three ingress nodes on tmpfs, alternately without an archive and with one that wraps.
# Usage: ingress_cost.sh PROGRAM ROUND_COUNT. docs/performance.md has the results.
set -euo pipefail
program=$1
directory=$(mktemp -d -p /dev/shm)
cluster=(--cluster "$directory/cluster")
trap '"$program" down "${cluster[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT

count_ticks() {
  for pid in $(pgrep -f "$directory/cluster/config/ingress-"); do
    cat "/proc/$pid/stat"
  done | awk '{ sum += $14 + $15 } END { print sum }'
}

"$program" generate --bytes 2000000000 --rate-mbit-s 450 "$directory/capture.pcap" 2>/dev/null
for ((round = 0; round < $2; ++round)); do
  for limit_bytes in 0 200000000; do
    cat >"$directory/cluster.toml" <<END
[cluster]
partition_count = 4
[nodes]
count = 1
[nodes.sink]
count = 2
[nodes.ingress]
count = 3
log_limit_bytes = 1073741824
packets.limit_bytes = $limit_bytes
END
    "$program" up --detach "${cluster[@]}" --config "$directory/cluster.toml" >/dev/null 2>&1
    # The first stream allocates the files. The main job's chunks have this size on average.
    "$program" send "${cluster[@]}" --stream warm-up "$directory/capture.pcap" >/dev/null 2>&1
    start_ticks=$(count_ticks)
    "$program" send "${cluster[@]}" --chunk-bytes 175000 "$directory/capture.pcap" >/dev/null 2>&1
    "$program" results "${cluster[@]}" --wait-streams 2 >/dev/null
    echo "packets.limit_bytes = $limit_bytes: $((($(count_ticks) - start_ticks) * 5)) core-ms/GB"
    "$program" down "${cluster[@]}" >/dev/null 2>&1
    rm -rf "$directory/cluster"
  done
done
