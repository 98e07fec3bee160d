"""Hands the whole hot tier to many cold partitions under a stream of writes, and prints the lag."""

import argparse
import itertools
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.gateway import Gateway
from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.integration.expensive_writes import BurstReport, Observer

from .large_owners import import_rows

WRITE_INTERVAL_S = 0.1


def send_writes(gateway: Gateway, stop_event: threading.Event) -> None:
    """Send up to 1,500 uploads and 1,000 delistings per second."""
    for first_id in itertools.count(0, 150):
        gateway.upload_images(make_images(range(first_id, first_id + 150), merchant_id=1))
        gateway.delist_products(range(first_id, first_id + 100))
        if stop_event.wait(WRITE_INTERVAL_S):
            return


def main() -> None:
    program = "python -m bench.expensive_writes.handoff"
    parser = argparse.ArgumentParser(prog=program, description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000, help="in each tier")
    parser.add_argument("--cold-partitions", type=int, default=108)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster") as cluster,
        ThreadPoolExecutor() as pool,
    ):
        option = f"--cold-partitions={arguments.cold_partitions}"
        import_rows(cluster, Path(directory), arguments.rows, 0, option)
        gateway, observer, stop_event = cluster.gateway, Observer(cluster), threading.Event()
        position, start_s = int(gateway.get_status()["commit_position"]), time.monotonic()
        writer = pool.submit(send_writes, gateway, stop_event)
        try:
            gateway.request_handoff(position)
            handoff = pool.submit(gateway.wait_for_watermark, position, 600)
            report, max_lag = BurstReport(), 0
            for _ in itertools.chain(iter(handoff.done, True), range(30)):
                observer.remove_image(report)
                status = gateway.get_status()
                nodes = [node for node in status["nodes"] if node["role"] == "cold"]
                applied_position = min(int(node["applied_position"]) for node in nodes)
                max_lag = max(max_lag, int(status["commit_position"]) - applied_position)
        finally:
            stop_event.set()
        handoff.result()
        writer.result()
        print(
            f"seconds={time.monotonic() - start_s:.0f} images={gateway.count_images()} "
            f"positions={int(status['commit_position']) - position} max_cold_lag={max_lag} "
            f"incomplete_searches={report.incomplete_search_count}/{report.search_count} "
            f"slowest_removal_s={report.max_removal_s:.2f}"
        )


if __name__ == "__main__":
    main()
