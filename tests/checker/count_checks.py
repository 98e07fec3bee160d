"""Checks of per-tier counts, which expose a tier overlap that deduplicated hits would hide."""

import bisect
import itertools
from collections import Counter

from tests.checker.coverage import Coverage
from tests.checker.history import Exchange
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog


def count_model_images(log: WriteLog, coverage: Coverage) -> Counter[str]:
    states = [timeline.get_state(coverage.as_of_position) for timeline in log.timelines.values()]
    cold_count = sum(bisect.bisect(state.sorted_positions, coverage.watermark) for state in states)
    return Counter(cold=cold_count, hot=sum(len(state.images) for state in states) - cold_count)


def count_deletable_images(log: WriteLog, coverage: Coverage) -> Counter[str]:
    """Count the model's images that a late deletion in progress may have deleted."""
    states = (timeline.get_state(coverage.as_of_position) for timeline in log.timelines.values())
    return Counter(
        coverage.get_tier(image.position)
        for state in states
        if state.deleting_version is not None
        for image in state.images.values()
        if state.may_lack(image)
    )


def check_counts(
    exchanges: list[Exchange], log: WriteLog, report: Report, is_only_writer: bool
) -> None:
    """Subtract the model's images from each count, which leaves those of other clients.

    With `is_only_writer` that remainder is 0 in each covered tier. Otherwise it changes by at
    most one for each log position, provided that others delete by image ID only.
    """
    remainders = []
    for exchange in exchanges:
        answer = exchange.parse_response()
        coverage = Coverage(answer)
        if not all(log.find_timeline(merchant_id, exchange) for merchant_id in log.timelines):
            continue
        expected = count_model_images(log, coverage)
        deletable = count_deletable_images(log, coverage)
        report.counts["checked_counts"] += 1
        incomplete_tiers = {row["tier"] for row in coverage.ranges if row["status"] != "covered"}
        for tier in ("hot", "cold"):
            has_too_few = (
                answer[tier] < expected[tier] - deletable[tier] and tier not in incomplete_tiers
            )
            if has_too_few or (is_only_writer and answer[tier] > expected[tier]):
                message = f"{tier}={answer[tier]}, expected {expected[tier]}; {coverage}"
                report.add_violation(Violation.BOTH_TIERS_OR_NEITHER, exchange, message)
        if coverage.is_full and not deletable:
            remainder = answer["hot"] + answer["cold"] - expected.total()
            remainders.append((coverage.as_of_position, remainder, exchange))
    remainders.sort(key=lambda row: row[:2])
    for earlier, later in itertools.pairwise(remainders):
        if abs(later[1] - earlier[1]) > later[0] - earlier[0]:
            message = f"(position, count of other clients) went from {earlier[:2]} to {later[:2]}"
            report.add_violation(Violation.BOTH_TIERS_OR_NEITHER, later[2], message)
