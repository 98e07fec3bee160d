"""Vectors that the server was not tuned on, and recall against exact search."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tests.harness.gateway import Gateway
from tests.harness.images import DIMENSION, get_hit_ids
from tests.harness.transport import Json

Vectors = NDArray[np.float64]
SUBSPACE_RANK = 10
TIE_TOLERANCE = 1e-6


class VectorSource:
    """Gaussian vectors near a random affine subspace. Each seed gives another subspace."""

    def __init__(self, seed: int) -> None:
        self._generator = np.random.default_rng(seed)
        self._basis = self._generator.normal(size=(SUBSPACE_RANK, DIMENSION))
        self._center = self._generator.normal(scale=2, size=DIMENSION)

    def sample_vectors(self, count: int) -> Vectors:
        coordinates = self._generator.normal(size=(count, SUBSPACE_RANK))
        noise = self._generator.normal(scale=0.3, size=(count, DIMENSION))
        return np.round(self._center + coordinates @ self._basis + noise, 4)

    def sample_images(self, image_ids: range, merchant_count: int = 1) -> list[Json]:
        return [
            {"image_id": image_id, "product_id": image_id, "vector": vector.tolist()}
            | {"merchant_id": 1 + image_id % merchant_count}
            for image_id, vector in zip(image_ids, self.sample_vectors(len(image_ids)), strict=True)
        ]


def measure_recall(
    gateway: Gateway, visible_images: Sequence[Json], queries: Vectors, **fields: Any
) -> float:
    """Return recall@10, counting ties. Every answer must be full and hold only `visible_images`."""
    vectors = np.array([image["vector"] for image in visible_images])
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    row_by_id = {image["image_id"]: row for row, image in enumerate(visible_images)}
    found_count = 0
    for query in queries:
        hit_ids = set(get_hit_ids(gateway.search_until_complete(query.tolist(), **fields)))
        assert len(hit_ids) == 10, f"short result {hit_ids}"
        assert hit_ids <= row_by_id.keys(), f"invisible hits {hit_ids - row_by_id.keys()}"
        scores = np.einsum("ij,j->i", vectors, query / np.linalg.norm(query))
        threshold = np.partition(scores, -10)[-10] - TIE_TOLERANCE
        found_count += sum(bool(scores[row_by_id[hit_id]] >= threshold) for hit_id in hit_ids)
    return found_count / (10 * len(queries))
