# Sourced by the scripts that time commands. They delete $scratch.
program=${EAGERPIPE_BUILD_DIRECTORY:-$(realpath "$(dirname "$0")")/../build/release}/eagerpipe
scratch=$(mktemp -d)

# Arguments: the name of a series, a TIMEFORMAT whose fields are summed, and a command. Shows stderr if it fails.
add_time() {
  local TIMEFORMAT=$2
  if ! { time "${@:3}" >"$scratch/stdout" 2>"$scratch/stderr"; } 2>>"$scratch/$1.times"; then
    cat "$scratch/stderr" >&2
    return 1
  fi
}

# Prints a series as "median (minimum-maximum) s".
summarize() {
  awk '{ print $1 + $2 }' "$scratch/$1.times" | sort -g | awk '{ s[NR] = $1 }
    END { printf "%.2f (%.2f-%.2f) s", (s[int((NR + 1) / 2)] + s[int(NR / 2) + 1]) / 2, s[1], s[NR] }'
}
