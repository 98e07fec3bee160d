#!/bin/bash
# Runs one stage of `make test`. Usage: run-stage.sh NAME COMMAND...
# Prefixes its output with NAME, and keeps the output and the duration in build/stages.
set -uo pipefail

name=$1
shift
directory=build/stages
mkdir -p $directory
echo "[$name] started"
TIMEFORMAT='%0R %0U %0S'
{ time "$@" 2>&1 | tee "$directory/$name.log" | sed --unbuffered "s/^/[$name] /"; } \
  2>"$directory/$name.time"
status=$?
read -r wall_s user_s system_s <"$directory/$name.time"
verdict=$( ((status == 0)) && echo passed || echo FAILED)
printf '%-6s %-22s %5d s %6d core-s\n' "$verdict" "$name" "$wall_s" $((user_s + system_s)) |
  tee --append $directory/summary
exit $status
