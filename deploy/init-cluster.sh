#!/bin/bash
# Example: the configuration of a production cluster. Edit the hosts, zones and bucket.
# Usage: init-cluster.sh OUTPUT_DIRECTORY
set -euo pipefail

zones=(a b c)
nodes=()
# add_nodes ROLE COUNT HOST_PREFIX PORT
# Hosts 0, 3, 6 and so on must be in the first zone, hosts 1, 4 and 7 in the second.
add_nodes() {
  for ((index = 0; index < $2; ++index)); do
    nodes+=(--node "$1-$index=$1@$3-$index.example.internal:$4,/var/lib/kestrel/$1-$index")
    nodes+=(--set "$1-$index:node.zone=${zones[index % ${#zones[@]}]}")
  done
}
add_nodes log 5 log 8701
add_nodes controller 2 log 8702
# Each is a machine with two nodes: search-N-hot on port 8703 and search-N-cold on 8704.
add_nodes search 6 search 8703
add_nodes builder 2 builder 8705
add_nodes gateway 3 gateway 8700

# Each role has its own store key, with the policy of its name in s3-policies. A key that several
# roles share lets a compromised search node alter or delete the only copy of some images.
credentials=(--set store.credentials_file=s3-operator.key)
for role in log controller builder hot cold; do
  credentials+=(--set "$role:store.credentials_file=s3-$role.key")
done

kestrel init --directory "$1" "${nodes[@]}" "${credentials[@]}" \
  --set store.url=https://s3.example.internal/kestrel
