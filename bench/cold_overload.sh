#!/bin/bash
# Confines both cold nodes of a local cluster to one CPU, offers several times the load that they
# can serve, and reports how many searches still complete. The limits are expected to fail.
#
# Usage: DATA_DIR=DIR BENCH=bench/cold_overload.sh bench/local_peak.sh
set -euo pipefail

kestrel=${KESTREL:-$(dirname "$0")/../build/release/bin/kestrel}

python3 -c 'import json, sys; print(*(p["pid"] for p in json.load(sys.stdin) if p["role"] == "cold"))' \
  <"$DATA_DIR/processes.json" | xargs -n 1 taskset --all-tasks --cpu-list --pid 0 >/dev/null
"$kestrel" bench --cold-share 1 --search-rate 10000 --duration-s 8 --upload-rate 0 \
  --change-scale 0 --recall-samples 0 "$@"
