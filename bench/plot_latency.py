"""Plots p99 latency against load from the output of `kestrel bench --find-max-rate`.

Usage: python bench/plot_latency.py OUTPUT.png < REPORT
"""

import re
import sys

from matplotlib.figure import Figure

TRIAL_PATTERN = re.compile(r"trial: search_rate=(\S+) hot_p99_ms=(\S+) all_p99_ms=(\S+)")
P99_LIMITS_MS = {"tiers=hot": 50, "tiers=all": 150}


def plot_trials(report: str, output_path: str) -> None:
    trials = sorted(tuple(map(float, match)) for match in TRIAL_PATTERN.findall(report))
    if not trials:
        sys.exit("standard input has no 'trial:' line")
    rates, *latencies = zip(*trials, strict=True)
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="Offered searches/s", ylabel="p99 latency, ms", yscale="log")
    for (name, limit_ms), p99_ms in zip(P99_LIMITS_MS.items(), latencies, strict=True):
        (line,) = axes.plot(rates, p99_ms, marker="o", label=name)
        axes.axhline(limit_ms, color=line.get_color(), linestyle=":", label=f"{name} limit")
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(output_path, dpi=110)


if __name__ == "__main__":
    plot_trials(sys.stdin.read(), sys.argv[1])
