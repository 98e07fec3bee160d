"""Complete answers per second at 3 and 10 times capacity, with each role as the bottleneck.

Run `python -m bench.overload` on at least 4 cores, after building `kestrel` and `overload_client`.
The bottleneck role gets the first core, the client the last, and the other nodes the rest. Exits
with 1 if a run falls below 80% of capacity, or a delisting takes more than 5 s. For the two tiers,
it also tests the isolation of keys, by ordinary searches beside a flood of expensive ones;
`--factors` without values runs only that. The last line has every share of capacity.
"""

import argparse
import itertools
import json
import os
import random
import resource
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.harness.transport import Json

from .cpu_limit import limit_cpu

CORES = sorted(os.sched_getaffinity(0))
CLIENT_BINARY = Path(__file__).parents[2] / "build/release/bin/overload_client"
MIN_GOODPUT_SHARE = 0.8
MAX_DELISTING_S = 5
PROBE_DELAY_S = 2
PROBE_MERCHANT_ID = 10**9
# A probe's vector is unlike the corpus. Without the filter its search exceeds the work budget, and
# so gets no complete answer from a saturated tier.
PROBE_FIELDS: Json = {"tiers": "hot", "merchant_ids": [PROBE_MERCHANT_ID]}
PROBE_IDS = itertools.count(10**12)
SETTINGS = {
    "gateway.threads": 1,
    "hot:node.threads": 1,
    "cold:node.threads": 1,
    "builder:node.threads": len(CORES),
    "partition.max_rows": 250_000,
    # No build starts during a run.
    "hot.max_replay_rows": 10**9,
    "hot.capacity_rows": 10**9,
}


@dataclass(frozen=True)
class Scenario:
    image_count: int
    span_days: int
    search_fields: Json | None  # None sends uploads.
    # Of the bottleneck's core, for a role that a whole core does not limit.
    cpu_share: float = 1


@dataclass(frozen=True)
class Measurement:
    name: str
    share: float  # Complete answers, as a share of the capacity or of the offered rate.
    has_passed: bool


SCENARIOS = {
    "gateway": Scenario(200, 100, {"tiers": "hot"}),
    "hot": Scenario(1_000_000, 100, {"tiers": "hot", "limit": 30}),
    "cold": Scenario(1_000_000, 10_000, {"tiers": "all", "limit": 30}),
    "log": Scenario(2000, 100, None, cpu_share=1 / 3),
}


@contextmanager
def confine_role(
    cluster: Cluster, role: str, cpu_share: float, client_count: int
) -> Iterator[None]:
    for node in cluster.nodes.values():
        for task in Path(f"/proc/{node.pid}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(
                    int(task.name), CORES[:1] if node.role == role else CORES[1:-client_count]
                )
    pids = [pid for name in cluster.get_node_names(role) if (pid := cluster.nodes[name].pid)]
    with limit_cpu(pids, cpu_share, CORES[-1]):
        yield


def make_bodies(scenario: Scenario, **overrides: object) -> list[Json]:
    if scenario.search_fields is None:
        # Copies of one photo cost the hot nodes little, so that they keep up with the log.
        fields = {"merchant_id": PROBE_MERCHANT_ID, "vector": make_vector(0)}
        starts = range(10**9, 10**9 + 100_000, 20)
        return [{"images": make_images(range(start, start + 20), **fields)} for start in starts]
    image_ids = random.choices(range(scenario.image_count), k=2000)
    lines = run_command(KESTREL_BINARY, "embed", "--query-id", 1, *image_ids).splitlines()
    fields = {"buyer": DEFAULT_BUYER, **scenario.search_fields, **overrides}
    return [{"vector": json.loads(line)["vector"], **fields} for line in lines]


def time_delisting(gateway: Gateway, image_id: int) -> tuple[float, float]:
    """Return the seconds from a new connection until the reply, and until a search shows it."""
    client = Gateway(gateway.url, gateway.key)
    start_time = time.monotonic()
    wait_until(lambda: client.delist_products([image_id]), "acknowledged delisting")
    reply_s = time.monotonic() - start_time

    def is_absent() -> bool:
        answer = client.search_vector(make_vector(image_id), allow_partial=False, **PROBE_FIELDS)
        return image_id not in get_hit_ids(answer)

    wait_until(is_absent, "answer without the delisted product")
    return reply_s, time.monotonic() - start_time


def run_client(options: list[str], duration_s: float, core: int = CORES[-1]) -> dict[str, int]:
    """Return the rate of each outcome."""
    command = ["taskset", "--cpu-list", core, CLIENT_BINARY, f"--duration-s={duration_s}"]
    counts = json.loads(run_command(*command, *options))
    return {name: round(count / duration_s) for name, count in counts.items() if count}


def read_cpu_seconds(cluster: Cluster, role: str) -> float:
    paths = [Path(f"/proc/{cluster.nodes[name].pid}/stat") for name in cluster.get_node_names(role)]
    rows = [path.read_text().rpartition(")")[2].split() for path in paths]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def make_client_options(cluster: Cluster, name: str, bodies: list[Json]) -> list[str]:
    """Return the options of a client with a key of its own."""
    key_request = {"name": name, "scopes": ["search", "write"]}
    key = cluster.gateway.call_endpoint("POST", "/v1/admin/keys", key_request)["key"]
    body_path = cluster.directory.with_suffix(f".{name}.jsonl")
    body_path.write_text("\n".join(map(json.dumps, bodies)))
    options = [f"--url={cluster.gateway.url}", f"--key={key}", f"--bodies={body_path}"]
    if "images" in bodies[0]:
        return [*options, "--path=/v1/images", "--max-latency-s=4"]
    return [*options, "--path=/v1/search"]


def measure_capacity(options: list[str], duration_s: float) -> int:
    """Return the closed-loop rate during `duration_s`, with the best number of connections."""

    def measure_rate(connection_count: int, duration_s: float = 3) -> int:
        rates = run_client([*options, f"--connections={connection_count}"], duration_s)
        return rates.get("complete", 0)

    return measure_rate(max((32, 256), key=measure_rate), duration_s)


def run_overload(
    cluster: Cluster, role: str, options: list[str], factor: float, arguments: argparse.Namespace
) -> Measurement:
    gateway = cluster.gateway
    probe = make_image(next(PROBE_IDS), merchant_id=PROBE_MERCHANT_ID)
    position = wait_until(lambda: gateway.upload_images([probe]), "upload")
    answer = gateway.search_until_complete(
        probe["vector"], min_log_position=position, **PROBE_FIELDS
    )
    assert probe["image_id"] in get_hit_ids(answer)
    capacity = measure_capacity(options, arguments.duration_s / 2)
    load_options = [
        *options,
        f"--rate={factor * capacity / arguments.clients}",
        *arguments.client_options,
    ]
    start_cpu_s = read_cpu_seconds(cluster, role)
    with ThreadPoolExecutor() as pool:
        loads = [
            pool.submit(run_client, load_options, arguments.duration_s, core)
            for core in CORES[-arguments.clients :]
        ]
        time.sleep(PROBE_DELAY_S)
        reply_s, delisting_s = time_delisting(gateway, probe["image_id"])
    role_cores = (read_cpu_seconds(cluster, role) - start_cpu_s) / arguments.duration_s
    # Machines drift.
    capacity = (capacity + measure_capacity(options, arguments.duration_s / 2)) // 2
    rates = sum((Counter(load.result()) for load in loads), Counter[str]())
    share = rates["complete"] / capacity
    print(
        f"{role=} {capacity=} {factor=} {share=:.2f} {reply_s=:.2f} {delisting_s=:.2f}",
        f"{role_cores=:.2f}",
        dict(rates),
    )
    has_passed = share > MIN_GOODPUT_SHARE and delisting_s < MAX_DELISTING_S
    return Measurement(f"{role}_{factor:g}x", share, has_passed)


def run_expensive_flood(cluster: Cluster, role: str, duration_s: float) -> list[Measurement]:
    """Offer half the capacity in default searches while 64 connections send random vectors."""
    options = make_client_options(cluster, "default", make_bodies(SCENARIOS[role], limit=10))
    fields = {"buyer": DEFAULT_BUYER, "tiers": "hot" if role == "hot" else "all", "limit": 100}
    bodies = [{"vector": make_vector(seed), "timeout_ms": 3000, **fields} for seed in range(200)]
    flood_options = make_client_options(cluster, "expensive", bodies)
    flood_options += ["--connections=64", "--max-latency-s=3"]
    rate = measure_capacity(options, 3) // 2
    measurements = []
    for has_same_key in (False, True):
        if has_same_key:
            flood_options[1] = options[1]
        with ThreadPoolExecutor() as pool:
            flood = pool.submit(run_client, flood_options, duration_s)
            ordinary = run_client([*options, f"--rate={rate}", "--connections=1000"], duration_s)
        print(f"{role=} {has_same_key=} {rate=} {ordinary=} expensive={flood.result()}")
        share = ordinary.get("complete", 0) / rate
        name = f"{role}_{'same' if has_same_key else 'other'}_key"
        # Nothing promises that a key is isolated from itself.
        measurements.append(Measurement(name, share, has_same_key or share > MIN_GOODPUT_SHARE))
    return measurements


def run_scenario(role: str, arguments: argparse.Namespace, directory: Path) -> list[Measurement]:
    scenario = SCENARIOS[role]
    node_counts = {"gateway": 1, "hot": arguments.replicas, "cold": arguments.replicas}
    settings = SETTINGS | {"partition.replicas": arguments.replicas}
    with LocalCluster(directory / role, settings, node_counts) as cluster:
        corpus = (f"--synthetic=0:{scenario.image_count}", f"--span-days={scenario.span_days}")
        cluster.run_cli("import", *corpus, timeout_s=1800)
        cluster.gateway.change_visibility([PROBE_MERCHANT_ID], mode="public")
        options = make_client_options(cluster, "ordinary", make_bodies(scenario))
        cluster.gateway.wait_for_builds()
        with confine_role(cluster, role, scenario.cpu_share, arguments.clients):
            results = [
                run_overload(cluster, role, options, factor, arguments)
                for factor in arguments.factors
            ]
            if role in ("hot", "cold") and arguments.isolation:
                results += run_expensive_flood(cluster, role, arguments.duration_s)
        return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--roles", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--factors", nargs="*", type=float, default=[3, 10])
    parser.add_argument("--isolation", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--replicas", type=int, default=1, help="nodes in each tier")
    parser.add_argument("--clients", type=int, default=1, help="load generators, a core each")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("client_options", nargs="*", help="after --: options of overload_client")
    arguments = parser.parse_args()
    if arguments.duration_s <= PROBE_DELAY_S + MAX_DELISTING_S:
        parser.error(
            f"--duration-s={arguments.duration_s} ends the load before the delisting is due"
        )
    if len(CORES) < 4:
        parser.error(f"needs 4 cores, got {len(CORES)}")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with tempfile.TemporaryDirectory() as directory:
        results = [
            result
            for role in arguments.roles
            for result in run_scenario(role, arguments, Path(directory))
        ]
    print(*(f"{result.name}={result.share:.2f}" for result in results))
    return 0 if all(result.has_passed for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
