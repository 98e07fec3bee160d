"""Finds the files of a data set, and the fields in their paths."""

import json
import os
import re
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path
from urllib.parse import unquote

NULL_PATH_VALUES = ("", "NULL", "__HIVE_DEFAULT_PARTITION__")
TABLE_ERROR = "its files may hold deleted rows. Write the table's current rows as plain Parquet"
# Entries beside which the Parquet files are not the data set.
REFUSED_ENTRIES = {
    "_delta_log": f"this is a Delta Lake table, and {TABLE_ERROR}",
    ".hoodie": f"this is a Hudi table, and {TABLE_ERROR}",
    "metadata/*.metadata.json*": f"this is an Iceberg table, and {TABLE_ERROR}",
    "_spark_metadata": "a stream's output may hold uncommitted files. Write it again as a batch",
}
UUID_PATTERN = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
# The names of a table's data files. Its metadata may be elsewhere, or may not have been copied.
REFUSED_FILE_NAMES = {
    re.compile(rf"\d{{5}}-\d+-{UUID_PATTERN}"): f"this is from an Iceberg table, and {TABLE_ERROR}",
    re.compile(f"ducklake-{UUID_PATTERN}"): f"this is from a DuckLake table, and {TABLE_ERROR}",
}
DATABRICKS_TRANSACTION_ID = re.compile(r"-tid-(\d+)-")


class DatabricksCommits:
    """Databricks leaves uncommitted and overwritten files in a directory until a VACUUM."""

    def __init__(self, directory: Path) -> None:
        commit_paths = list(directory.glob("_committed_*"))
        marker_paths = [*commit_paths, *directory.glob("_started_*")]
        self._transaction_ids = {path.name.rpartition("_")[2] for path in marker_paths}
        self._added_names: set[str] = set()
        self._removed_names: set[str] = set()
        for path in commit_paths:
            try:
                commit = json.loads(path.read_bytes())
                self._added_names.update(commit["added"])
                self._removed_names.update(commit["removed"])
            except (KeyError, TypeError, ValueError):
                raise ValueError(f'{path}: expected JSON with "added" and "removed"') from None

    def check_file(self, path: Path) -> None:
        """A file is current if its transaction has no marker left."""
        match = DATABRICKS_TRANSACTION_ID.search(path.name)
        has_marker = match is not None and match[1] in self._transaction_ids
        if path.name in self._removed_names or (has_marker and path.name not in self._added_names):
            raise ValueError(
                f"{path}: Databricks has overwritten or not committed this file. Write the data "
                "set again, into a new directory"
            )


def list_files(path: Path) -> Iterator[Path]:
    """Yield `path`, or the files below it in order, except markers such as _SUCCESS."""
    _check_location(path)
    for directory, files in groupby(_walk_path(path), lambda file: file.resolve().parent):
        commits = DatabricksCommits(directory)
        for file in files:
            commits.check_file(file.resolve())
            yield file


def list_path_fields(path: Path) -> list[tuple[str, str | None]]:
    """Return the name and value of each NAME=VALUE component."""
    components = [part.rpartition("=") for part in Path(os.path.normpath(path)).parts]
    return [
        (unquote(name), None if value in NULL_PATH_VALUES else unquote(value))
        for name, _, value in components
        if name
    ]


def _walk_path(path: Path) -> Iterator[Path]:
    if path.is_symlink():
        _check_location(path)
    if not path.is_dir():
        _check_file_name(path)
        yield path
        return
    _check_directory(path)
    for child in sorted(path.iterdir()):
        if child.name == "_temporary":
            raise ValueError(f"{child}: the job that writes this data set has not finished")
        if not child.name.startswith(("_", ".")) or ("=" in child.name and child.is_dir()):
            yield from _walk_path(child)


def _check_location(path: Path) -> None:
    for directory in path.resolve(strict=True).parents:
        _check_directory(directory)


def _check_directory(directory: Path) -> None:
    for pattern, message in REFUSED_ENTRIES.items():
        if any(directory.glob(pattern)):
            raise ValueError(f"{directory}: {message}")


def _check_file_name(path: Path) -> None:
    for pattern, message in REFUSED_FILE_NAMES.items():
        if pattern.match(path.name):
            raise ValueError(f"{path}: {message}")
