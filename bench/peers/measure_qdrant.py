"""Measures Qdrant's engine under the price filters of `search_cost_benchmark --attributes`."""

import argparse
import json
import time
from pathlib import Path
from typing import Any

import numpy as np
import qdrant_edge as qdrant  # type: ignore[import-not-found]
from numpy.typing import NDArray

from peers.workload import RESULT_LIMIT, Workload

PERCENTAGES = (50, 5, 1, 0.1, 0.01)
BEAM_WIDTHS = (40, 80, 120, 160, 240, 320, 480)
MIN_SECONDS = 1
POINTS_PER_UPDATE = 10_000


def compute_prices(quantiles: Any) -> NDArray[np.int64]:
    return np.asarray(np.round(100 * np.exp(7 * quantiles)), np.int64)


def compute_row_prices(product_ids: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the prices of src/tools/synthetic/product_values.h."""
    key = ~product_ids + np.uint64(0x9E3779B97F4A7C15)
    key = (key ^ key >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    key = (key ^ key >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return compute_prices(((key ^ key >> np.uint64(31)) >> np.uint64(32)) / 2**32)


def open_shard(workload: Workload, prices: NDArray[np.int64]) -> Any:
    """Build the shard unless it is cached. Its payload index precedes its graph."""
    path = workload.directory / "qdrant"
    config = qdrant.EdgeConfig(
        vectors=qdrant.EdgeVectorParams(size=workload.base.shape[1], distance=qdrant.Distance.Dot),
        on_disk_payload=False,
        hnsw_config=qdrant.HnswIndexConfig(
            m=24,
            ef_construct=100,
            full_scan_threshold=10_000,
            max_indexing_threads=workload.thread_count,
        ),
        quantization_config=qdrant.ScalarQuantizationConfig(
            qdrant.ScalarType.Int8, always_ram=True
        ),
        optimizers=qdrant.EdgeOptimizersConfig(default_segment_number=1, max_segment_size=10**8),
        max_search_threads=1,
    )
    if path.exists():
        return qdrant.EdgeShard.load(str(path), config)
    path.mkdir()
    shard = qdrant.EdgeShard.create(str(path), config)
    shard.update(
        qdrant.UpdateOperation.create_field_index("price", qdrant.PayloadSchemaType.Integer)
    )
    for start in range(0, workload.row_count, POINTS_PER_UPDATE):
        points = [
            qdrant.Point(row, workload.base[row].tolist(), {"price": int(prices[row])})
            for row in range(start, min(start + POINTS_PER_UPDATE, workload.row_count))
        ]
        shard.update(qdrant.UpdateOperation.upsert_points(points))
    shard.optimize()
    shard.flush()
    return shard


def find_best_products(workload: Workload, ranked_rows: Any) -> set[int]:
    product_ids = dict.fromkeys(workload.product_ids[ranked_rows].tolist())
    return set(list(product_ids)[:RESULT_LIMIT])


def measure_filter(
    workload: Workload, shard: Any, prices: NDArray[np.int64], percentage: float
) -> None:
    """Print the recall and CPU time of rising beam widths. Grouping by product is not timed."""
    low, high = compute_prices(0.5 + np.array([-0.5, 0.5]) * percentage / 100).tolist()
    rows = np.flatnonzero((prices >= low) & (prices <= high))
    vectors = workload.base[rows]
    result_count = RESULT_LIMIT * workload.max_photo_count
    expected = [
        find_best_products(workload, rows[np.argsort(-(vectors @ query))[:result_count]])
        for query in workload.queries
    ]
    condition = qdrant.FieldCondition("price", range=qdrant.RangeFloat(gte=low, lte=high))
    for beam_width in BEAM_WIDTHS:
        requests = [
            qdrant.SearchRequest(
                qdrant.Query.Nearest(query.tolist()),
                result_count,
                filter=qdrant.Filter(must=[condition]),
                params=qdrant.SearchParams(
                    hnsw_ef=beam_width, quantization=qdrant.QuantizationSearchParams(rescore=True)
                ),
            )
            for query in workload.queries
        ]
        start_time = time.process_time()
        answers = []
        while time.process_time() - start_time < MIN_SECONDS:
            answers += [shard.search(request) for request in requests]
        cpu_us = (time.process_time() - start_time) * 1e6 / len(answers)
        found_count = sum(
            len(products & find_best_products(workload, [point.id for point in answer]))
            for products, answer in zip(expected, answers, strict=False)
        )
        recall = found_count / sum(map(len, expected))
        point = {"percent": percentage, "ef": beam_width, "recall": recall, "cpu_us": round(cpu_us)}
        print(json.dumps(point), flush=True)
        if recall >= 0.99:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of export_dataset")
    parser.add_argument("--threads", type=int, default=1, help="threads of the build")
    arguments = parser.parse_args()
    workload = Workload(arguments.directory, thread_count=arguments.threads)
    prices = compute_row_prices(workload.product_ids)
    shard = open_shard(workload, prices)
    for percentage in PERCENTAGES:
        measure_filter(workload, shard, prices, percentage)


if __name__ == "__main__":
    main()
