"""Sends bursts of the most expensive writes to a local cluster, and prints one row for each."""

import argparse
import tempfile
from pathlib import Path

from tests.harness.local_cluster import LocalCluster
from tests.integration.expensive_writes import BURSTS, Observer

from .measurement import HEADER, measure_requests


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.expensive_writes", description=__doc__)
    parser.add_argument("bursts", nargs="*", default=list(BURSTS), help=", ".join(BURSTS))
    parser.add_argument("--rows", type=int, default=200_000, help="imported before each burst")
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=200, help="the longest burst")
    arguments = parser.parse_args()
    print(HEADER)
    for name in arguments.bursts:
        with (
            tempfile.TemporaryDirectory() as directory,
            LocalCluster(Path(directory) / "cluster") as cluster,
        ):
            cluster.run_cli("import", f"--synthetic=0:{arguments.rows}")
            requests = BURSTS[name](arguments.scale)
            row = measure_requests(cluster, Observer(cluster), requests, arguments)
            print(f"| {name} {row}", flush=True)


if __name__ == "__main__":
    main()
