"""Erasures in the history checker, while rows move and nodes restart."""

import math

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.model import ERASURES_PATH
from tests.checker.report import Bounds
from tests.integration.erased_catalog import wait_until_done


@pytest.mark.parametrize("uses_attributes", [False, True])
def test_erasures_change_no_other_answer(start_cluster, uses_attributes):
    """Only without attributes does the workload erase a merchant without naming its products."""
    cluster = start_cluster({"partition.max_rows": 200, "log.chunk_kb": 16})
    bounds = Bounds(searchable_p95_s=math.inf)
    with (
        assert_promises(
            cluster, bounds, uses_attributes=uses_attributes, sends_erasures=True
        ) as run,
        request_handoffs(cluster.gateways, 2),
    ):
        run.wait_for_writes(200)
        cluster.restart_nodes(cluster.gateway.get_log_leader(), "builder-0")
        cluster.wait_until_ready()
        history = run.workload.history
        first = next(row for row in history if row.path == ERASURES_PATH and row.status == 200)
        wait_until_done(cluster.gateway, first.parse_response()["id"])
        # These start from redacted files, while later erasures run.
        cluster.restart_nodes("log-1", "hot-0", "cold-0", erase_disk=True)
        cluster.wait_until_ready()
        run.wait_for_writes(100)
    assert run.report.counts["erasures"] > 1
