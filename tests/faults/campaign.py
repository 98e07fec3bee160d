"""A seeded sequence of random faults under peak load: python3 -m tests.faults.campaign --help."""

import argparse
import json
import random
import time
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from tests.checker.assertions import DEFAULT_BOUNDS, assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.report import Bounds, Report
from tests.faults.injectors import ALL_FAULTS, FAULTS, MINORITY_ONLY_FAULTS
from tests.faults.peak_load import import_images, run_peak_load
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.served_cluster import DEFAULT_NODE_COUNTS

SETTINGS = {"partition.max_rows": 50_000, "controller.gc_delay_s": 10, "hot.delta_positions": 2000}
# A node may exit on a write error or on corruption. Its supervisor then restarts it.
FATAL_FAULTS = frozenset({"full_disk", "corrupt_disk"})
ZONES = ("zone-a", "zone-b", "zone-c")
ZONE_FAULTS = ("kill", "pause", "partition", "power_loss")


class Round(NamedTuple):
    """Faults that overlap for `duration_s`. A target is a node, role, zone, "leader" or "all"."""

    faults: Sequence[tuple[str, str]]  # (key of ALL_FAULTS, target)
    duration_s: float


def make_zone_settings(node_counts: Mapping[str, int]) -> dict[str, str]:
    return {
        f"{role}-{index}:node.zone": ZONES[index % len(ZONES)]
        for role, count in (DEFAULT_NODE_COUNTS | dict(node_counts)).items()
        for index in range(count)
    }


def draw_rounds(
    node_names: Sequence[str],
    seed: int,
    fault_count: int,
    kinds: Collection[str] = FAULTS,
    zones: Sequence[str] = (),
) -> Iterator[Round]:
    """Each fault of a round hits another role, so that no node has two faults at once."""
    generator = random.Random(seed)
    role_weights = {"log": 4, "hot": 3, "cold": 3, "gateway": 2, "controller": 2, "builder": 1}
    while fault_count > 0:
        faults = []
        roles = generator.choices(list(role_weights), list(role_weights.values()), k=3)
        for role in dict.fromkeys(roles[: generator.randint(1, 3)]):
            kind = generator.choice(list(kinds))
            targets = [name for name in node_names if name.startswith(role)] * 3
            targets += ["leader"] * 6 if role == "log" else []
            targets += [] if kind in MINORITY_ONLY_FAULTS and role == "log" else [role]
            faults.append((kind, generator.choice(targets)))
        if generator.random() < 0.04:
            faults = [(generator.choice(("kill", "power_loss")), "all")]
        if zones and generator.random() < 0.1:
            faults = [(generator.choice(ZONE_FAULTS), generator.choice(zones))]
        # A clock step begins with a restart, which needs the other nodes to be healthy.
        faults = faults[:1] + [fault for fault in faults[1:] if fault[0] != "clock_step"]
        fault_count -= len(faults)
        yield Round(faults, generator.choice((0.3, 1, 2, 6)))


def resolve_target(cluster: IsolatedCluster, target: str) -> list[str]:
    if target == "leader":
        return [cluster.gateway.get_log_leader()]
    return [
        name
        for name, node in cluster.nodes.items()
        if target in (name, node.role, cluster.settings.get(f"{name}:node.zone"), "all")
    ]


def run_round(cluster: IsolatedCluster, fault_round: Round, generator: random.Random) -> None:
    faults = [(kind, resolve_target(cluster, target)) for kind, target in fault_round.faults]
    print(f"{time.strftime('%T')} {fault_round.duration_s} s {faults}", flush=True)
    with ExitStack() as stack:
        for kind, names in faults:
            stack.enter_context(ALL_FAULTS[kind](cluster, names, generator))
        time.sleep(fault_round.duration_s)
    may_exit = {name for kind, names in faults if kind in FATAL_FAULTS for name in names}
    cluster.wait_until_ready(restartable_nodes=may_exit)


def run_campaign(
    cluster: IsolatedCluster,
    rounds: Iterable[Round],
    seed: int = 0,
    image_count: int = 100_000,
    bounds: Bounds = DEFAULT_BOUNDS,
    handoff_interval_s: float = 2,
) -> Report:
    """Inject `rounds` during peak load and repeated handoffs, and check every promise."""
    import_images(cluster, image_count)
    with (
        run_peak_load(cluster, image_count) as load_report,
        assert_promises(cluster, bounds, is_only_writer=False, seed=seed) as run,
    ):
        with request_handoffs(cluster.gateways, handoff_interval_s, rebuild_probability=0.1):
            for index, fault_round in enumerate(rounds):
                run_round(cluster, fault_round, random.Random(f"{seed}/{index}"))
        # No fault may leave builds stuck.
        cluster.gateway.run_handoff(int(cluster.gateway.get_status()["commit_position"]))
    print("kestrel bench:", json.dumps({key: load_report[key] for key in ("searches", "writes")}))
    return run.report


def main() -> None:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and its logs")
    parser.add_argument("--seed", type=int, default=0, help="selects the faults and requests")
    parser.add_argument("--faults", type=int, default=400, help="number of faults")
    parser.add_argument("--images", type=int, default=100_000, help="size of the first import")
    parser.add_argument("--log-replicas", type=int, default=3, choices=(3, 5))
    parser.add_argument("--handoff-interval", type=float, default=5, help="seconds")
    arguments = parser.parse_args()
    node_counts = {"log": arguments.log_replicas, "hot": 3, "cold": 3, "builder": 2}
    settings = {
        **SETTINGS,
        **make_zone_settings(node_counts),
        "partition.max_rows": 200_000,
        "controller.node_timeout_s": 5,
        "gateway.drain_s": 2,
    }
    with IsolatedCluster(
        arguments.directory.resolve() / "cluster", settings, node_counts
    ) as cluster:
        rounds = list(
            draw_rounds(list(cluster.nodes), arguments.seed, arguments.faults, ALL_FAULTS, ZONES)
        )
        run_campaign(
            cluster,
            rounds,
            arguments.seed,
            arguments.images,
            handoff_interval_s=arguments.handoff_interval,
        )
    fault_counts = Counter(kind for fault_round in rounds for kind, _ in fault_round.faults)
    print(f"faults={fault_counts.total()}", dict(fault_counts))


if __name__ == "__main__":
    main()
