#!/bin/bash
# Runs a command that calls run-stage.sh. Then repeats the last output of each failed stage, and
# lists every stage's verdict and duration. Usage: summarize-stages.sh COMMAND...
set -uo pipefail

directory=build/stages
rm -rf $directory
mkdir -p $directory
touch $directory/summary
"$@"
status=$?
for name in $(awk '$1 == "FAILED" { print $2 }' $directory/summary); do
  ((status != 0)) || status=1 # After `make --ignore-errors`.
  printf '\nThe end of %s:\n' "$directory/$name.log"
  tail --lines=60 "$directory/$name.log"
done
echo
cat $directory/summary
verdict=$( ((status == 0)) && echo Passed || echo FAILED)
echo "$verdict after $((SECONDS / 60)) min $((SECONDS % 60)) s"
exit $status
