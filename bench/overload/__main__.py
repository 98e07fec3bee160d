"""Complete answers per second at 3 and 10 times capacity, with each role as the bottleneck.

Run `python -m bench.overload` on at least 4 cores, after building `kestrel` and `overload_client`.
The bottleneck role gets the first core, the client the last, and the other nodes the rest. Exits
with 1 if a run falls below 80% of capacity, or a delisting takes more than 5 s.
"""

import argparse
import json
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.harness.transport import Json

CORES = sorted(os.sched_getaffinity(0))
CLIENT_BINARY = Path(__file__).parents[2] / "build/release/bin/overload_client"
MIN_GOODPUT_SHARE = 0.8
MAX_DELISTING_S = 5
PROBE_MERCHANT_ID = 10**9
FIRST_PROBE_ID = 10**12


@dataclass(frozen=True)
class Scenario:
    image_count: int
    span_days: int
    search_fields: Json | None  # None sends uploads.
    # Busy processes on the bottleneck's core, for a role that a core of its own does not limit.
    competitor_count: int = 0


SCENARIOS = {
    "gateway": Scenario(2000, 100, {"tiers": "hot"}),
    "hot": Scenario(1_000_000, 100, {"tiers": "hot", "limit": 30}),
    "cold": Scenario(1_000_000, 10_000, {"tiers": "all", "limit": 30}),
    "log": Scenario(2000, 100, None, competitor_count=3),
}


@contextmanager
def confine_role(cluster: Cluster, role: str, competitor_count: int) -> Iterator[None]:
    for node in cluster.nodes.values():
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(
                    int(task.name), CORES[:1] if node.role == role else CORES[1:-1]
                )
    command = ["taskset", "--cpu-list", str(CORES[0]), sys.executable, "-c", "while True: pass"]
    competitors = [subprocess.Popen(command) for _ in range(competitor_count)]
    try:
        yield
    finally:
        for process in competitors:
            process.kill()
            process.wait()


def make_bodies(scenario: Scenario) -> list[Json]:
    if scenario.search_fields is None:
        # Copies of one photo cost the hot nodes little, so that they keep up with the log.
        fields = {"merchant_id": PROBE_MERCHANT_ID, "vector": make_vector(0)}
        starts = range(10**9, 10**9 + 100_000, 20)
        return [{"images": make_images(range(start, start + 20), **fields)} for start in starts]
    image_ids = random.sample(range(scenario.image_count), 2000)
    lines = run_command(KESTREL_BINARY, "embed", "--query-id", 1, *image_ids).splitlines()
    fields = {"buyer": DEFAULT_BUYER, **scenario.search_fields}
    return [{"vector": json.loads(line)["vector"], **fields} for line in lines]


def time_delisting(gateway: Gateway, image_id: int) -> float:
    """Return the seconds from a new connection until a search shows the delisting."""
    client = Gateway(gateway.url, gateway.key)
    start_time = time.monotonic()
    wait_until(lambda: client.delist_products([image_id]), "acknowledged delisting")

    def is_absent() -> bool:
        answer = client.search_vector(make_vector(image_id), tiers="hot", allow_partial=False)
        return image_id not in get_hit_ids(answer)

    wait_until(is_absent, "answer without the delisted product")
    return time.monotonic() - start_time


def run_client(options: list[str], duration_s: float) -> dict[str, int]:
    """Return the rate of each outcome."""
    command = ["taskset", "--cpu-list", CORES[-1], CLIENT_BINARY, f"--duration-s={duration_s}"]
    counts = json.loads(run_command(*command, *options))
    return {name: round(count / duration_s) for name, count in counts.items() if count}


def run_scenario(role: str, arguments: argparse.Namespace, directory: Path) -> bool:
    scenario = SCENARIOS[role]
    settings = {"hot:node.threads": 1, "cold:node.threads": 1, "gateway.threads": 1}
    settings |= {"partition.max_rows": 250_000, "hot.max_replay_rows": 10**9}
    settings |= {"hot.capacity_rows": 10**9, "builder:node.threads": len(CORES)}
    with LocalCluster(directory / role, settings, {"gateway": 1}) as cluster:
        gateway = cluster.gateway
        corpus = (f"--synthetic=0:{scenario.image_count}", f"--span-days={scenario.span_days}")
        cluster.run_cli("import", *corpus, timeout_s=1800)
        gateway.change_visibility([PROBE_MERCHANT_ID], mode="public")
        key_request = {"name": "load", "scopes": ["search", "write"]}
        key = gateway.call_endpoint("POST", "/v1/admin/keys", key_request)["key"]
        body_path = directory / "bodies.jsonl"
        body_path.write_text("\n".join(map(json.dumps, make_bodies(scenario))))
        is_search = scenario.search_fields is not None
        options = [f"--url={gateway.url}", f"--key={key}", f"--bodies={body_path}"]
        options += (
            ["--path=/v1/search"] if is_search else ["--path=/v1/images", "--max-latency-s=4"]
        )
        gateway.wait_for_builds()
        has_passed = True
        with confine_role(cluster, role, scenario.competitor_count), ThreadPoolExecutor() as pool:
            for probe_id, factor in enumerate(arguments.factors, FIRST_PROBE_ID):
                probe = make_image(probe_id, merchant_id=PROBE_MERCHANT_ID)
                position = wait_until(partial(gateway.upload_images, [probe]), "upload")
                answer = gateway.search_until_complete(probe["vector"], min_log_position=position)
                assert probe_id in get_hit_ids(answer)
                # The best closed-loop rate, measured before each run because machines drift.
                capacity = max(
                    run_client([*options, f"--connections={count}"], 3).get("complete", 0)
                    for count in (32, 256)
                )
                load_options = [f"--rate={factor * capacity}", *arguments.client_options]
                load = pool.submit(run_client, options + load_options, arguments.duration_s)
                time.sleep(arguments.duration_s / 2)
                delisting_s = time_delisting(gateway, probe_id)
                rates = load.result()
                share = rates.get("complete", 0) / capacity
                print(
                    f"{role=} {capacity=} {factor=} {share=:.2f} {delisting_s=:.2f} {rates}",
                    flush=True,
                )
                has_passed &= share > MIN_GOODPUT_SHARE and delisting_s < MAX_DELISTING_S
        return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--roles", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--factors", nargs="+", type=float, default=[3, 10])
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("client_options", nargs="*", help="after --: options of overload_client")
    arguments = parser.parse_args()
    if len(CORES) < 4:
        parser.error(f"needs 4 cores, got {len(CORES)}")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory() as directory:
        results = [run_scenario(role, arguments, Path(directory)) for role in arguments.roles]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
