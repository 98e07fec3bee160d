#!/bin/bash
# Runs a temporary cluster with synthetic images in both tiers until Ctrl-C.
# Usage: [PORT=8700] demo.sh KESTREL_BINARY
set -euo pipefail

kestrel=$1
port=${PORT:-8700}
url=http://127.0.0.1:$port
image_count=200000
new_image_id=1000000
new_product_id=$((new_image_id / 4))
directory=$(mktemp -d -t kestrel-demo.XXXXXX)

"$kestrel" local --data-dir "$directory" --port "$port" &
cluster_pid=$!
trap 'trap "" INT TERM; kill "$cluster_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
trap 'trap "" INT TERM; exit 0' INT TERM

post_json() {
  curl --silent --show-error --fail-with-body --header "@$directory/authorization" \
    --json "$2" "$url$1"
}

# Sends a write and prints its log position.
append_write() { post_json "$1" "$2" | tr -dc 0-9; }

# Searches with a buyer's photo of the new product, once log position $1 is applied.
search_new_product() {
  local vector
  vector=$("$kestrel" embed "$new_image_id" --query-id 1 | grep -o '\[.*\]')
  post_json /v1/search \
    '{"vector": '"$vector"', "buyer": {"id": "7"}, "limit": 2, "min_log_position": "'"$1"'"}'
  echo
}

until curl --silent --fail --output /dev/null "$url/readyz"; do
  kill -0 "$cluster_pid"
  sleep 0.2
done
(umask 077 && echo "Authorization: Bearer $(<"$directory/admin.key")" >"$directory/authorization")

printf '\n== Import %s images from the last 20 months\n' "$image_count"
"$kestrel" import --config "$directory/cluster.toml" --synthetic "0:$image_count"

printf '\n== Upload image %s of product %s, then count both tiers\n' "$new_image_id" "$new_product_id"
append_write /v1/merchants/visibility \
  '{"changes": [{"merchant_id": "50000", "mode": "public"}]}' >/dev/null
image=$("$kestrel" embed "$new_image_id" | sed 's/"merchant_id": "[0-9]*"/"merchant_id": "50000"/')
position=$(append_write /v1/images '{"images": ['"$image"']}')
post_json /v1/count '{"min_log_position": "'"$position"'"}'

printf "\n\n== Search with a buyer's photo of that product\n"
search_new_product "$position"

printf '\n== Delist the product and search again\n'
search_new_product "$(append_write /v1/products/delist '{"product_ids": ['"$new_product_id"']}')"
append_write /v1/products/relist '{"product_ids": ['"$new_product_id"']}' >/dev/null

cat <<EOF

== The product is listed again. Try:
curl -s -H @$directory/authorization $url/v1/search --json '{"image_id": "$new_image_id", "buyer": {"id": "7", "region": "DE"}}'

Console: $url/ (the key is in $directory/admin.key). Press Ctrl-C to stop.
EOF
wait "$cluster_pid"
