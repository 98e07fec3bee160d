"""Measures the erasure of merchants from imported and uploaded images."""

import argparse
import tempfile
import time
from pathlib import Path

from tests.harness.local_cluster import LocalCluster

from .handoff import ROLES
from .usage import read_usage, upload_synthetic_images


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.lifecycle.erasure", description=__doc__)
    parser.add_argument("--imported-images", type=int, default=750_000)
    parser.add_argument("--uploaded-images", type=int, default=250_000)
    parser.add_argument("--partitions", type=int, default=4, help="in each tier")
    parser.add_argument("--merchants", type=int, default=100, help="how many to erase")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", {"recall.cpu_percent": 0}) as cluster,
    ):
        gateway, image_count = cluster.gateway, arguments.imported_images
        cluster.run_cli(
            "import",
            f"--synthetic=0:{image_count}",
            f"--hot-partitions={arguments.partitions}",
            f"--cold-partitions={arguments.partitions}",
            timeout_s=3600,
        )
        upload_synthetic_images(
            cluster, range(image_count, image_count + arguments.uploaded_images)
        )
        gateway.wait_for_builds(3600)
        image_count = sum(gateway.count_images(int(gateway.get_status()["commit_position"])))

        usages, start_s = {role: read_usage(cluster, role) for role in ROLES}, time.monotonic()
        body = {"merchant_ids": list(range(1, arguments.merchants + 1))}
        reply = gateway.call_endpoint("POST", "/v1/admin/erasures", body)
        erased_count = image_count - sum(gateway.count_images(int(reply["log_position"])))
        rebuilds_s = 0.0
        while remaining := gateway.call_endpoint("GET", f"/v1/admin/erasures/{reply['id']}")[
            "remaining"
        ]:
            if any("await a rebuild" in part for part in remaining):
                rebuilds_s = time.monotonic() - start_s
            time.sleep(0.2)
        usages = {role: read_usage(cluster, role) - usages[role] for role in ROLES}
        print(
            f"images={image_count} erased={erased_count} rebuilds_s={rebuilds_s:.1f} "
            f"done_s={time.monotonic() - start_s:.1f}",
            *(
                f"{role}_read_mb={usages[role].read_bytes >> 20} "
                f"{role}_written_mb={usages[role].written_bytes >> 20}"
                for role in ("builder", "log")
            ),
            *(f"{role}_cpu_s={usage.cpu_s:.1f}" for role, usage in usages.items()),
        )


if __name__ == "__main__":
    main()
