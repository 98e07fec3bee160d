"""Takes a corpus through a cluster's life cycle, and measures every query class at each stage."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from tests.harness.cluster import Cluster
from tests.harness.gateway import MAX_WRITE_ITEMS
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until

from .corpus import Corpus
from .query_classes import QueryClass, make_query_classes

MIN_RECALL = 0.96
LOW_RECALL = 0.5
MAX_LOW_RECALL_SHARE = 0.01
# Below hot.max_replay_rows, so that no snapshot replaces the graphs that uploads built.
MAX_UPLOADED_ROWS = 400_000
BUILD_TIMEOUT_S = 3600


@dataclass
class Measurement:
    """Costs are means per search. `cpu_us` is that of the hot and cold nodes."""

    stage: str
    query_class: str
    query_count: int
    recall: float
    low_recall_share: float
    cpu_us: float
    distances: float
    page_reads: float
    partitions: float

    def meets_targets(self) -> bool:
        return self.recall >= MIN_RECALL and self.low_recall_share < MAX_LOW_RECALL_SHARE


def read_search_cpu_us(cluster: Cluster) -> float:
    pids = [node.pid for node in cluster.nodes.values() if node.role in ("hot", "cold")]
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


def write_in_batches(write_batch: Callable[[list[int]], int], ids: list[int]) -> None:
    """Repeat a batch that gets 429."""
    for start in range(0, len(ids), MAX_WRITE_ITEMS):
        wait_until(partial(write_batch, ids[start : start + MAX_WRITE_ITEMS]), "an accepted write")


def measure_class(cluster: Cluster, stage: str, query_class: QueryClass) -> Measurement:
    gateway = cluster.gateway
    write_in_batches(gateway.delist_products, query_class.delisted_product_ids)
    position = int(gateway.get_status()["commit_position"])
    gateway.count_images(position)
    start_cpu_us = read_search_cpu_us(cluster)
    answers = [
        gateway.search_until_complete(**request, timeout_ms=3000, min_log_position=position)
        for request in query_class.requests
    ]
    cpu_us = (read_search_cpu_us(cluster) - start_cpu_us) / len(answers)
    write_in_batches(gateway.relist_products, query_class.delisted_product_ids)
    recalls = np.array(
        [
            truth.compute_recall(
                np.array([int(hit["product_id"]) for hit in answer["hits"]], np.uint64)
            )
            for truth, answer in zip(query_class.truths, answers, strict=True)
        ]
    )
    costs = [
        float(np.mean([answer["stats"][name] for answer in answers]))
        for name in ("distances", "page_reads", "partitions_searched")
    ]
    recall, low_share = float(recalls.mean()), float((recalls < LOW_RECALL).mean())
    return Measurement(stage, query_class.name, len(answers), recall, low_share, cpu_us, *costs)


def import_rows(cluster: Cluster, corpus: Corpus, row_count: int, partition_count: int) -> None:
    vector_path, csv_path = (cluster.directory / name for name in ("rows.npy", "rows.csv"))
    np.save(vector_path, corpus.vectors[:row_count])
    ids = np.column_stack([corpus.image_ids, corpus.product_ids, corpus.merchant_ids])[:row_count]
    np.savetxt(csv_path, ids, "%d", ",", header="image_id,product_id,merchant_id", comments="")
    arguments = ["--vectors", vector_path, "--csv", csv_path, "--hot-partitions", partition_count]
    cluster.run_cli("import", *arguments, timeout_s=BUILD_TIMEOUT_S)
    vector_path.unlink()


def upload_rows(cluster: Cluster, corpus: Corpus, first_row: int) -> None:
    for start in range(first_row, len(corpus.vectors), MAX_WRITE_ITEMS):
        columns = (corpus.image_ids, corpus.product_ids, corpus.merchant_ids, corpus.vectors)
        images = [
            dict(zip(("image_id", "product_id", "merchant_id", "vector"), row, strict=True))
            for row in zip(
                *(column[start : start + MAX_WRITE_ITEMS].tolist() for column in columns),
                strict=True,
            )
        ]
        wait_until(partial(cluster.gateway.upload_images, images), "an accepted upload")


def wait_until_indexed(cluster: Cluster, min_partition_count: int, tier: str) -> None:
    def is_indexed() -> bool:
        status = cluster.gateway.get_status()
        return (
            status["pending_builds"] == 0
            and status["partitions"][tier] >= min_partition_count
            and not any(node["metrics"].get("unlinked_rows") for node in status["nodes"])
        )

    wait_until(is_indexed, f"{min_partition_count} indexed {tier} partitions", BUILD_TIMEOUT_S)


def advance_stages(cluster: Cluster, corpus: Corpus, partition_count: int) -> Iterator[str]:
    """Yield the name of each stage when the cluster has reached it."""
    row_count = len(corpus.vectors)
    imported_count = max(row_count // 10, row_count - MAX_UPLOADED_ROWS)
    import_rows(cluster, corpus, imported_count, partition_count)
    upload_rows(cluster, corpus, imported_count)
    wait_until_indexed(cluster, partition_count, "hot")
    yield "hot, uploaded"

    cluster.gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
    wait_until_indexed(cluster, partition_count, "hot")
    yield "hot, snapshot"

    cluster.stop_cluster()
    cluster.settings["partition.max_rows"] = row_count * 2 // (3 * partition_count)
    cluster.start_cluster()
    wait_until_indexed(cluster, partition_count + 1, "hot")
    yield "hot, split"

    position = int(cluster.gateway.get_status()["commit_position"])
    cluster.gateway.request_handoff(position)
    cluster.gateway.wait_for_watermark(position, BUILD_TIMEOUT_S)
    wait_until_indexed(cluster, partition_count + 1, "cold")
    yield "cold"


def measure_corpus(
    corpus: Corpus, directory: Path, query_count: int, partition_count: int, thread_count: int = 2
) -> Iterator[Measurement]:
    """Run a cluster in `directory`. Only its thread count and partition size are not defaults."""
    query_classes = list(make_query_classes(corpus, query_count))
    with LocalCluster(directory, {"node.threads": thread_count}) as cluster:
        cluster.gateway.change_visibility(np.unique(corpus.merchant_ids).tolist(), mode="public")
        changes = [change for item in query_classes for change in item.visibility_changes]
        cluster.gateway.write_items("/v1/merchants/visibility", "changes", changes)
        for stage in advance_stages(cluster, corpus, partition_count):
            for query_class in query_classes:
                yield measure_class(cluster, stage, query_class)
