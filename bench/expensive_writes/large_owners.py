"""Sends small writes on huge products and merchants of each tier, and prints one row for each."""

import argparse
import itertools
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from tests.harness.cluster import Cluster
from tests.harness.local_cluster import LocalCluster
from tests.integration.expensive_writes import Observer, Request, encode_request, make_toggles

from .measurement import HEADER, measure_requests

# Each tier has one merchant and one huge product with this ID.
OWNER_IDS = {"cold": 2001, "hot": 2002}
UPLOAD_TIMES = {"cold": "2020-01-01T00:00:00Z", "hot": time.strftime("%FT00:00:00Z", time.gmtime())}
PHOTO_COUNT = 5000


def import_rows(
    cluster: Cluster, directory: Path, row_count: int, product_row_count: int, *options: str
) -> None:
    """Rows repeat PHOTO_COUNT vectors, which shortens the builds."""
    photos = np.random.default_rng(1).standard_normal((PHOTO_COUNT, 64), dtype=np.float32)
    np.save(directory / "rows.npy", photos[np.arange(2 * row_count) % PHOTO_COUNT])
    with (directory / "rows.csv").open("w") as output:
        output.write("image_id,product_id,merchant_id,uploaded_at\n")
        for (tier, owner_id), index in itertools.product(OWNER_IDS.items(), range(row_count)):
            image_id = owner_id * 10**8 + index
            product_id = owner_id if index < product_row_count else image_id // 6
            output.write(f"{image_id},{product_id},{owner_id},{UPLOAD_TIMES[tier]}\n")
    files = [f"--vectors={directory}/rows.npy", f"--csv={directory}/rows.csv"]
    cluster.run_cli("import", *files, *options, "--merchant-mode=public", timeout_s=1200)


def list_bursts(tier: str) -> Iterable[tuple[str, list[Request]]]:
    toggles = make_toggles(OWNER_IDS[tier], 20_000)
    yield "toggles", toggles
    yield "repeated delistings", toggles[::2]
    yield (
        "merchant delete",
        [encode_request("/v1/merchants/delete", merchant_ids=[OWNER_IDS[tier]])],
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m bench.expensive_writes.large_owners", description=__doc__
    )
    parser.add_argument("--rows", type=int, default=1_000_000, help="of each tier's merchant")
    parser.add_argument("--product-rows", type=int, default=100_000)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=12, help="the longest burst")
    arguments = parser.parse_args()
    print(HEADER)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster") as cluster,
    ):
        import_rows(cluster, Path(directory), arguments.rows, arguments.product_rows)
        observer = Observer(cluster)
        for tier in OWNER_IDS:
            for name, requests in list_bursts(tier):
                image_counts = cluster.gateway.count_images()
                row = measure_requests(cluster, observer, requests, arguments)
                print(f"| {name}, {tier}, {image_counts} images {row}", flush=True)


if __name__ == "__main__":
    main()
