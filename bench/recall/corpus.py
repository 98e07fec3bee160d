"""A data set in memory, and as the directory that bench/dataset/directory.h describes."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

DIMENSION = 64
QUERY_COUNT = 10_000
CATEGORY_COUNT = 24

Vectors = NDArray[np.float32]
Ids = NDArray[np.uint64]

FILE_NAMES = {
    "vectors": "base.fbin",
    "queries": "queries.fbin",
    "image_ids": "image_ids.u64bin",
    "product_ids": "products.u64bin",
    "category_ids": "categories.u64bin",
    "merchant_ids": "merchants.u64bin",
}


def read_matrix(path: Path, dtype: DTypeLike) -> NDArray[Any]:
    """Map a row-major matrix that follows its uint32 row count and column count."""
    row_count, column_count = np.fromfile(path, dtype=np.uint32, count=2).tolist()
    return np.memmap(path, dtype=dtype, mode="c", offset=8, shape=(row_count, column_count))


def write_matrix(path: Path, matrix: NDArray[Any]) -> None:
    with path.open("wb") as output:
        np.array(matrix.reshape(len(matrix), -1).shape, dtype=np.uint32).tofile(output)
        matrix.tofile(output)


def normalize_vectors(vectors: ArrayLike) -> Vectors:
    matrix = np.asarray(vectors, dtype=np.float32)
    return np.asarray(matrix / np.linalg.norm(matrix, axis=-1, keepdims=True))


def has_match(query_count: int) -> NDArray[np.bool_]:
    """Every tenth query shows a product that is not in the corpus."""
    return np.asarray(np.arange(query_count) % 10 != 9)


@dataclass
class Corpus:
    """Rows in upload order. Vectors and queries have unit length."""

    vectors: Vectors
    queries: Vectors
    image_ids: Ids
    product_ids: Ids
    merchant_ids: Ids
    # If empty, a category is the region around one row, so its filter depends on the vector.
    category_ids: Ids = field(default_factory=lambda: np.zeros(0, np.uint64))

    def __post_init__(self) -> None:
        if len(self.category_ids) == 0:
            centers = self.vectors[:: len(self.vectors) // CATEGORY_COUNT][:CATEGORY_COUNT]
            self.category_ids = np.argmax(self.vectors @ centers.T, axis=1).astype(np.uint64)

    def save_files(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        for attribute, name in FILE_NAMES.items():
            write_matrix(directory / name, getattr(self, attribute))


def load_corpus(directory: Path) -> Corpus:
    return Corpus(
        **{
            attribute: read_matrix(directory / name, np.float32)
            if name.endswith(".fbin")
            else read_matrix(directory / name, np.uint64)[:, 0]
            for attribute, name in FILE_NAMES.items()
            if (directory / name).exists()
        }
    )
