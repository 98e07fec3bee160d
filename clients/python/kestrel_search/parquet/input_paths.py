"""Finds the files of a data set, and the fields in their paths."""

import os
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

NULL_PATH_VALUES = ("", "NULL", "__HIVE_DEFAULT_PARTITION__")
TABLE_ERROR = "its files may hold deleted rows. Write the table's current rows as plain Parquet"
# Entries beside which the Parquet files are not the data set.
REFUSED_ENTRIES = {
    "_delta_log": f"this is a Delta Lake table, and {TABLE_ERROR}",
    ".hoodie": f"this is a Hudi table, and {TABLE_ERROR}",
    "metadata/*.metadata.json": f"this is an Iceberg table, and {TABLE_ERROR}",
    "_spark_metadata": "a stream's output may hold uncommitted files. Write it again as a batch",
}


def list_files(path: Path) -> Iterator[Path]:
    """Yield `path`, or the files below it in order, except markers such as _SUCCESS."""
    for directory in path.resolve(strict=True).parents:
        _check_directory(directory)
    yield from _walk_path(path)


def list_path_fields(path: Path) -> list[tuple[str, str | None]]:
    """Return the name and value of each NAME=VALUE component."""
    components = [part.rpartition("=") for part in Path(os.path.normpath(path)).parts]
    return [
        (unquote(name), None if value in NULL_PATH_VALUES else unquote(value))
        for name, _, value in components
        if name
    ]


def _walk_path(path: Path) -> Iterator[Path]:
    if not path.is_dir():
        yield path
        return
    _check_directory(path)
    for child in sorted(path.iterdir()):
        if child.name == "_temporary":
            raise ValueError(f"{child}: the job that writes this data set has not finished")
        if not child.name.startswith(("_", ".")) or ("=" in child.name and child.is_dir()):
            yield from _walk_path(child)


def _check_directory(directory: Path) -> None:
    for pattern, message in REFUSED_ENTRIES.items():
        if any(directory.glob(pattern)):
            raise ValueError(f"{directory}: {message}")
