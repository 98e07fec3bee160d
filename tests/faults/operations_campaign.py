"""Operator procedures during faults and peak load: python3 -m tests.faults.operations_campaign."""

import argparse
import itertools
import json
import random
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal

from tests.checker.assertions import DEFAULT_BOUNDS
from tests.checker.check import check_history
from tests.checker.handoffs import request_handoffs
from tests.checker.history import save_history
from tests.checker.report import Bounds, Report, Violation
from tests.checker.workload import Workload
from tests.faults import membership_procedures as membership
from tests.faults.append_procedures import append_files
from tests.faults.backup_procedures import (
    back_up_during_faults,
    check_restored_backup,
    create_backup,
)
from tests.faults.campaign import Round, run_round
from tests.faults.export_procedures import check_exports, export_during_faults
from tests.faults.import_procedures import find_upload_differences, import_files
from tests.faults.key_procedures import create_key, revoke_keys, rotate_keys
from tests.faults.mechanism_counts import (
    count_filtered_reads,
    count_logged_events,
    count_shared_hosts,
    sample_id_filters,
)
from tests.faults.operator_session import STORE, TIMEOUT_S, OperatorSession, print_event
from tests.faults.partition_procedures import MAX_PARTITION_ROWS, evict_and_restart, split_and_join
from tests.faults.peak_load import WrongAnswerError, run_peak_load
from tests.faults.store_faults import STORE_FAULTS, SwitchedStore
from tests.harness.gateway import Gateway
from tests.harness.isolated_cluster import IsolatedCluster, SharedHostCluster
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY
from tests.harness.transport import ApiError

SETTINGS = {
    "partition.max_rows": MAX_PARTITION_ROWS,
    "hot.delta_positions": 1000,
    "cold.checkpoint_positions": 5000,
    "controller.join_delay_s": 1,
    "controller.gc_delay_s": 10,
    "controller.node_timeout_s": 5,
    "log.chunk_kb": 256,
    "log.scrub_interval_s": 1,
    "log.voter_timeout_s": membership.VOTER_TIMEOUT_S,
}
HANDOFF_INTERVAL_S = 5


def wait_for_outage_report(gateway: Gateway) -> Literal["store_error", "log_recovery"]:
    """Return how the status reports the outage. A log that has restarted waits for the store."""

    def find_report() -> Literal["store_error", "log_recovery"] | None:
        try:
            nodes = gateway.call_endpoint("GET", "/v1/status")["nodes"]
        except ApiError as error:
            if "recovery waits for the object store" in error.response.text:
                return "log_recovery"
            raise
        return "store_error" if any(node.get("store_error") for node in nodes) else None

    return wait_until(find_report, "the store's outage in the status", TIMEOUT_S)


def interrupt_store(session: OperatorSession) -> None:
    kind = session.random.choice(list(STORE_FAULTS))
    session.count_fault(kind)
    with session.overlap_faults({STORE}), session.store.inject_fault(kind):
        time.sleep(8)
        report = wait_for_outage_report(session.cluster.gateway)
    if report == "store_error":
        return
    # A log without a leader shows no nodes, so their errors need another outage.
    session.cluster.wait_until_ready(TIMEOUT_S)
    session.count_fault(kind)
    with session.store.inject_fault(kind):
        assert wait_for_outage_report(session.cluster.gateway) == "store_error"


def step_clock(session: OperatorSession) -> None:
    name = session.random.choice(list(session.cluster.nodes))
    session.count_fault("clock_step", name)
    run_round(session.cluster, Round([("clock_step", name)], 2), session.random)


def rotate_certificate(session: OperatorSession) -> None:
    session.count_fault("rotate_certificate")
    with session.overlap_faults():
        session.run_command("rotate-certificate", kill_after_s=session.random.uniform(0.01, 0.2))


PROCEDURES: dict[str, Callable[[OperatorSession], None]] = {
    "import": import_files,
    "append": append_files,
    "backup": back_up_during_faults,
    "export": export_during_faults,
    "revoke_keys": revoke_keys,
    "rotate_keys": rotate_keys,
    "rotate_certificate": rotate_certificate,
    "evict_and_restart": evict_and_restart,
    "split_and_join": split_and_join,
    "store_outage": interrupt_store,
    "clock_step": step_clock,
    "replace_log_replicas": membership.replace_log_replicas,
    "replace_other_nodes": membership.replace_other_nodes,
    "remove_and_add_nodes": membership.remove_and_add_nodes,
    "failed_addition": membership.fail_log_addition,
    "erase_log_replicas": membership.erase_log_replicas,
    "delete_log_files": membership.delete_log_files,
    "silence_log_replica": membership.silence_log_replica,
}


def draw_procedures(names: Sequence[str], seed: int, duration_s: float) -> Iterator[str]:
    """Yield each of `names` once, then further permutations until `duration_s` has passed."""
    generator = random.Random(seed)
    deadline = time.monotonic() + duration_s
    yield from generator.sample(names, len(names))
    while True:
        for name in generator.sample(names, len(names)):
            if time.monotonic() > deadline:
                return
            yield name


def run_procedures(session: OperatorSession, names: Iterable[str], seed: int) -> None:
    cluster = session.cluster
    session.handoff_pause_event.set()
    with run_peak_load(cluster, image_count=0) as load_report:
        with request_handoffs(
            cluster.gateways,
            HANDOFF_INTERVAL_S,
            rebuild_probability=0.1,
            pause_event=session.handoff_pause_event,
        ):
            create_key(session)  # Never revoked, so every restored cluster must accept it.
            for index, name in enumerate(names):
                # An import that follows a handoff has no hot rows.
                if index > 0 or name != "import":
                    session.handoff_pause_event.clear()
                    cluster.gateway.wait_for_watermark(1, TIMEOUT_S)
                print_event(name)
                session.random.seed(f"{seed}/{index}")
                PROCEDURES[name](session)
                cluster.wait_until_ready(TIMEOUT_S)
        print_event("last handoff")
        position = int(cluster.gateway.get_status()["commit_position"])
        cluster.gateway.request_handoff(position)
        cluster.gateway.wait_for_watermark(position, TIMEOUT_S)
    print("kestrel bench:", json.dumps({key: load_report[key] for key in ("searches", "writes")}))


def erase_derived_state(session: OperatorSession) -> None:
    """Leave only the log's disks and the store, from which every image must return."""
    cluster = session.cluster
    print_event("restart of every node, with empty disks except for the log")
    position = cluster.gateway.delete_images([2**64 - 1])
    image_count = sum(cluster.gateway.count_images(position))
    log_names = cluster.get_node_names("log")
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*log_names)
    cluster.restart_nodes(*(cluster.nodes.keys() - log_names), erase_disk=True)
    cluster.wait_until_ready(TIMEOUT_S)
    new_count = sum(cluster.gateway.count_images(position))
    assert new_count == image_count, f"{new_count=}, but {image_count=} before the restart"
    create_backup(session)  # Reads every record of the log and its archive.
    wait_until(lambda: cluster.gateway.get_status().get("healthy"), "a healthy status", TIMEOUT_S)


def run_operations_campaign(
    directory: Path,
    procedure_names: Iterable[str],
    seed: int = 0,
    log_replica_count: int = 3,
    should_trim: bool = True,
    bounds: Bounds = DEFAULT_BOUNDS,
    shares_hosts: bool = True,
    binary: Path = KESTREL_BINARY,
) -> list[Report]:
    """Return the reports of the history and of each restored backup.

    Raises AssertionError if a node or command crashes, or does not recover.
    """
    store = SwitchedStore(directory / "store")
    settings = SETTINGS | {"store.url": store.path, "log.trim": should_trim}
    node_counts = {"log": log_replica_count, "hot": 3, "cold": 3, "builder": 2}
    load_errors = []
    cluster_type = SharedHostCluster if shares_hosts else IsolatedCluster
    with cluster_type(directory / "cluster", settings, node_counts, binary=binary) as cluster:
        workload = Workload(cluster.gateways, seed)
        session = OperatorSession(cluster, store, workload, seed)
        shared_host_count = count_shared_hosts(session)
        try:
            with sample_id_filters(cluster.gateways) as filter_times, workload:
                try:
                    run_procedures(session, procedure_names, seed)
                except WrongAnswerError as error:
                    load_errors.append(f"kestrel bench: {error}")
                workload.stop_clients()
                erase_derived_state(session)
                differences = list(
                    find_upload_differences(cluster.gateway, session.uploaded_states)
                )
        finally:
            save_history(workload.history, directory / "history.jsonl")
            print(f"faults={session.fault_counts.total()}", dict(session.fault_counts))
    reports = [check_history(workload.history, bounds, is_only_writer=False)]
    for message in load_errors:
        reports[0].add_violation(Violation.WRONG_ANSWER, None, message)
    for message in differences:
        reports[0].add_violation(Violation.LOST_WRITE, None, f"--as-uploads: {message}")
    check_exports(session, reports[0])
    reports[0].counts.update(
        count_logged_events(cluster),
        shared_hosts=shared_host_count,
        **count_filtered_reads(workload.history, filter_times),
    )
    print(reports[0].format_verdict())
    for backup in session.backups:
        print_event(f"restore of {backup.request_text} at {backup.response_text}")
        reports.append(check_restored_backup(session, backup))
        print(reports[-1].format_verdict())
    return reports


def main() -> int:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and its logs")
    parser.add_argument("--seed", type=int, default=0, help="selects procedures, faults, requests")
    parser.add_argument(
        "--duration", type=float, default=480, help="seconds; each procedure runs at least once"
    )
    parser.add_argument("--log-replicas", type=int, default=3, choices=(3, 5))
    parser.add_argument(
        "--trim", action=argparse.BooleanOptionalAction, default=True, help="log.trim"
    )
    parser.add_argument(
        "--shared-hosts",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="run a hot and a cold node on each search host",
    )
    parser.add_argument("--procedures", nargs="+", choices=PROCEDURES, default=list(PROCEDURES))
    parser.add_argument(
        "--import-first", action="store_true", help="import before any handoff, into both tiers"
    )
    arguments = parser.parse_args()
    names = draw_procedures(arguments.procedures, arguments.seed, arguments.duration)
    reports = run_operations_campaign(
        arguments.directory.resolve(),
        itertools.chain(["import"] * arguments.import_first, names),
        arguments.seed,
        arguments.log_replicas,
        arguments.trim,
        shares_hosts=arguments.shared_hosts,
    )
    has_violations = any(report.violations for report in reports)
    print_event("campaign: FAIL" if has_violations else "campaign: PASS")
    return int(has_violations)


if __name__ == "__main__":
    sys.exit(main())
