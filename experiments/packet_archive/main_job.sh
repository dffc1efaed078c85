#!/usr/bin/env bash
# Runs the main job at 14 Gb/s, and prints its latency and CPU time. LOAD_SCALE changes the load.
# Usage: main_job.sh BUILD_DIRECTORY MODE, where MODE is
#   off, filling, full: without an archive, with one that fills, or with one that wraps;
#   query, filter: the last, with a bulk query that never pauses, which takes all packets or lets the nodes select few;
#   quota: without an archive, and with a further tenant that offers ten times its quota;
#   rotation: without an archive, and with `secret rotate` after the warm-up.
set -euo pipefail
cd "$(dirname "$0")/../.."
build=$1
mode=$2
scale=${LOAD_SCALE:-1.4}
duration_s=14
directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$directory"' EXIT

# The logs and archives fit into memory.
python3 - "$mode" >"$directory/scenario.json" <<'END'
import json, sys
scenario = json.load(open("bench/scenarios/kinsale.json"))
scenario["nodes"]["ingress"]["log_limit_bytes"] = 2 << 30
scenario["nodes"]["sink"]["log_limit_bytes"] = 1 << 30
if sys.argv[1] == "quota":
    limited = {"name": "limited", "tenant": "limited", "count": 50, "total_mbit_s": 1000}
    scenario["stream_classes"].append(scenario["stream_classes"][0] | limited)
json.dump(scenario, sys.stdout)
END
declare -A limits=([off]=0 [quota]=0 [rotation]=0 [filling]=100000000000 [full]=1000000000 [query]=1000000000 [filter]=1000000000)
"$build/eagerpipe-bench" run "$directory/scenario.json" --topology bench/topologies/kinsale.json --duration $duration_s \
  --load-scale "$scale" --tmpfs "$directory" --set "packets.limit_bytes=${limits[$mode]}" \
  --report "$directory/report.json" >"$directory/log" 2>&1 &
bench=$!

run_command() { "$build/eagerpipe" "$@" --cluster "$directory"/eagerpipe-bench-*/cluster 2>/dev/null; }
is_running() { kill -0 $bench 2>/dev/null; }

if [[ $mode == quota ]]; then
  while is_running && ! run_command tenant set limited --rate-mbit-s "$(awk "BEGIN { print $scale * 100 }")"; do sleep 0.05; done
  while is_running && ! run_command tenant list | grep -Eq '^limited +active +[1-9]'; do sleep 0.2; done
  # The backlog can then drain.
  sleep $((duration_s + 1))
  run_command tenant set limited --rate-mbit-s 0
fi
if [[ $mode == rotation ]]; then
  while is_running && ! run_command tenant list | grep -Eq ' active +[1-9]'; do sleep 0.2; done
  sleep 7
  run_command secret rotate && echo -n "rotated; "
fi
selection=()
[[ $mode != filter ]] || selection=(--filter 'udp port 53')
touch "$directory/sizes"
index=0
while [[ $mode == query || $mode == filter ]] && is_running; do
  run_command packets --stream "elephant-$((index++ % 40))" --timeout-s 2 "${selection[@]}" | wc -c >>"$directory/sizes" || sleep 0.02
done
wait $bench || true
python3 - "$mode" "$directory" <<'END' || tail "$directory/log"
import json, sys
mode, directory = sys.argv[1:]
report = json.load(open(f"{directory}/report.json"))
metrics = report["metrics"]
sizes = [int(line) for line in open(f"{directory}/sizes")]
print(f"{mode}: {metrics['core_seconds_per_gb']:.2f} core-s/GB; stall {metrics['max_stall_s']:.2f} s", end="")
print(f"; {len(sizes)} queries of {sum(sizes) / 1e9:.1f} GB", end="")
for name in ["small", "elephant"] + ["limited"] * (mode == "quota"):
    group = metrics["groups"][name]
    print(f"; {name} p99 {group['p99_latency_ms'] or float('inf'):.0f} ms, {group['delivered_mbit_s']:.0f} Mb/s, "
          f"busy {group['busy_fraction']:.4f}", end="")
print()
END
