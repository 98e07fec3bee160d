"""Shows that the checker detects broken servers: python3 -m tests.faults.mutants DIRECTORY.

Each mutant is one substitution in a copy of the source tree. It runs through the same faults, or
the same import, as the unchanged build, which must pass.
"""

import argparse
import math
import random
import shutil
import sys
import time
from pathlib import Path
from typing import NamedTuple

from tests.checker.check import check_history
from tests.checker.report import Bounds, Report, Violation
from tests.checker.workload import Workload
from tests.faults.injectors import FAULTS
from tests.faults.operations_campaign import run_operations_campaign
from tests.harness.handoff_steps import hold_handoff
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.processes import CORE_COUNT, REPOSITORY_ROOT, run_command


class Mutation(NamedTuple):
    path: str
    original: str
    replacement: str
    expected_violation: Violation
    needs_import: bool = False

    def apply_to(self, source: str) -> str:
        if (count := source.count(self.original)) != 1:
            raise ValueError(f"{self.path} contains {self.original!r} {count} times, expected 1")
        return source.replace(self.original, self.replacement)


MUTATIONS = {
    "acknowledgement_before_quorum": Mutation(
        "src/roles/log/raft/consensus_leader.cc",
        "get_acknowledged_value(log_.get_durable_index(), &Progress::match_index)",
        "log_.get_durable_index()",
        Violation.LOST_WRITE,
    ),
    "mask_dropped_in_rebuild": Mutation(
        "src/roles/builder/change_set.cc",
        "if (!selects_image_ || selects_image_(id))",
        "if (run.is_upload)",
        Violation.REMOVED_ITEM_SHOWN,
    ),
    "hot_tier_includes_watermark": Mutation(
        "src/index/hot/index_data.cc",
        "count_rows_up_to(view.after_position)",
        "count_rows_up_to(view.after_position - (view.after_position > 0))",
        Violation.BOTH_TIERS_OR_NEITHER,
    ),
    "hot_tier_skips_one_position": Mutation(
        "src/roles/search_node/read_executor.cc",
        "? request.watermark() :",
        "? request.watermark() + 1 :",
        Violation.BOTH_TIERS_OR_NEITHER,
    ),
    "no_freshness_check": Mutation(
        "src/roles/gateway/query/freshness.cc",
        "return get_staleness_ms(",
        "return true || get_staleness_ms(",
        Violation.STALE_ANSWER,
    ),
    "false_coverage": Mutation(
        "src/roles/gateway/query/read_plan.cc",
        "outcomes[tier] = active_tiers_[tier]->get_outcome();",
        "outcomes[tier] = tier == Tier::kCold ? TierOutcome{RangeStatus::kCovered}"
        " : active_tiers_[tier]->get_outcome();",
        Violation.OVERSTATED_COVERAGE,
    ),
    "import_undoes_deletes": Mutation(
        "src/cluster/manifest/task_factory.cc",
        "row_set.set_reflected_position(0);",
        "row_set.set_reflected_position(last_position + 1'000'000);",
        Violation.REMOVED_ITEM_SHOWN,
        needs_import=True,
    ),
    "import_undoes_relistings": Mutation(
        "src/cluster/record/import_overrides.cc",
        "return relisted_product_ids_.contains(item.owner_id);",
        "return false;",
        Violation.LOST_WRITE,
        needs_import=True,
    ),
    "import_undoes_revocations": Mutation(
        "src/cluster/record/import_overrides.cc",
        "revocations_.emplace(merchant_id, id);",
        "revocations_.emplace(0, id);",
        Violation.LOST_WRITE,
        needs_import=True,
    ),
    "aborted_import_keeps_its_rules": Mutation(
        "src/cluster/log_client/log_state.cc",
        "finish_staging(pending_import_id, *manifest, rules,",
        "if (staged_rules && !manifest->has_pending_import()) rules = *staged_rules;\n  "
        "finish_staging(pending_import_id, *manifest, rules,",
        Violation.HIDDEN_ITEM_SHOWN,
        needs_import=True,
    ),
}


def build_binary(tree: Path, mutation: Mutation | None, job_count: int) -> Path:
    """Build `tree` with at most one mutation. Unchanged files keep their modification time."""
    for path in {each.path for each in MUTATIONS.values()}:
        source = (REPOSITORY_ROOT / path).read_text()
        if mutation and mutation.path == path:
            source = mutation.apply_to(source)
        if source != (tree / path).read_text():
            (tree / path).write_text(source)
    build_directory = tree / "build/release"
    run_command("ninja", "-C", build_directory, f"-j{job_count}", "kestrel", timeout_s=None)
    return build_directory / "bin/kestrel"


def find_position_inside_upload(workload: Workload) -> int:
    """Return the position of a recent image that is followed by another image."""
    return max(
        int(exchange.parse_response()["log_position"]) - 1
        for exchange in workload.history
        if exchange.path == "/v1/images"
        and exchange.status == 200
        and len(exchange.parse_request()["images"]) > 1
    )


def destroy_leader_without_followers(cluster: IsolatedCluster) -> None:
    """Lose every write that only the leader has saved."""
    leader = cluster.gateway.get_log_leader()
    cluster.pause_nodes(*set(cluster.get_node_names("log")) - {leader})
    time.sleep(2)
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.nodes[leader].data_directory)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()


def check_binary(binary: Path, directory: Path) -> Report:
    with (
        IsolatedCluster(directory / "cluster", binary=binary) as cluster,
        Workload(cluster.gateways) as workload,
    ):
        gateway = cluster.gateway
        for _ in range(5):
            time.sleep(2)
            with hold_handoff(cluster, find_position_inside_upload(workload), "committed"):
                time.sleep(1)
        gateway.run_rebuild()
        for kind, names, duration_s in (
            ("partition", ["gateway-1", "hot-1", "cold-1"], 12),
            ("pause", cluster.get_node_names("cold"), 2),
        ):
            with FAULTS[kind](cluster, names, random.Random(0)):
                time.sleep(duration_s)
            cluster.wait_until_ready()
        destroy_leader_without_followers(cluster)
    return check_history(workload.history, Bounds(searchable_p95_s=math.inf), is_only_writer=True)


def check_import(binary: Path, directory: Path) -> Report:
    return run_operations_campaign(directory, ["import"], seed=1, binary=binary)[0]


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path, help="new directory for the build and clusters")
    parser.add_argument("--jobs", type=int, default=CORE_COUNT, help="parallel compilations")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    tree = directory / "tree"
    shutil.copytree(REPOSITORY_ROOT, tree, ignore=shutil.ignore_patterns(".*", "build", "dist"))
    run_command("cmake", "-S", tree, "--preset=release")
    failure_count = 0
    runs = [
        ("unchanged", None, False),
        ("unchanged_import", None, True),
        *((name, mutation, mutation.needs_import) for name, mutation in MUTATIONS.items()),
    ]
    for name, mutation, needs_import in runs:
        check = check_import if needs_import else check_binary
        report = check(build_binary(tree, mutation, arguments.jobs), directory / name)
        counts = {str(kind): len(messages) for kind, messages in report.violations.items()}
        is_expected = mutation.expected_violation in counts if mutation else not counts
        print(f"{name}: {'as expected' if is_expected else 'UNEXPECTED'} {counts}", flush=True)
        failure_count += not is_expected
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
