"""Checks the Promela models exhaustively with Spin.

Each model must hold within its bounds, and must fail with any one rule removed.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

RUN_IN_POOL = Path(__file__).resolve().parents[1] / "scripts/run_in_pool.py"
# Every step of the models is global, so partial-order reduction would only cost time.
VERIFIER_MACROS = ["-DSAFETY", "-DNOFAIR", "-DNOREDUCE", "-DMEMLIM=9000"]


@dataclass(frozen=True)
class Check:
    model: str
    bounds: str
    removed_rule: str = ""


def remove_each_rule(check: Check, rules: list[str]) -> list[Check]:
    return [check, *(replace(check, removed_rule=f"WEAK_{rule}") for rule in rules)]


FENCED_BOUNDS = "FENCED N=5 DEMOTED=2 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=1"
CHECKS = [
    *remove_each_rule(
        Check("recovery", "N=5 TERMS=2 ENTRIES=1 CAMPAIGNS=1 RESTARTS=2 RESTARTABLE=2"),
        ["SINGLE_POLL_ROUND"],
    ),
    *remove_each_rule(
        Check("recovery", "N=5 TERMS=2 ENTRIES=1 CAMPAIGNS=2 RESTARTS=1"), ["POLL_MAJORITY"]
    ),
    *remove_each_rule(
        Check("recovery", "N=3 TERMS=3 ENTRIES=2 CAMPAIGNS=2 RESTARTS=2"),
        [
            "POLL_MAJORITY",
            "RECOVERING_REPLICA_VOTES",
            "RECOVERING_REPLICA_COUNTS",
            "VOTE_IN_RECOVERY_TERM",
        ],
    ),
    # The readmission of the fifth replica.
    Check("recovery", "N=5 VOTERS=4 CHANGEABLE=1 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=1"),
    # Demotion, its repetition, readmission and promotion, in one run.
    Check("recovery", "N=3 CHANGEABLE=1 TERMS=2 ENTRIES=4 CAMPAIGNS=1 RESTARTS=1"),
    # Four voters of five configured replicas, with two lost disks.
    *remove_each_rule(
        Check("recovery", "N=4 CONFIGURED=5 CHANGEABLE=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1 RESTARTS=2"),
        ["DEMOTION_LOWERS_MAJORITY"],
    ),
    *remove_each_rule(
        Check("recovery", "N=4 CONFIGURED=3 CHANGEABLE=1 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=1"),
        ["POLL_SKIPS_PREVIOUS_CONFIGURATION"],
    ),
    *remove_each_rule(
        Check(
            "recovery",
            "N=4 CONFIGURED=3 VOTERS=3 LEARNERS=1 CHANGEABLE=1 TERMS=2 ENTRIES=1 CAMPAIGNS=2 "
            "RESTARTS=2",
        ),
        ["POLL_SKIPS_LEARNERS"],
    ),
    *remove_each_rule(
        Check("recovery", "N=4 CONFIGURED=3 CHANGEABLE=4 TERMS=3 ENTRIES=2 CAMPAIGNS=3 RESTARTS=0"),
        ["CHANGE_BEFORE_COMMIT_IN_TERM"],
    ),
    *remove_each_rule(
        Check("recovery", "N=5 CONFIGURED=3 CHANGEABLE=2 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=0"),
        ["CONCURRENT_CHANGES"],
    ),
    # A log that an earlier release grew from one voter.
    *remove_each_rule(
        Check(
            "recovery",
            "GROWTH CURRENT_FILES N=3 VOTERS=1 CHANGEABLE=2 TERMS=2 ENTRIES=4 CAMPAIGNS=1 "
            "RESTARTS=1",
        ),
        ["POLL_SKIPS_CONFIGURED_NODES"],
    ),
    # The same growth with outdated configuration files.
    *remove_each_rule(
        Check(
            "recovery",
            "GROWTH MARKER N=3 VOTERS=1 CHANGEABLE=2 TERMS=2 ENTRIES=4 CAMPAIGNS=1 RESTARTS=1",
        ),
        ["RECOVERY_IGNORES_MARKER", "GROWTH_IGNORES_MARKER"],
    ),
    # The proposed demotion of two of five replicas, with a forced recovery.
    *remove_each_rule(
        Check("recovery", FENCED_BOUNDS), ["FORCE_WITHOUT_STORE", "POLL_IGNORES_FENCE"]
    ),
    # Any sequence of additions and removals, with outdated configuration files.
    *remove_each_rule(
        Check("membership_history", "N=5 MAX_REPLICAS=5 VOTERS=3 MIN_VOTERS=3"),
        ["GROWTH_SKIPS_VOTER"],
    ),
    *remove_each_rule(
        Check(
            "membership_history",
            "N=6 MAX_REPLICAS=4 VOTERS=3 MIN_VOTERS=2 CURRENT_FILES REMOVED_RETURN",
        ),
        ["POLL_SKIPS_CONFIGURED_NODES", "BLOCKED_ANSWER_COUNTS"],
    ),
    # Removed replicas return with outdated configuration files, during outages of the store.
    *remove_each_rule(
        Check(
            "membership_history", "N=6 MAX_REPLICAS=4 VOTERS=3 MIN_VOTERS=2 MARKER REMOVED_RETURN"
        ),
        ["RECOVERY_SKIPS_UNREADABLE_MARKER", "RESIZING_IGNORES_MARKER", "HALF_SKIPS_MARKER"],
    ),
    Check("membership_history", "N=5 MAX_REPLICAS=5 VOTERS=5 MIN_VOTERS=2 MARKER REMOVED_RETURN"),
    *remove_each_rule(
        Check("handoff", "POSITIONS=2 ATTEMPTS=3"),
        [
            "CONCURRENT_COLD_JOBS",
            "UNCONDITIONAL_COMMIT",
            "STALE_ATTEMPT_ACCEPTED",
            "FREE_BEFORE_COMMIT",
            "NO_READ_POSITION",
            "NO_WATERMARK_FILTER",
            "FREED_RANGE_ANSWERED",
            "LAGGING_NODE_ANSWERS",
            "READ_BEFORE_REFLECTED_POSITION",
        ],
    ),
]

GROWTH_BOUNDS = (
    "GROWTH LATE_FAULTS N=5 VOTERS=3 CHANGEABLE=2 TERMS=2 ENTRIES=4 CAMPAIGNS=1 RESTARTS=2 "
    "RESTARTABLE=2"
)
FENCED_RESTART_BOUNDS = "FENCED N=5 TERMS=2 ENTRIES=3 CAMPAIGNS=1 RESTARTS=1 RESTARTABLE=2"
FENCED_LOSS_BOUNDS = "FENCED N=5 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=2 RESTARTABLE=3"
LARGE_CHECKS = [
    Check("recovery", FENCED_BOUNDS, "WEAK_COMMIT_BY_TWO"),
    Check("recovery", FENCED_BOUNDS, "WEAK_READ_IGNORES_FENCE"),
    *remove_each_rule(
        Check("recovery", f"{FENCED_RESTART_BOUNDS} DEMOTED=2"),
        ["REJOIN_IGNORES_FENCE", "FENCE_AFTER_VOTES"],
    ),
    *remove_each_rule(
        Check("recovery", "FENCED N=5 DEMOTED=2 TERMS=3 ENTRIES=2 CAMPAIGNS=3 RESTARTS=0"),
        ["ELECTION_BY_TWO"],
    ),
    Check("recovery", f"{FENCED_LOSS_BOUNDS} DEMOTED=2"),
    # The mutant is the implemented rule, and its counterexample is K93.
    *remove_each_rule(
        Check("recovery", f"{FENCED_LOSS_BOUNDS} DEMOTED=1"), ["FORCE_WITHOUT_STORE"]
    ),
    Check(
        "recovery",
        "FENCED N=5 DEMOTED=1 TERMS=2 ENTRIES=3 CAMPAIGNS=1 RESTARTS=2 RESTARTABLE=3",
        "WEAK_FENCE_AFTER_VOTES",
    ),
    # The return of a demoted replica, and the second demotion.
    Check("recovery", f"{FENCED_RESTART_BOUNDS} DEMOTED=2 CHANGEABLE=1"),
    Check("recovery", f"{FENCED_RESTART_BOUNDS} DEMOTED=1 CHANGEABLE=2"),
    Check("handoff", "POSITIONS=3 ATTEMPTS=3"),
    Check("membership_history", "N=6 MAX_REPLICAS=6 VOTERS=3 MIN_VOTERS=3"),
    *remove_each_rule(
        Check("recovery", "SEALED N=4 TERMS=3 ENTRIES=1 CAMPAIGNS=1 RESTARTS=2"),
        ["HALF_KEEPS_TERM"],
    ),
    *remove_each_rule(
        Check(
            "recovery",
            "SEALED N=4 CONFIGURED=3 CHANGEABLE=1 TERMS=3 ENTRIES=2 CAMPAIGNS=1 RESTARTS=1",
        ),
        ["REMOVAL_IGNORES_SEAL"],
    ),
    Check("recovery", GROWTH_BOUNDS),
    Check("recovery", f"{GROWTH_BOUNDS} LAGGING=2", "WEAK_GROWTH_SKIPS_VOTER"),
    Check("recovery", "N=3 TERMS=3 ENTRIES=2 CAMPAIGNS=2 RESTARTS=3"),
    Check("recovery", "N=3 TERMS=3 ENTRIES=3 CAMPAIGNS=3 RESTARTS=1"),
    Check("recovery", "N=5 TERMS=2 ENTRIES=2 CAMPAIGNS=2 RESTARTS=1"),
    Check("recovery", "N=5 TERMS=2 ENTRIES=1 CAMPAIGNS=1 RESTARTS=2"),
    Check("recovery", "N=5 CHANGEABLE=1 TERMS=2 ENTRIES=2 CAMPAIGNS=1 RESTARTS=1"),
    Check("recovery", "N=5 CHANGEABLE=1 TERMS=2 ENTRIES=1 CAMPAIGNS=1 RESTARTS=2 RESTARTABLE=2"),
]


def run_check(check: Check) -> bool:
    """Returns whether the verifier's verdict is the expected one."""
    start_time = time.monotonic()
    macros = [f"-D{macro}" for macro in f"{check.bounds} {check.removed_rule}".split()]
    model_path = Path(__file__).resolve().with_name(f"{check.model}.pml")
    with tempfile.TemporaryDirectory() as directory:
        for command in (
            ["spin", *macros, "-a", str(model_path)],
            ["gcc", "-O2", "-w", *VERIFIER_MACROS, "-o", "pan", "pan.c"],
            ["./pan", "-n", "-w25", "-m3000000"],
        ):
            output = subprocess.check_output([RUN_IN_POOL, *command], cwd=directory, text=True)
    if check.removed_rule:
        is_expected = "assertion violated" in output
    else:
        is_truncated = re.search("Search not completed|depth too small", output)
        is_expected = "errors: 0" in output and not is_truncated
    state_count = float(re.findall(r"(\S+) states, stored", output)[-1])
    verdict = ("fails" if check.removed_rule else "holds") if is_expected else "UNEXPECTED"
    print(
        f"{verdict}: {check.model} {check.bounds} {check.removed_rule}".rstrip(),
        f"({state_count:,.0f} states, {time.monotonic() - start_time:.0f} s)",
        "" if is_expected else output,
        flush=True,
    )
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", action="store_true", help="use larger bounds (9 GB of memory)")
    is_large = parser.parse_args().large
    with ThreadPoolExecutor(1 if is_large else min(len(os.sched_getaffinity(0)), 8)) as executor:
        results = list(executor.map(run_check, LARGE_CHECKS if is_large else CHECKS))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
