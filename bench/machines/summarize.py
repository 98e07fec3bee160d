"""Summarize the output of sample.py, one file per machine, between two Unix times.

Prints each counter's rate per second: its sum over the machines, the median machine, the 90th
percentile and the highest. A name that ends in `_level` is in bytes, and gives the highest sample.
"""

import argparse
import gzip
import json
from collections import defaultdict
from pathlib import Path

Sample = dict[str, float]


def read_samples(path: Path) -> list[Sample]:
    content = path.read_bytes()
    lines = (gzip.decompress(content) if path.suffix == ".gz" else content).split(b"\n")
    # The last line is empty, or is still being written.
    return [json.loads(line) for line in lines[:-1] if line]


def compute_rates(samples: list[Sample], start_s: float, end_s: float) -> Sample:
    window = [sample for sample in samples if start_s <= sample["time_s"] <= end_s]
    if len(window) < 2:
        return {}
    first, last = window[0], window[-1]
    seconds = last["time_s"] - first["time_s"]
    return {
        name: max(sample.get(name, 0) for sample in window)
        if name.endswith("_level")
        else (value - first.get(name, 0)) / seconds
        for name, value in last.items()
        if name != "time_s"
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--start-s", type=float, required=True)
    parser.add_argument("--end-s", type=float, required=True)
    arguments = parser.parse_args()
    rates: dict[str, list[tuple[float, Path]]] = defaultdict(list)
    for path in arguments.files:
        samples = read_samples(path)
        for name, rate in compute_rates(samples, arguments.start_s, arguments.end_s).items():
            rates[name].append((rate, path))
    print(f"{'':28}{'sum':>11}{'median':>11}{'90%':>11}{'highest':>11}")
    for name, machines in sorted(rates.items()):
        values = sorted(rate for rate, _ in machines)
        columns = sum(values), values[len(values) // 2], values[len(values) * 9 // 10], values[-1]
        print(f"{name:28}", *(f"{value:10.4g}" for value in columns), max(machines)[1])


if __name__ == "__main__":
    main()
