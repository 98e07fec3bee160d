"""Follows docs/upgrading.md under the evening peak, and checks every promise meanwhile."""

import argparse
import json
import time
from pathlib import Path

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.faults.peak_load import import_images, run_peak_load
from tests.harness.cluster import Cluster
from tests.harness.processes import KESTREL_BINARY
from tests.harness.served_cluster import ServedCluster

SETTINGS = {"partition.max_rows": 100_000, "controller.gc_delay_s": 10}
STOPPED_ROLES = ("builder", "controller")
RESTARTED_ROLES = ("hot", "cold", "log", "gateway")


def restart_node(cluster: Cluster, name: str, binary: Path) -> None:
    cluster.nodes[name].command[0] = str(binary)
    cluster.restart_nodes(name)
    cluster.run_cli("node", "wait", name, "--timeout=90")


def upgrade_nodes(cluster: Cluster, interval_s: float) -> None:
    """Run each combination of old and new nodes for `interval_s`."""
    stopped_names = [name for role in STOPPED_ROLES for name in cluster.get_node_names(role)]
    cluster.kill_nodes(*stopped_names)
    cluster.binary = KESTREL_BINARY
    for role in RESTARTED_ROLES:
        for name in cluster.get_node_names(role):
            print(f"{time.strftime('%T')} upgrading {name}", flush=True)
            restart_node(cluster, name, KESTREL_BINARY)
            time.sleep(interval_s)
    for name in stopped_names:
        restart_node(cluster, name, KESTREL_BINARY)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, help="`kestrel` of the previous release")
    parser.add_argument("directory", type=Path, help="new directory for the cluster and its logs")
    parser.add_argument("--images", type=int, default=400_000, help="size of the first import")
    parser.add_argument("--log-replicas", type=int, default=3, choices=(3, 5))
    parser.add_argument("--interval", type=float, default=5, help="seconds between restarts")
    arguments = parser.parse_args()
    with ServedCluster(
        arguments.directory.resolve() / "cluster",
        SETTINGS,
        {"log": arguments.log_replicas},
        arguments.old_binary.resolve(),
    ) as cluster:
        import_images(cluster, arguments.images)
        with (
            run_peak_load(cluster, arguments.images) as load_report,
            assert_promises(cluster, is_only_writer=False, sends_late_deletions=False),
        ):
            # The upgrade interrupts whatever builds these handoffs have started.
            with request_handoffs(cluster.gateways, 2):
                time.sleep(2 * arguments.interval)
            upgrade_nodes(cluster, arguments.interval)
            cluster.gateway.run_handoff(int(cluster.gateway.get_status()["commit_position"]))
            cluster.gateway.wait_for_builds()
    print("kestrel bench:", json.dumps({key: load_report[key] for key in ("searches", "writes")}))


if __name__ == "__main__":
    main()
