#!/bin/bash
# Starts a local cluster, imports the synthetic corpus, and runs the evening peak workload on it.
# Only the report goes to standard output.
#
# Usage: [VARIABLE=VALUE]... bench/local_peak.sh [kestrel bench options]
#   IMAGES         Corpus size. Default: 20000000.
#   CORPUS         reference or trained. Default: reference.
#   ATTRIBUTES     If set, the products have attributes.
#   PARTITIONS     Partitions per tier. Default: 4.
#   DATA_DIR       Cluster directory, kept and reused by later runs. Default: a temporary one.
#   PORT           First of 100 ports. Default: 8800.
#   LOCAL_OPTIONS  More options of `kestrel local`, such as "--set search.effort=2".
#   KESTREL        The binary. Default: build/release/bin/kestrel.
#   BENCH          A program to run instead of `kestrel bench`, with the same cluster options.
set -euo pipefail

kestrel=${KESTREL:-$(dirname "$0")/../build/release/bin/kestrel}
image_count=${IMAGES:-20000000}
partition_count=${PARTITIONS:-4}
port=${PORT:-8800}
directory=${DATA_DIR:-$(mktemp -d -t kestrel-peak.XXXXXX)}
read -ra local_options <<<"${LOCAL_OPTIONS:-}"
bench_command=("$kestrel" bench)
if [[ -n ${BENCH:-} ]]; then bench_command=("$BENCH"); fi

stop_cluster() {
  kill "$cluster_pid" 2>/dev/null || true
  wait
  if [[ -z ${DATA_DIR:-} ]]; then rm -rf "$directory"; fi
}

is_cluster_ready() {
  local status
  [[ -f $directory/admin.key ]] &&
    status=$(curl --silent --fail --header @- "http://127.0.0.1:$port/v1/status" \
      <<<"Authorization: Bearer $(<"$directory/admin.key")") &&
    ! grep -qE '"ready": ?false|"missing_replicas": ?[1-9]' <<<"$status"
}

"$kestrel" local --data-dir "$directory" --port "$port" "${local_options[@]}" >&2 &
cluster_pid=$!
trap stop_cluster EXIT

wait_until_ready() {
  until is_cluster_ready; do
    kill -0 "$cluster_pid"
    sleep 0.5
  done
}

wait_until_ready
if [[ ! -f $directory/bench.state ]]; then
  "$kestrel" import --config "$directory/cluster.toml" --synthetic "0:$image_count" ${CORPUS:+"--corpus=$CORPUS"} \
    --hot-partitions "$partition_count" --cold-partitions "$partition_count" ${ATTRIBUTES:+--with-attributes} >&2
  touch "$directory/bench.state"
  wait_until_ready
fi

"${bench_command[@]}" --gateway "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1))" \
  --key-file "$directory/admin.key" --images "$image_count" ${CORPUS:+"--corpus=$CORPUS"} \
  --state-file "$directory/bench.state" ${ATTRIBUTES:+--with-attributes} "$@"
