"""Every kind of fault on every role, during the evening peak and repeated handoffs."""

import math

import pytest

from tests.checker.report import Bounds
from tests.faults.campaign import SETTINGS, Round, draw_rounds, run_campaign
from tests.harness.isolated_cluster import IsolatedCluster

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
