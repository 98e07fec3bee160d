"""Writes batches of import fields as pairs of a .npy file and a CSV file."""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, groupby
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import csv

from kestrel_search.encoding import DIMENSION

FILE_ROW_COUNT = 1_000_000  # A pair ends with the batch that reaches it.

Batch = dict[str, Any]  # An Arrow array for each field, and a numpy matrix for the vector.


@contextmanager
def stage_files(output_directory: Path) -> Iterator[Path]:
    """Yield a directory whose files move to `output_directory` if the block succeeds."""
    is_new = not output_directory.exists()
    output_directory.mkdir(parents=True, exist_ok=True)
    try:
        with tempfile.TemporaryDirectory(prefix="incomplete-", dir=output_directory) as temporary:
            yield Path(temporary)
            # The import needs as many CSV files as matrices, so it refuses an interrupted move.
            for path in sorted(Path(temporary).iterdir(), key=lambda path: path.suffix):
                path.rename(output_directory / path.name)
    finally:
        if is_new and not any(output_directory.iterdir()):
            output_directory.rmdir()


def write_pairs(batches: Iterable[Batch], directory: Path) -> int:
    """Return the number of pairs. A new one also starts where the fields change."""
    pair_count = 0
    for _, group in groupby(batches, lambda batch: (list(batch), batch["vector"].dtype)):
        for first_batch in group:
            _write_pair(first_batch, group, directory / f"part-{pair_count:06}")  # noqa: B031
            pair_count += 1
    return pair_count


def _write_pair(first_batch: Batch, batches: Iterator[Batch], stem: Path) -> None:
    header = np.lib.format.header_data_from_array_1_0(first_batch["vector"])
    row_count = 0
    with stem.with_suffix(".npy").open("wb") as matrix, stem.with_suffix(".csv").open("wb") as rows:
        np.lib.format.write_array_header_1_0(matrix, header)
        for batch in chain([first_batch], batches):
            table = pa.table({name: batch[name] for name in batch if name != "vector"})
            csv.write_csv(table, rows, csv.WriteOptions(include_header=row_count == 0))
            matrix.write(batch["vector"].data)
            row_count += len(table)
            if row_count >= FILE_ROW_COUNT:
                break
        matrix.seek(0)  # The header's size does not depend on the row count.
        np.lib.format.write_array_header_1_0(matrix, header | {"shape": (row_count, DIMENSION)})
