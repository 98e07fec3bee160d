"""Draws recall against throughput."""

from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

from peers.measure_peer import Curve

MIN_RECALL = 0.9


def plot_curves(curves: dict[str, Curve], title: str, output_path: Path) -> None:
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(
        title=title, xlabel="Recall@10 by product", ylabel="Searches per core-second", yscale="log"
    )
    for name, curve in curves.items():
        points = [point for point in curve["points"] if point["recall"] >= MIN_RECALL]
        if points:
            rates = [point["searches_per_second"] for point in points]
            axes.plot([point["recall"] for point in points], rates, marker="o", label=name)
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    figure.legend(loc="outside right center")
    figure.savefig(output_path, dpi=110)
