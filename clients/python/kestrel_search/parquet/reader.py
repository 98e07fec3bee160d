"""Reads one Parquet file as batches of import fields."""

import reprlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from . import values
from .field_mapping import ID_FIELDS, REQUIRED_FIELDS, FieldMapping
from .input_paths import list_path_fields

BATCH_ROW_COUNT = 16_384
READ_BUFFER_BYTES = 1 << 20  # Without it, pyarrow holds whole row groups.
CONVERSION_ERRORS = (ValueError, TypeError, pa.ArrowException)

ColumnPath = tuple[str, ...]  # A column's name, and then those of struct members.


@dataclass(frozen=True)
class Converter:
    convert_column: Callable[[pa.Array], Any]
    expected: str  # Describes the valid values in an error.


def make_converters(
    mapping: FieldMapping, digit_counts: Mapping[str, int], has_signed_ids: bool
) -> dict[str, Converter]:
    id_converter = Converter(
        partial(values.convert_ids, are_signed=has_signed_ids),
        "an unsigned 64-bit integer, or with --signed-ids a signed one",
    )
    converters = dict.fromkeys(ID_FIELDS, id_converter) | {
        "vector": Converter(values.convert_vectors, "a list of 64 numbers"),
        "uploaded_at": Converter(values.convert_times, "a time"),
        "category_id": Converter(
            partial(values.convert_integers, result_type=pa.uint16()), "an integer from 0 to 65535"
        ),
    }
    for name, type_name in mapping.attribute_types.items():
        digit_count = digit_counts.get(name, 0)
        converters[name] = {
            "boolean": Converter(values.convert_booleans, "true or false"),
            "tags": Converter(values.convert_tags, 'a list of tags, or text such as ["red"]'),
            "integer": Converter(
                partial(values.convert_integers, result_type=pa.int32(), digit_count=digit_count),
                f"a signed 32-bit integer after --decimal-places {name} {digit_count}",
            ),
        }[type_name]
    return converters


class InputFile:
    """The constructor checks the names of the columns, and keeps no file open."""

    def __init__(self, path: Path, mapping: FieldMapping) -> None:
        self.path = path
        with pq.ParquetFile(path) as file:
            column_paths = list(_list_columns(file.schema_arrow))
            self.row_count: int = file.metadata.num_rows
        path_fields = list_path_fields(path)
        self.names = [*map(".".join, column_paths), *(name for name, _ in path_fields)]
        mapping.check_names(self.names)
        self._columns: dict[str, ColumnPath] = {}
        for column_path in column_paths:
            for field in mapping.list_fields(".".join(column_path)):
                if self._columns.setdefault(field, column_path) is not column_path:
                    raise ValueError(f"several columns hold {field}; choose one with --map")
        self._path_values: dict[str, str | None] = {}
        for name, value in path_fields:
            for field in mapping.list_fields(name):
                if self._path_values.setdefault(field, value) != value:
                    raise ValueError(f"the path has several values of {field}")
        self.fields = [name for name in mapping.fields if name in self._columns | self._path_values]
        if missing := [field for field in REQUIRED_FIELDS if field not in self.fields]:
            raise ValueError(
                f"no column holds {', '.join(missing)}; pass --map FIELD=COLUMN. The columns are "
                + ", ".join(map(repr, self.names))
            )

    def read_batches(self, converters: Mapping[str, Converter]) -> Iterator[dict[str, Any]]:
        """Yield the converted column of each field."""
        options = {"buffer_size": READ_BUFFER_BYTES, "pre_buffer": False}
        with pq.ParquetFile(self.path, page_checksum_verification=True, **options) as file:
            instant_names = _list_spark_instants(file)
            top_names = sorted({column_path[0] for column_path in self._columns.values()})
            row_count = 0
            for batch in file.iter_batches(BATCH_ROW_COUNT, columns=top_names):
                row_numbers = pa.array(np.arange(batch.num_rows) + row_count + 1)
                yield {
                    field: self._convert_field(
                        field, batch, instant_names, converters[field], row_numbers
                    )
                    for field in self.fields
                }
                row_count += batch.num_rows

    def _convert_field(
        self,
        field: str,
        batch: pa.RecordBatch,
        instant_names: set[str],
        converter: Converter,
        row_numbers: pa.Array,
    ) -> Any:
        """As in the import, a path gives its value to the rows that have none."""
        path_value = self._path_values.get(field)
        default = pa.repeat(pa.scalar(path_value, pa.string()), batch.num_rows)
        if field not in self._columns:
            return _convert_column(field, default, converter, row_numbers)
        top_name, *member_names = self._columns[field]
        column = batch.column(top_name)
        column = values.decode_column(
            pc.struct_field(column, member_names) if member_names else column
        )
        if ".".join(self._columns[field]) in instant_names:
            column = column.view(pa.timestamp(column.type.unit, "UTC"))
        if path_value is not None and field != "vector" and column.null_count > 0:
            has_value = column.is_valid()
            own = _convert_column(
                field, column.filter(has_value), converter, row_numbers.filter(has_value)
            )
            return pc.replace_with_mask(
                _convert_column(field, default, converter, row_numbers), has_value, own
            )
        return _convert_column(field, column, converter, row_numbers)


def _list_columns(fields: Any, parent: ColumnPath = ()) -> Iterator[ColumnPath]:
    for field in fields:
        if pa.types.is_struct(field.type):
            yield from _list_columns(field.type, (*parent, field.name))
        else:
            yield (*parent, field.name)


def _list_spark_instants(file: pq.ParquetFile) -> set[str]:
    """INT96 has no time zone. Spark writes UTC, but other programs may write local times."""
    if b"org.apache.spark.version" not in (file.metadata.metadata or {}):
        return set()
    return {column.path for column in file.schema if column.physical_type == "INT96"}


def _convert_column(
    field: str, column: pa.Array, converter: Converter, row_numbers: pa.Array
) -> Any:
    """Bisect a column that fails, to name its first invalid row."""
    try:
        return converter.convert_column(column)
    except CONVERSION_ERRORS as error:
        if len(column) > 1:
            middle = len(column) // 2
            _convert_column(field, column[:middle], converter, row_numbers[:middle])
            _convert_column(field, column[middle:], converter, row_numbers[middle:])
        value = reprlib.repr(column[0].as_py())
        problem = f" {error}" if type(error) is ValueError else ""
        raise ValueError(
            f"row {row_numbers[0]}: {field}: {value}{problem}; expected {converter.expected}"
        ) from None
