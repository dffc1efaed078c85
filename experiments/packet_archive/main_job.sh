#!/usr/bin/env bash
# Runs the main job at 14 Gb/s without an archive, with one that fills, with one that wraps, or with that and a bulk query
# that never pauses. Usage: main_job.sh BUILD_DIRECTORY off|filling|full|query. LOAD_SCALE changes the load.
set -euo pipefail
cd "$(dirname "$0")/../.."
build=$1
mode=$2
directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$directory"' EXIT

# The logs and archives fit into memory.
sed 's/6442450944/2147483648/; s/4294967296/1073741824/' bench/scenarios/kinsale.json >"$directory/scenario.json"
declare -A limits=([off]=0 [filling]=100000000000 [full]=1000000000 [query]=1000000000)
"$build/eagerpipe-bench" run "$directory/scenario.json" --topology bench/topologies/kinsale.json --duration 14 \
  --load-scale "${LOAD_SCALE:-1.4}" --tmpfs "$directory" --set "packets.limit_bytes=${limits[$mode]}" >"$directory/report" 2>&1 &
bench=$!
for ((index = 0; ; index = (index + 1) % 40)); do
  kill -0 $bench 2>/dev/null || break
  if [[ $mode != query ]] || ! "$build/eagerpipe" packets --cluster "$directory"/eagerpipe-bench-*/cluster \
    --stream "elephant-$index" --timeout-s 2 2>/dev/null | wc -c >>"$directory/sizes"; then
    sleep 0.02
  fi
done
echo "== $mode"
grep -E '^(p99_l|busy_f|delivered|core_s|cores|steal)' "$directory/report"
[[ $mode != query ]] || awk '{ sum += $1 } END { print "queried GB:", sum / 1e9 }' "$directory/sizes"
