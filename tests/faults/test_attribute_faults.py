"""Attributes, filters and kept images in the history checker, while rows move and nodes restart."""

import math

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.report import Bounds


def test_filters_hold_through_handoffs_rebuilds_splits_and_restarts(start_cluster):
    cluster = start_cluster({"partition.max_rows": 200})
    with (
        assert_promises(cluster, Bounds(searchable_p95_s=math.inf), uses_attributes=True) as run,
        request_handoffs(cluster.gateways, 0.5, rebuild_probability=0.2),
    ):
        for names, erases_disk in [
            (["hot-0", "cold-0"], False),
            (["hot-1", "cold-1", "gateway-1"], True),
            ([cluster.gateway.get_log_leader()], False),
        ]:
            run.wait_for_writes(200)
            cluster.restart_nodes(*names, erase_disk=erases_disk)
            cluster.wait_until_ready()
        run.wait_for_writes(200)
    assert run.report.handoff_count >= 2
    assert run.report.counts["filtered_hits"] > 0
    assert run.report.counts["kept_images"] > 0
