"""Every kind of fault on every role, during the evening peak and repeated handoffs."""

import math
import random
import signal
from contextlib import contextmanager

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.report import Bounds
from tests.faults.campaign import SETTINGS, Round, draw_rounds, run_campaign
from tests.faults.injectors import cut_power
from tests.faults.peak_load import import_images, run_peak_load
from tests.harness.handoff_steps import HANDOFF_STEPS, hold_handoff
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.polling import wait_until

FAULT_GROUPS = {
    "process": ["kill", "pause", "power_loss", "clock_step"],
    "network": ["partition", "drop_inbound", "drop_outbound"],
    "disk": ["empty_disk", "old_disk", "slow_disk", "full_disk", "corrupt_disk"],
}
# These outlast the 5 s within which a removal must take effect.
LONG_FAULTS = {"pause", "partition", "drop_inbound", "drop_outbound"}
# No upload can become searchable while the whole hot tier is down.
OUTAGE_BOUNDS = Bounds(searchable_p95_s=math.inf)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(SETTINGS, IsolatedCluster)


@pytest.mark.parametrize("group", FAULT_GROUPS)
@pytest.mark.parametrize("targets", ["leader", "hot-0 cold-0", "gateway-1 controller builder"])
def test_promises_hold_under_each_fault(cluster, targets, group):
    rounds = []
    for kind in FAULT_GROUPS[group]:
        faults = [(kind, target) for target in targets.split()]
        if kind == "clock_step":
            rounds += [Round([fault], 3) for fault in faults]
        else:
            rounds.append(Round(faults, 6 if kind in LONG_FAULTS else 3))
    run_campaign(cluster, rounds)


def test_promises_hold_when_every_node_fails_at_once(cluster):
    rounds = [Round([(kind, "all")], 1) for kind in ("power_loss", "kill", "power_loss")]
    run_campaign(cluster, rounds, bounds=OUTAGE_BOUNDS)


def test_promises_hold_in_a_random_campaign(cluster):
    rounds = draw_rounds(list(cluster.nodes), seed=1, fault_count=20)
    run_campaign(cluster, rounds, seed=1, bounds=OUTAGE_BOUNDS)


@contextmanager
def run_checked_peak_load(cluster, bounds, image_count=20_000):
    import_images(cluster, image_count)
    with (
        run_peak_load(cluster, image_count),
        assert_promises(cluster, bounds, is_only_writer=False) as run,
    ):
        yield run


def test_promises_hold_through_a_power_loss_at_each_handoff_step(cluster):
    with run_checked_peak_load(cluster, OUTAGE_BOUNDS):
        for step in HANDOFF_STEPS:
            position = int(cluster.gateway.get_status()["commit_position"])
            with (
                hold_handoff(cluster, position, step),
                cut_power(cluster, list(cluster.nodes), random.Random(0)),
            ):
                pass
            cluster.gateway.wait_for_watermark(position)
            cluster.wait_until_ready()


def test_promises_hold_while_a_stalled_build_lets_the_hot_tier_fill(start_cluster):
    cluster = start_cluster({"hot.capacity_rows": 15_000}, IsolatedCluster)
    with run_checked_peak_load(cluster, Bounds(failed_search_fraction=0.001)) as run:
        cluster.pause_nodes("builder-0")
        wait_until(
            lambda: any(
                row.path == "/v1/images" and row.status == 429 for row in run.workload.history
            ),
            "rejected upload",
            timeout_s=120,
        )
        run.wait_for_writes(150)
        cluster.resume_nodes("builder-0")
        full_count = sum(cluster.gateway.count_images())
        wait_until(lambda: sum(cluster.gateway.count_images()) > full_count, "accepted uploads")


def test_promises_hold_through_a_rolling_restart(start_cluster):
    cluster = start_cluster(SETTINGS | {"gateway.drain_s": 0}, IsolatedCluster)
    with run_checked_peak_load(cluster, Bounds()):
        for name in cluster.nodes:
            cluster.kill_nodes(name, signal_number=signal.SIGTERM)
            cluster.start_nodes(name)
            cluster.wait_until_ready()
