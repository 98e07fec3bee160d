"""Runs the checker around a block of test code."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from tests.checker.check import check_history
from tests.checker.history import save_history
from tests.checker.report import Bounds, Report
from tests.checker.workload import Workload
from tests.harness.cluster import Cluster
from tests.harness.polling import wait_until

DEFAULT_BOUNDS = Bounds()


@dataclass
class CheckedRun:
    workload: Workload
    report: Report = field(default_factory=Report)  # Set when the block ends.

    def wait_for_writes(self, write_count: int = 50) -> None:
        """Wait until `write_count` more writes are acknowledged."""
        history = self.workload.history
        start = len(history)

        def count_writes() -> int:
            return sum(bool(row.idempotency_key) and row.status == 200 for row in history[start:])

        wait_until(lambda: count_writes() >= write_count, f"{write_count} acknowledged writes")


@contextmanager
def assert_promises(
    cluster: Cluster,
    bounds: Bounds = DEFAULT_BOUNDS,
    is_only_writer: bool = True,
    seed: int = 0,
    sends_late_deletions: bool = True,
    uses_attributes: bool = False,
    sends_erasures: bool = False,
) -> Iterator[CheckedRun]:
    """Record a history before, during and after the block, and fail on any violation."""
    with Workload(
        cluster.gateways,
        seed,
        sends_late_deletions=sends_late_deletions,
        uses_attributes=uses_attributes,
        sends_erasures=sends_erasures,
    ) as workload:
        run = CheckedRun(workload)
        run.wait_for_writes()
        yield run
        run.wait_for_writes()
    run.report = check_history(workload.history, bounds, is_only_writer)
    verdict = run.report.format_verdict()
    print(verdict)
    if run.report.violations:
        history_path = cluster.directory / "history.jsonl"
        save_history(workload.history, history_path)
        raise AssertionError(f"{verdict}\nhistory: {history_path}")
