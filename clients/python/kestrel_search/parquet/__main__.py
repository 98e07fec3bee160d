"""Converts Parquet files and partitioned data sets into the files that `kestrel import` reads."""

import argparse
import shlex
import signal
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

try:
    import pyarrow as pa
except ImportError:
    sys.exit("error: this command needs pyarrow; install the package as kestrel-search[parquet]")

from .field_mapping import FieldMapping
from .input_paths import list_files
from .reader import Converter, InputFile, make_converters
from .writer import Batch, stage_files, write_pairs

MAX_DECIMAL_PLACES = 9
PROGRESS_INTERVAL_S = 10
COLUMN_TYPES_HELP = """
An ID column holds integers, decimals, digits as text, or floats that cannot have been rounded.
A vector is a list or fixed-size list of 64 numbers. uploaded_at holds timestamps, or what the
import accepts; one without a zone needs the import's --time-zone, unless Spark wrote it as INT96.
An integer attribute is any number that is whole after --decimal-places, and is unset if null or
NaN. A boolean may also be 0 or 1. Tags are a list of strings, or a JSON array as text.
Files such as _SUCCESS are skipped.
"""


def parse_arguments(arguments: Sequence[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="kestrel-convert-parquet", description=__doc__, epilog=COLUMN_TYPES_HELP
    )
    add = parser.add_argument
    add("inputs", type=Path, nargs="+", metavar="INPUT", help="a Parquet file or a directory")
    add("--output", type=Path, required=True, metavar="DIR", help="a new or empty directory")
    add(
        "--map",
        nargs="+",
        action="extend",
        default=[],
        metavar="FIELD=COLUMN",
        help="reads a field or attribute from this column; a struct's member is STRUCT.MEMBER",
    )
    add(
        "--attribute",
        nargs=2,
        action="append",
        default=[],
        metavar=("NAME", "TYPE"),
        help="converts a product attribute of type integer, boolean or tags",
    )
    add(
        "--decimal-places",
        nargs=2,
        action="append",
        default=[],
        metavar=("NAME", "COUNT"),
        help="multiplies an integer attribute by 10^COUNT, so that 9.90 becomes 990 with 2",
    )
    add("--signed-ids", action="store_true", help="adds 2^64 to negative 64-bit IDs")
    add(
        "--ignore-field",
        nargs="+",
        action="extend",
        default=[],
        metavar="NAME",
        help="ignores these columns and path components",
    )
    add("--ignore-other-fields", action="store_true", help="ignores all unknown ones")
    return parser.parse_args(arguments)


def make_option_table(option: str, pairs: Sequence[Sequence[str]]) -> dict[str, str]:
    table: dict[str, str] = {}
    for pair in pairs:
        if len(pair) != 2 or table.setdefault(pair[0], pair[1]) != pair[1]:
            raise ValueError(f"{option}: {pair[0]!r} needs exactly one value")
    return table


def parse_digit_counts(arguments: argparse.Namespace, mapping: FieldMapping) -> dict[str, int]:
    table = make_option_table("--decimal-places", arguments.decimal_places)
    for name, count in table.items():
        if mapping.attribute_types.get(name) != "integer":
            raise ValueError(f"--decimal-places: {name!r} needs --attribute {name} integer")
        if count not in map(str, range(MAX_DECIMAL_PLACES + 1)):
            raise ValueError(f"--decimal-places: {count!r} is not 0 to {MAX_DECIMAL_PLACES}")
    return {name: int(count) for name, count in table.items()}


@contextmanager
def name_file_in_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, pa.ArrowException) as error:
        raise ValueError(f"{path}: {error}") from None


def open_files(inputs: Sequence[Path], mapping: FieldMapping) -> list[InputFile]:
    """Check the columns of all files before any is converted."""
    files = []
    for input_path in inputs:
        paths = list(list_files(input_path))
        if not paths:
            raise ValueError(f"{input_path}: the directory has no Parquet file")
        for path in paths:
            with name_file_in_errors(path):
                files.append(InputFile(path, mapping))
    found_fields = {field for file in files for field in file.fields}
    for field in sorted({*mapping.columns, *mapping.attribute_types} - found_fields):
        raise ValueError(f"no file has the column {mapping.columns.get(field, field)!r}")
    return files


def read_files(files: Sequence[InputFile], converters: Mapping[str, Converter]) -> Iterator[Batch]:
    row_count, total_count = 0, sum(file.row_count for file in files)
    report_time = time.monotonic() + PROGRESS_INTERVAL_S
    for file in files:
        with name_file_in_errors(file.path):
            for batch in file.read_batches(converters):
                yield batch
                row_count += len(batch["vector"])
                if time.monotonic() >= report_time:
                    print(f"Converting: {row_count} of {total_count} rows", file=sys.stderr)
                    report_time = time.monotonic() + PROGRESS_INTERVAL_S


def convert_data_sets(arguments: argparse.Namespace) -> None:
    mapping = FieldMapping(
        make_option_table("--map", [text.split("=", 1) for text in arguments.map]),
        make_option_table("--attribute", arguments.attribute),
        arguments.ignore_field,
        arguments.ignore_other_fields,
    )
    digit_counts = parse_digit_counts(arguments, mapping)
    output: Path = arguments.output.resolve()
    if output.exists() and any(output.iterdir()):
        raise ValueError(f"--output: {output} is not empty")
    files = open_files(arguments.inputs, mapping)
    row_count = sum(file.row_count for file in files)
    if row_count == 0:
        raise ValueError("the files have no rows")

    converters = make_converters(mapping, digit_counts, arguments.signed_ids)
    with stage_files(output) as directory:
        pair_count = write_pairs(read_files(files, converters), directory)

    names = {name for file in files for name in file.names}
    if ignored_names := sorted(name for name in names if not mapping.list_fields(name)):
        print(f"Ignored fields: {', '.join(map(repr, ignored_names))}")
    options = [word for pair in mapping.attribute_types.items() for word in ("--attribute", *pair)]
    quoted = shlex.quote(str(arguments.output))
    print(f"Wrote {row_count} rows as {pair_count} pairs of files. Check them with:")
    print(f"kestrel import --dry-run --vectors {quoted}/*.npy --csv {quoted}/*.csv", *options)


def main(arguments: Sequence[str] | None = None) -> None:
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        convert_data_sets(parse_arguments(arguments))
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}; nothing was written")
    except KeyboardInterrupt:
        sys.exit("error: interrupted; nothing was written")
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


if __name__ == "__main__":
    main()
