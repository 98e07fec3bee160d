"""The files that export_dataset writes, and recall by product."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from recall.corpus import read_matrix

RESULT_LIMIT = 10
TARGET_RECALLS = (0.95, 0.98)
MIN_POINT_SECONDS = 5


@dataclass
class Workload:
    """One exported data set. Peers cache their indexes in its directory."""

    directory: Path
    binary_directory: Path = Path("build/release/bin")
    thread_count: int = 1

    @property
    def row_count(self) -> int:
        return len(self.base)

    @cached_property
    def base(self) -> NDArray[np.float32]:
        return read_matrix(self.directory / "base.fbin", np.float32)

    @cached_property
    def queries(self) -> NDArray[np.float32]:
        return np.array(read_matrix(self.directory / "queries.fbin", np.float32))

    @cached_property
    def product_ids(self) -> NDArray[np.uint64]:
        return read_matrix(self.directory / "products.u64bin", np.uint64)[:, 0]

    @cached_property
    def max_photo_count(self) -> int:
        return int(np.unique(self.product_ids, return_counts=True)[1].max())

    @property
    def max_result_count(self) -> int:
        """This many rows always hold enough products, and leave a rerank some choice."""
        return RESULT_LIMIT * (self.max_photo_count + 1)

    @property
    def default_quality_path(self) -> Path:
        """Holds the recall and the share of missing best matches of Kestrel's defaults."""
        return self.directory / "default_quality.json"

    def get_dataset_options(self) -> list[str]:
        """Return the options with which a C++ benchmark reads these rows and queries."""
        return [
            f"--dataset={self.directory.resolve()}",
            f"--rows={self.row_count}",
            "--query-seed=0",
        ]

    def compute_missing_best_share(self, row_indexes: NDArray[Any]) -> float:
        """Return the share of the queries whose rows lack the best match. Ties count."""
        best_scores = read_matrix(self.directory / "truth_scores.fbin", np.float32)[:, 0]
        rows = row_indexes.astype(np.int64).clip(0, len(self.base) - 1)
        scores = np.einsum("qrd,qd->qr", self.base[rows], self.queries)
        return float(np.mean(scores.max(axis=1) < best_scores - 1e-4))

    def compute_recall(self, row_indexes: NDArray[Any]) -> float:
        """Score the first RESULT_LIMIT distinct products among each query's ranked rows.

        Ties count, as in bench/dataset/ground_truth.h. Out-of-range indexes are ignored.
        """
        truth_products = read_matrix(self.directory / "truth_products.u64bin", np.uint64)
        score_bounds = read_matrix(self.directory / "truth_scores.fbin", np.float32)[:, -1] - 1e-5
        correct_count = 0
        for query_index, ranked_rows in enumerate(row_indexes.astype(np.int64)):
            rows = ranked_rows[(ranked_rows >= 0) & (ranked_rows < len(self.base))]
            first_ranks = np.unique(self.product_ids[rows], return_index=True)[1]
            rows = rows[np.sort(first_ranks)[:RESULT_LIMIT]]
            is_tied = self.base[rows] @ self.queries[query_index] >= score_bounds[query_index]
            is_expected = np.isin(self.product_ids[rows], truth_products[query_index])
            correct_count += int(np.count_nonzero(is_tied | is_expected))
        return correct_count / (RESULT_LIMIT * len(row_indexes))
