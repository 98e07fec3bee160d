"""Overloads a cluster during faults and builds: python3 -m tests.faults.overload_campaign.

It asserts no time bound and checks no answer, so that it can run under a sanitizer. It fails if a
node crashes, a sanitizer reports, a request gets 500, or the cluster does not recover.
"""

import argparse
import random
import re
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from tests.faults.mixed_clients import (
    ATTRIBUTES,
    IMAGE_COUNT,
    IMAGES_PER_PRODUCT,
    MERCHANT_IDS,
    MixedClients,
    get_merchant_id,
    make_vectors,
)
from tests.harness.cluster import Cluster, Settings
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import ApiError

CLIENT_PROCESS_COUNT = 2
FIRST_UPLOAD_TIME_MS = 1_577_836_800_000  # 2020-01-01.
STEP_WEIGHTS = {
    "throttle": 5,
    "pause": 1,
    "restart": 1,
    "erase_disk": 1,
    "drain": 1,
    "handoff": 1,
    "rebuild": 1,
    "erase_merchant": 1,
}
SANITIZER_REPORT = re.compile(r"SUMMARY: \w+Sanitizer.*")


def make_settings(seed: int) -> Settings:
    """Four consecutive seeds cover the combinations of a low and a default limit."""
    return {
        "gateway.max_connections": (4096, 120)[seed % 2],
        "search.queue_limit": (4096, 32)[seed // 2 % 2],
        "search.parallel_partitions": seed % 3 == 0,
        "partition.max_rows": 6000,
        "handoff.age_days": 100_000,
        "controller.gc_delay_s": 2,
        "hot.delta_positions": 200,
        "gateway.drain_s": 0.5,
    }


def fill_catalog(cluster: Cluster) -> None:
    """Import the images, and move their older half to the cold tier."""
    vector_path, id_path = cluster.directory / "images.npy", cluster.directory / "images.csv"
    np.save(vector_path, make_vectors())
    with id_path.open("w") as file:
        print("image_id,product_id,merchant_id,uploaded_at", file=file)
        for image_id in range(IMAGE_COUNT):
            product_id = image_id // IMAGES_PER_PRODUCT
            time_ms = FIRST_UPLOAD_TIME_MS + 1_000_000 * image_id
            print(image_id, product_id, get_merchant_id(product_id), time_ms, sep=",", file=file)
    options = ("--vectors", vector_path, "--csv", id_path, "--merchant-mode=public")
    cluster.run_cli("import", *options, timeout_s=600)
    gateway = cluster.gateway
    gateway.count_images([gateway.declare_attribute(*attribute) for attribute in ATTRIBUTES][-1])
    position = int(gateway.call_endpoint("GET", f"/v1/images/{IMAGE_COUNT // 2}")["log_position"])
    gateway.request_handoff(position)
    gateway.wait_for_watermark(position, timeout_s=600)


def throttle_nodes(cluster: Cluster, generator: random.Random) -> None:
    """Stop and resume one or all nodes of a role, so that several timers expire at once."""
    names = cluster.get_node_names(generator.choice(["gateway", "hot", "cold"]))
    names = generator.choice([names, names[:1]])
    for _ in range(12):
        cluster.signal_nodes(signal.SIGSTOP, *names)
        time.sleep(0.25 * generator.random())
        cluster.resume_nodes(*names)
        time.sleep(0.15 * generator.random())


def run_step(cluster: Cluster, step: str, generator: random.Random) -> None:
    gateway = cluster.gateway
    match step:
        case "throttle":
            throttle_nodes(cluster, generator)
        case "pause":
            name = generator.choice(list(cluster.nodes))
            cluster.signal_nodes(signal.SIGSTOP, name)
            time.sleep(5 * generator.random())
            cluster.resume_nodes(name)
        case "restart":
            cluster.restart_nodes(generator.choice(list(cluster.nodes)))
        case "erase_disk":
            names = cluster.get_node_names(generator.choice(["hot", "cold"]))
            cluster.restart_nodes(generator.choice(names), erase_disk=True)
        case "drain":
            name = generator.choice(cluster.get_node_names("gateway"))
            cluster.kill_nodes(name, signal_number=signal.SIGTERM)
            cluster.start_nodes(name)
        case "handoff":
            watermark = int(gateway.call_endpoint("GET", "/v1/status")["watermark"])
            gateway.request_handoff(watermark + 2000)
        case "rebuild":
            gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
        case "erase_merchant":
            body = {"merchant_ids": [generator.choice(MERCHANT_IDS)]}
            gateway.call_endpoint("POST", "/v1/admin/erasures", body)


def run_campaign(cluster: Cluster, seed: int, duration_s: float) -> list[str]:
    """Return the failures. The first crash ends the faults."""
    fill_catalog(cluster)
    body = {"name": "second", "scopes": ["admin"]}
    keys = [cluster.admin_key, cluster.gateway.call_endpoint("POST", "/v1/admin/keys", body)["key"]]
    deadline = time.monotonic() + duration_s
    clients = MixedClients([gateway.url for gateway in cluster.gateways], keys, deadline)
    generator = random.Random(seed)
    step_counts: Counter[str] = Counter()
    with ProcessPoolExecutor(CLIENT_PROCESS_COUNT, get_context("spawn")) as executor:
        seeds = [f"{seed}/{index}" for index in range(CLIENT_PROCESS_COUNT)]
        results = executor.map(clients.run_clients, seeds)
        while time.monotonic() < deadline and not cluster.get_exited_nodes():
            (step,) = generator.choices(list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()))
            with suppress(ApiError, ConnectionError):  # The gateway may refuse the operator too.
                run_step(cluster, step, generator)
                step_counts[step] += 1
            time.sleep(1.5)
        outcome_counts = sum(results, Counter[str]())
    print(f"steps={dict(step_counts)}\noutcomes={dict(outcome_counts)}")

    failures = [f"{name}: exited" for name in cluster.get_exited_nodes()]
    for name in cluster.nodes:
        log_text = cluster.get_log_path(name).read_text(errors="replace")
        failures += [f"{name}: {line}" for line in sorted(set(SANITIZER_REPORT.findall(log_text)))]
    if outcome_counts["500"]:
        failures.append(f"{outcome_counts['500']} requests got status 500")
    if not failures:
        cluster.wait_until_ready(timeout_s=300)
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and its logs")
    parser.add_argument("--seed", type=int, default=0, help="selects limits, faults and requests")
    parser.add_argument("--duration", type=float, default=120, help="seconds (default: 120)")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve() / "cluster"
    node_counts = {"hot": 3, "cold": 3, "controller": 1}
    with ServedCluster(directory, make_settings(arguments.seed), node_counts) as cluster:
        failures = run_campaign(cluster, arguments.seed, arguments.duration)
    print(*failures, f"campaign: {'FAIL' if failures else 'PASS'}", sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
