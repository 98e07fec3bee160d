"""Writes the input files of bench.lifecycle.commands."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from pyarrow import csv

DIMENSION = 64
FILE_ROW_COUNT = 1_000_000
# `kestrel bench` leaves the IDs from here on to other clients.
FIRST_FOREIGN_ID = 1 << 62
MERCHANT_IDS = range(FIRST_FOREIGN_ID, FIRST_FOREIGN_ID + 100)
UPLOAD_TIME = "2024-01-01T00:00:00Z"


def make_id_table(image_ids: NDArray[np.int64]) -> pa.Table:
    return pa.table(
        {
            "image_id": image_ids,
            "product_id": FIRST_FOREIGN_ID | image_ids // 4,
            "merchant_id": FIRST_FOREIGN_ID + image_ids // 4 % len(MERCHANT_IDS),
            "uploaded_at": pa.repeat(UPLOAD_TIME, len(image_ids)),
        }
    )


def write_parquet_files(directory: Path, row_count: int) -> None:
    """Every file has the same random float16 vectors, with other IDs."""
    directory.mkdir()
    components = np.random.default_rng(1).standard_normal(FILE_ROW_COUNT * DIMENSION, np.float32)
    vectors = pa.FixedSizeListArray.from_arrays(components.astype(np.float16), DIMENSION)
    for first_id in range(0, row_count, FILE_ROW_COUNT):
        table = make_id_table(np.arange(first_id, min(first_id + FILE_ROW_COUNT, row_count)))
        table = table.append_column("vector", vectors[: len(table)])
        pq.write_table(table, directory / f"{first_id}.parquet", use_dictionary=False)


def sample_exported_vectors(export_directory: Path, stride: int) -> NDArray[np.float16]:
    paths = sorted(export_directory.glob("images-*.npy"))
    return np.concatenate([np.load(path, mmap_mode="r")[::stride] for path in paths])


def write_import_rows(csv_path: Path, image_ids: NDArray[np.int64]) -> None:
    csv.write_csv(make_id_table(image_ids), csv_path)
