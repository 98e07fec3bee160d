#!/bin/sh
# Usage: tests/fuzz/run.sh [SECONDS_PER_TARGET [JOB_COUNT]]
# Runs every fuzz target. Corpora, logs and failing inputs stay in build/fuzz/runs.
set -eu
cd "$(dirname "$0")/../../build/fuzz"
export seconds="${1:-10}"

# The sanitizer runtimes cannot map their shadow memory under high-entropy ASLR.
targets=$(setarch -R bin/fuzz)
echo "$targets" | xargs -n 1 -P "${2:-$(nproc)}" sh -c '
    mkdir -p "runs/$0/corpus"
    if KESTREL_FUZZ_TARGET=$0 setarch -R bin/fuzz "runs/$0/corpus" -max_total_time="$seconds" \
        -seed=1 -timeout=60 -artifact_prefix="runs/$0/" > "runs/$0/log" 2>&1
    then echo "$0: $(tail -n 1 "runs/$0/log")"
    else echo "$0: FAILED"; tail -n 60 "runs/$0/log"; exit 1
    fi'
