#!/bin/bash
# Runs bench/local_peak.sh and pauses nodes one second into the measured interval.
#
# Usage: DATA_DIR=DIR [VARIABLE=VALUE]... bench/paused_nodes.sh PATTERN SECONDS [bench options]
#   PATTERN  Selects nodes by name prefix: "cold-0" is one node, "cold" the whole tier.
#   SECONDS  Length of the pause.
set -euo pipefail

pattern=$1
pause_seconds=$2
processes_path=${DATA_DIR:?}/processes.json
shift 2

signal_nodes() {
  python3 -c '
import json, sys
print(*(node["pid"] for node in json.load(sys.stdin) if node["name"].startswith(sys.argv[1])))
' "$pattern" <"$processes_path" | xargs kill "$1"
}

pause_after_warmup() {
  while read -r line; do
    echo "$line" >&2
    if [[ $line == *"running search_rate"* ]]; then
      sleep 3
      signal_nodes -STOP
      sleep "$pause_seconds"
      signal_nodes -CONT
      echo "paused $pattern for $pause_seconds s" >&2
    fi
  done
}

{ "$(dirname "$0")/local_peak.sh" --warmup-s 2 "$@" 2>&1 >&3 | pause_after_warmup; } 3>&1
