#!/usr/bin/env bash
# Times `tenant delete` on two ingress nodes that each archive GIGABYTES, of which half are the deleted tenant's, and then
# reads the other tenant's packets. Usage: erasure_time.sh PROGRAM DIRECTORY GIGABYTES. It deletes DIRECTORY at the end.
set -euo pipefail
program=$1
directory=$2
cluster=(--cluster "$directory/cluster")
mkdir "$directory"
trap '"$program" down "${cluster[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT

cat >"$directory/cluster.toml" <<END
[cluster]
partition_count = 4
[nodes]
count = 1
[nodes.sink]
count = 2
[nodes.ingress]
count = 2
log_limit_bytes = 1073741824
packets.limit_bytes = 1000000000000
END
"$program" up --detach "${cluster[@]}" --config "$directory/cluster.toml" >/dev/null 2>&1
for tenant in deleted kept; do
  "$program" credential issue "${cluster[@]}" --kind tap --tenant $tenant >"$directory/$tenant.toml" 2>/dev/null
  "$program" generate --bytes $(($3 * 500000000)) --rate-mbit-s 450 2>/dev/null |
    "$program" send --cluster "$directory/$tenant.toml" --chunk-bytes 175000 --spool-directory "$directory/spool" \
      --spool-bytes 50MB - 2>/dev/null &
done
wait
hash_packets() { "$program" packets "${cluster[@]}" --tenant kept | sha256sum; }
hash_packets
time "$program" tenant delete "${cluster[@]}" deleted
hash_packets
