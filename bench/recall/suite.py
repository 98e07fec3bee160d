"""Takes a corpus through a cluster's life cycle, and measures every query class at each stage.

hot, uploaded  A tenth of the images, or all but 400,000, are imported. The rest are uploaded.
hot, snapshot  Builders have replaced every hot graph.
hot, split     `partition.max_rows` is lowered, so the partitions split.
cold           Every image is handed off.
"""

import time
from bisect import bisect_right
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from pathlib import Path

import numpy as np

from tests.harness.cluster import Cluster
from tests.harness.gateway import MAX_WRITE_ITEMS
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until

from .corpus import Corpus, Ids
from .exact import Truth, find_nearest_products
from .query_classes import Json, QueryClass

MIN_RECALL = 0.96
LOW_RECALL = 0.5
MAX_LOW_RECALL_SHARE = 0.01
MAX_MISSING_BEST_SHARE = 0.01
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
    missing_best_share: float  # Of the answers that lack the best match.
    cpu_us: float
    distances: float
    page_reads: float
    partitions: float

    def meets_targets(self) -> bool:
        return (
            self.recall >= MIN_RECALL
            and self.low_recall_share < MAX_LOW_RECALL_SHARE
            and self.missing_best_share < MAX_MISSING_BEST_SHARE
        )


def read_search_cpu_us(cluster: Cluster) -> float:
    pids = [node.pid for node in cluster.nodes.values() if node.role in ("hot", "cold")]
    # The ID that clock_getcpuclockid returns. Unlike a list of threads, it includes those that end.
    return sum(time.clock_gettime_ns((~pid << 3) | 2) for pid in pids if pid is not None) / 1000


def write_in_batches(write_batch: Callable[[list[int]], int], ids: list[int]) -> None:
    """Repeat a batch that gets 429."""
    for start in range(0, len(ids), MAX_WRITE_ITEMS):
        wait_until(partial(write_batch, ids[start : start + MAX_WRITE_ITEMS]), "an accepted write")


def get_product_ids(answer: Json) -> Ids:
    return np.array([int(hit["product_id"]) for hit in answer["hits"]], np.uint64)


def find_time_bound(cluster: Cluster, corpus: Corpus, row_index: int) -> tuple[str, int]:
    """Return the upload time of the row, and the index of the first row with a later one."""

    def get_upload_time(index: int) -> datetime:
        path = f"/v1/images/{corpus.image_ids[index]}"
        image = wait_until(partial(cluster.gateway.call_endpoint, "GET", path), "a lookup")
        return datetime.fromisoformat(image["uploaded_at"])

    upload_time = get_upload_time(row_index)
    first_row = bisect_right(
        range(len(corpus.vectors)), upload_time, row_index, key=get_upload_time
    )
    return upload_time.isoformat(), first_row


def find_truth(corpus: Corpus, request: Json, first_row: int) -> Truth:
    scores = corpus.vectors @ np.array(request["vector"], np.float32)
    scores[:first_row] = -np.inf
    excluded_ids = np.array(request.get("exclude_product_ids", []), np.uint64)
    scores[np.isin(corpus.product_ids, excluded_ids)] = -np.inf
    return find_nearest_products(corpus, scores, request["limit"])


def measure_class(
    cluster: Cluster, corpus: Corpus, stage: str, query_class: QueryClass
) -> Measurement:
    gateway = cluster.gateway
    write_in_batches(gateway.delist_products, query_class.delisted_product_ids)
    position = int(gateway.get_status()["commit_position"])
    gateway.count_images(position)

    def send_search(request: Json) -> Json:
        return gateway.search_until_complete(**request, timeout_ms=3000, min_log_position=position)

    def request_next_page(request: Json) -> Json:
        excluded_ids = get_product_ids(send_search(request)).tolist()
        return request | {
            "exclude_product_ids": request.get("exclude_product_ids", []) + excluded_ids
        }

    requests, first_row = query_class.requests, 0
    if query_class.uploaded_after_row is not None:
        upload_time, first_row = find_time_bound(cluster, corpus, query_class.uploaded_after_row)
        requests = [request | {"uploaded_after": upload_time} for request in requests]
    for _ in range(query_class.page_count - 1):
        requests = list(map(request_next_page, requests))
    start_cpu_us = read_search_cpu_us(cluster)
    answers = list(map(send_search, requests))
    cpu_us = (read_search_cpu_us(cluster) - start_cpu_us) / len(answers)
    write_in_batches(gateway.relist_products, query_class.delisted_product_ids)

    truths = query_class.truths or [find_truth(corpus, request, first_row) for request in requests]
    results = list(zip(truths, map(get_product_ids, answers), strict=True))
    recalls = np.array([truth.compute_recall(product_ids) for truth, product_ids in results])
    lacks_best = [truth.lacks_best_match(product_ids) for truth, product_ids in results]
    distances, page_reads, partitions = (
        float(np.mean([answer["stats"][name] for answer in answers]))
        for name in ("distances", "page_reads", "partitions_searched")
    )
    return Measurement(
        stage=stage,
        query_class=query_class.name,
        query_count=len(answers),
        recall=float(recalls.mean()),
        low_recall_share=float((recalls < LOW_RECALL).mean()),
        missing_best_share=float(np.mean(lacks_best)),
        cpu_us=cpu_us,
        distances=distances,
        page_reads=page_reads,
        partitions=partitions,
    )


def get_id_columns(corpus: Corpus) -> dict[str, Ids]:
    return {
        "image_id": corpus.image_ids,
        "product_id": corpus.product_ids,
        "merchant_id": corpus.merchant_ids,
        "category_id": corpus.category_ids,
    }


def import_rows(cluster: Cluster, corpus: Corpus, row_count: int, partition_count: int) -> None:
    vector_path, csv_path = (cluster.directory / name for name in ("rows.npy", "rows.csv"))
    np.save(vector_path, corpus.vectors[:row_count])
    columns = get_id_columns(corpus)
    ids = np.column_stack(list(columns.values()))[:row_count]
    np.savetxt(csv_path, ids, "%d", ",", header=",".join(columns), comments="")
    arguments = ["--vectors", vector_path, "--csv", csv_path, "--hot-partitions", partition_count]
    cluster.run_cli("import", *arguments, timeout_s=BUILD_TIMEOUT_S)
    vector_path.unlink()


def upload_rows(cluster: Cluster, corpus: Corpus, first_row: int) -> None:
    columns = get_id_columns(corpus) | {"vector": corpus.vectors}
    for start in range(first_row, len(corpus.vectors), MAX_WRITE_ITEMS):
        values = (column[start : start + MAX_WRITE_ITEMS].tolist() for column in columns.values())
        images = [dict(zip(columns, row, strict=True)) for row in zip(*values, strict=True)]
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
    corpus: Corpus,
    directory: Path,
    query_classes: list[QueryClass],
    partition_count: int,
    thread_count: int = 2,
) -> Iterator[Measurement]:
    """Run a cluster in `directory`. Only its thread count and partition size are not defaults."""
    with LocalCluster(directory, {"node.threads": thread_count}) as cluster:
        cluster.gateway.change_visibility(np.unique(corpus.merchant_ids).tolist(), mode="public")
        if changes := [change for item in query_classes for change in item.visibility_changes]:
            cluster.gateway.write_items("/v1/merchants/visibility", "changes", changes)
        for stage in advance_stages(cluster, corpus, partition_count):
            for query_class in query_classes:
                yield measure_class(cluster, corpus, stage, query_class)
