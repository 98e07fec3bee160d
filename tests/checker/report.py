"""The checker's result, and the availability bounds that a run can be held to."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import StrEnum, auto

from tests.checker.history import Exchange

SEARCH_TIMEOUT_S = 0.4
EXAMPLES_PER_VIOLATION = 3


class Violation(StrEnum):
    LOST_WRITE = auto()
    REMOVED_ITEM_SHOWN = auto()
    HIDDEN_ITEM_SHOWN = auto()
    BOTH_TIERS_OR_NEITHER = auto()
    OVERSTATED_COVERAGE = auto()
    STALE_ANSWER = auto()
    REVOKED_KEY_ACCEPTED = auto()
    WRONG_ANSWER = auto()
    BOUND_EXCEEDED = auto()


@dataclass(frozen=True)
class Bounds:
    """Limits that depend on the faults of a run. Every other check is unconditional."""

    searchable_p95_s: float = 5
    own_vector_miss_fraction: float = 0.05
    partial_fraction: float = 1
    failed_search_fraction: float = 1
    late_answer_fraction: float = 1
    write_latency_s: float = math.inf


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else 0


@dataclass
class Report:
    started_at: float = 0
    counts: Counter[str] = field(default_factory=Counter)
    violations: dict[Violation, list[str]] = field(default_factory=lambda: defaultdict(list))
    watermarks: set[int] = field(default_factory=set)
    search_latencies_s: list[float] = field(default_factory=list)
    write_latencies_s: list[float] = field(default_factory=list)
    searchable_delays_s: list[float] = field(default_factory=list)

    def add_violation(self, kind: Violation, exchange: Exchange | None, message: str) -> None:
        if exchange:
            elapsed_s = exchange.sent_at - self.started_at
            message = f"at {elapsed_s:.3f} s, {exchange.gateway_url}{exchange.path}: {message}"
        self.violations[kind].append(message)

    @property
    def handoff_count(self) -> int:
        return max(len(self.watermarks) - 1, 0)

    def check_bounds(self, bounds: Bounds) -> None:
        def get_fraction(numerator: str, denominator: str) -> float:
            return self.counts[numerator] / max(self.counts[denominator], 1)

        measured = Bounds(
            searchable_p95_s=get_percentile(self.searchable_delays_s, 0.95),
            own_vector_miss_fraction=get_fraction("own_vector_misses", "own_vector_searches"),
            partial_fraction=get_fraction("partial_answers", "searches"),
            failed_search_fraction=get_fraction("failed_searches", "searches"),
            late_answer_fraction=get_fraction("late_answers", "searches"),
            write_latency_s=get_percentile(self.write_latencies_s, 1),
        )
        for name, value in vars(measured).items():
            if value > (limit := getattr(bounds, name)):
                self.add_violation(Violation.BOUND_EXCEEDED, None, f"{name}={value:.4g} > {limit}")

    def format_verdict(self) -> str:
        counts = {**self.counts, "handoffs": self.handoff_count}
        lines = [
            "verdict: FAIL" if self.violations else "verdict: PASS",
            " ".join(f"{kind}={len(self.violations.get(kind, ()))}" for kind in Violation),
            " ".join(f"{name}={count}" for name, count in sorted(counts.items())),
        ]
        for name, values in (
            ("search", self.search_latencies_s),
            ("write, retries included", self.write_latencies_s),
            ("acknowledged to searchable", self.searchable_delays_s),
        ):
            figures = (f"{1000 * get_percentile(values, p):.1f}" for p in (0.5, 0.95, 0.99, 1))
            lines.append(f"{name}: p50/p95/p99/max {'/'.join(figures)} ms")
        for kind, messages in self.violations.items():
            lines += [f"{kind}: {message}" for message in messages[:EXAMPLES_PER_VIOLATION]]
        return "\n".join(lines)
