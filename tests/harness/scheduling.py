"""Which Python tests have time bounds, and the order in which tests start."""

import ast
import re
from collections import defaultdict
from functools import cache
from pathlib import Path

import pytest

from tests.harness.processes import REPOSITORY_ROOT

DURATIONS_PATH = REPOSITORY_ROOT / "tests/durations/pytest.txt"

# A test that uses one of these functions, itself or through a function of its file, is timed.
TIMING_FUNCTIONS = {
    "assert_promises",
    "monotonic",
    "perf_counter",
    "run_campaign",
    "run_peak_load",
    "search_within_timeout",
}
# Prefixes of the other tests that assert a duration, a rate or a short timeout.
TIMED_TEST_PREFIXES = (
    "tests/faults/",
    "tests/integration/test_bench.py",
    "tests/integration/test_coverage.py",
    "tests/integration/test_descriptor_limit.py",
    "tests/integration/test_expensive_writes.py",
    "tests/integration/test_key_isolation.py",
    "tests/integration/test_keys.py",
    "tests/integration/test_overload.py",
    "tests/integration/test_restart.py",
    "tests/integration/test_work_budget.py",
    "tests/integration/test_year.py",
    "tests/python_client/test_abandoned_requests.py",
)


@cache
def find_timing_functions(path: Path) -> set[str]:
    """Return TIMING_FUNCTIONS and the functions and classes of `path` that depend on them."""
    source = path.read_text()
    lines = source.splitlines()
    used_names = {
        node.name: set(re.findall(r"\w+", "\n".join(lines[node.lineno - 1 : node.end_lineno])))
        for node in ast.parse(source).body
        if isinstance(node, ast.FunctionDef | ast.ClassDef)
    }
    names = set(TIMING_FUNCTIONS)
    while added := {name for name, used in used_names.items() if used & names} - names:
        names |= added
    return names


def is_timed_test(item: pytest.Function) -> bool:
    has_timed_prefix = item.nodeid.startswith(TIMED_TEST_PREFIXES)
    return has_timed_prefix or item.originalname in find_timing_functions(item.path)


def order_tests(items: list[pytest.Function], worker_count: int) -> list[pytest.Function]:
    """Order by falling recorded duration. The tests of an xdist_group keep their own order."""
    records = (line.rsplit(" ", 1) for line in DURATIONS_PATH.read_text().splitlines())
    durations_s = {node_id: int(seconds) for node_id, seconds in records}
    groups = defaultdict(list)
    for item in items:
        marker = item.get_closest_marker("xdist_group")
        groups[marker.args[0] if marker else item.nodeid].append(item)
    ordered = sorted(
        groups.values(), key=lambda group: -sum(durations_s.get(item.nodeid, 0) for item in group)
    )
    # Each worker starts with two groups, so one of the longest is paired with one of the shortest.
    longest, others = ordered[:worker_count], ordered[worker_count:]
    ordered = longest + others[-worker_count:] + others[:-worker_count]
    return [item for group in ordered for item in group]
