"""A converted Parquet data set must import as the same rows in JSON Lines do."""

import json
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import kestrel_search
from kestrel_search.parquet import reader, writer
from kestrel_search.parquet.__main__ import main
from tests.integration.test_import_files import check_files, write_json_lines
from tests.integration.test_keep_unchanged import get_image

ENVIRONMENT = {"PYTHONPATH": Path(kestrel_search.__file__).parents[1]}
ROW_COUNT = 60
TYPES = {"price": "integer", "in_stock": "boolean", "colors": "tags"}
DECLARATIONS = [word for item in TYPES.items() for word in ("--attribute", *item)]
TAGS = ["red", 'a"b\\', "é,;\n", "NULL"]
UUID = "0d5c1a52-7d0e-4c0b-9a43-5f1d2b6e8c11"
VECTORS = np.random.default_rng(1).normal(size=(ROW_COUNT, 64)).astype(np.float32)
ROWS = [
    {
        "image_id": 2**63 - 20 + index,
        "product_id": index // 3,
        "merchant_id": 1 + index % 2,
        "category_id": index % 3 or None,
        "uploaded_at": datetime(2026, 3, 29, tzinfo=UTC) + index * timedelta(seconds=200.001),
        "vector": VECTORS[index].tolist(),
        "price": 990 + index if index % 7 else None,
        "in_stock": [None, True, False][index % 3],
        "colors": TAGS[: index % 5] if index % 6 else None,
    }
    for index in range(ROW_COUNT)
]


def get_column(name, convert=lambda value: value):
    return [None if row[name] is None else convert(row[name]) for row in ROWS]


def make_table(**columns):
    """A column that is None is left out."""
    defaults = {name: get_column(name) for name in ROWS[0]}
    defaults["image_id"] = pa.array(get_column("image_id"), pa.uint64())
    merged = defaults | columns
    return pa.table({name: column for name, column in merged.items() if column is not None})


def write_file(path, table, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, **options)


@pytest.fixture(autouse=True)
def use_small_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(reader, "BATCH_ROW_COUNT", 16)
    monkeypatch.setattr(writer, "FILE_ROW_COUNT", 32)


def convert_input(*options):
    """Return the import's options for the converted directory `input`."""
    main(["input", "--output", "output", *DECLARATIONS, *options])
    matrices, tables = (sorted(Path("output").glob(name)) for name in ("*.npy", "*.csv"))
    return ["--vectors", *matrices, "--csv", *tables]


def assert_same_rows(*options, import_options=()):
    rows = [row | {"uploaded_at": row["uploaded_at"].isoformat()} for row in ROWS]
    expected = check_files(*DECLARATIONS, "--jsonl", write_json_lines(Path("rows.jsonl"), rows))
    assert check_files(*DECLARATIONS, *convert_input(*options), *import_options) == expected


def assert_refused(expected_message, *options):
    with pytest.raises(SystemExit) as error:
        convert_input(*options)
    assert expected_message in str(error.value)
    assert [path.name for path in Path().iterdir()] == ["input"]


CENTS = ["--decimal-places", "price", "2"]
FORMS = {
    "plain": ({}, []),
    "fixed-size list": ({"vector": pa.array(list(VECTORS), pa.list_(pa.float32(), 64))}, []),
    "large list": ({"vector": pa.array(list(VECTORS), pa.large_list(pa.float64()))}, []),
    "decimal IDs": ({"image_id": get_column("image_id", Decimal)}, []),
    "text IDs": ({"image_id": pa.array(get_column("image_id", str)).dictionary_encode()}, []),
    "signed IDs": (
        {"image_id": np.array(get_column("image_id"), np.uint64).view(np.int64)},
        ["--signed-ids"],
    ),
    "NaN for null": ({"price": np.array(get_column("price"), float)}, []),
    "decimal price": ({"price": get_column("price", lambda cents: Decimal(cents) / 100)}, CENTS),
    "float price": ({"price": get_column("price", lambda cents: cents / 100)}, CENTS),
    "integer flag": ({"in_stock": get_column("in_stock", int)}, []),
    "JSON tags": ({"colors": get_column("colors", json.dumps)}, []),
    "time zone": (
        {"uploaded_at": pa.array(get_column("uploaded_at"), pa.timestamp("ns", "Europe/Berlin"))},
        [],
    ),
    "Unix seconds": ({"uploaded_at": get_column("uploaded_at", datetime.timestamp)}, []),
    "pandas index": ({"__index_level_0__": range(ROW_COUNT)}, []),
    "other spelling": ({"in_stock": None, "In Stock": get_column("in_stock")}, []),
    "ignored column": ({"title": [{"en": "a"}] * ROW_COUNT}, ["--ignore-field", "title"]),
    "struct member": (
        {"vector": None, "features": get_column("vector", lambda x: {"type": 1, "values": x})},
        ["--map", "vector=features.values", "--ignore-other-fields"],
    ),
}


@pytest.mark.parametrize(("columns", "options"), FORMS.values(), ids=FORMS)
def test_column_types_give_the_same_rows(columns, options):
    write_file(Path("input"), make_table(**columns), row_group_size=25)
    assert_same_rows(*options)


@pytest.mark.parametrize("is_from_spark", [True, False])
def test_only_spark_implies_the_zone_of_int96_times(is_from_spark):
    metadata = {"org.apache.spark.version": "4.0.0"} if is_from_spark else {}
    with pq.ParquetWriter(
        "input", make_table().schema, use_deprecated_int96_timestamps=True, store_schema=False
    ) as file:
        file.write_table(make_table())
        file.add_key_value_metadata(metadata)
    assert_same_rows(import_options=[] if is_from_spark else ["--time-zone", "UTC"])
    assert ('Z"' in Path("output/part-000000.csv").read_text()) == is_from_spark


def test_partitioned_data_set_is_imported_with_its_attributes(cluster):
    table = make_table().rename_columns({"merchant_id": "seller"})
    pq.write_to_dataset(table, "input", partition_cols=["seller", "category_id", "in_stock"])
    for name in ("_SUCCESS", "seller=1/.part-0.parquet.crc"):
        Path("input", name).touch()
    for name, type_name in TYPES.items():
        cluster.gateway.declare_attribute(name, type_name)
    assert_same_rows("--map", "merchant_id=seller")
    files = ["--vectors", *sorted(Path("output").resolve().glob("*.npy"))]
    files += ["--csv", *sorted(Path("output").resolve().glob("*.csv"))]
    cluster.run_cli("import", *files, "--merchant-mode", "public")
    position = cluster.gateway.get_status()["commit_position"]
    image = get_image(cluster.gateway, ROWS[4]["image_id"], position)
    assert image["attributes"] == {"price": 994, "in_stock": True, "colors": sorted(TAGS)}


def test_path_gives_its_value_to_rows_without_one():
    table = make_table(category_id=get_column("category_id", lambda value: {2: 2}.get(value)))
    for value in range(3):
        part = table.take(list(range(value, ROW_COUNT, 3)))
        write_file(Path(f"input/category_id={min(value, 1) or 'NULL'}/{value}"), part)
    assert_same_rows()


def replace_row(name, value, convert=lambda value: value):
    """Return a column whose row 40 has `value`."""
    column = get_column(name, convert)
    return {name: [*column[:39], value, *column[40:]]}


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"listed": [False] * ROW_COUNT}, "unknown fields 'listed'"),
        ({"product_id": None}, "no column holds product_id"),
        ({"productId": get_column("product_id")}, "several columns hold product_id"),
        ({"price": None}, "no file has the column 'price'"),
        (replace_row("product_id", None), "row 40: product_id: None is missing"),
        (replace_row("product_id", -1), "row 40: product_id: -1; expected an unsigned"),
        (replace_row("product_id", "007", str), "row 40: product_id: '007' has a leading zero"),
        (replace_row("product_id", str(2**128 + 5), str), "row 40: product_id: '3402"),
        (replace_row("product_id", 2.0**53), "may have been rounded"),
        (replace_row("product_id", 1.5), "row 40: product_id: 1.5"),
        (replace_row("category_id", 65_536), "row 40: category_id: 65536"),
        (replace_row("vector", None), "row 40: vector: None does not have 64"),
        (replace_row("vector", [1.0] * 63), "does not have 64"),
        (replace_row("vector", [None] + [1.0] * 63), "does not have a finite"),
        (replace_row("vector", [0.0] * 64), "does not have a finite"),
        (replace_row("price", Decimal("9.90"), Decimal), "row 40: price: Decimal('9.90')"),
        (replace_row("price", 2**31), "row 40: price: 2147483648"),
        (replace_row("in_stock", "yes", str), "row 40: in_stock: 'yes' is not true or false"),
        (replace_row("colors", ["x" * 33]), "row 40: colors"),
        (replace_row("colors", [None]), "row 40: colors: [None] has a null tag"),
        (replace_row("colors", "red", json.dumps), "row 40: colors: 'red'"),
    ],
)
def test_invalid_column_is_named_and_leaves_no_file(columns, expected_message):
    write_file(Path("input"), make_table(**columns))
    assert_refused(expected_message)


@pytest.mark.parametrize(
    ("path", "expected_message"),
    [
        ("status=deleted/part-1.parquet", "unknown fields 'status'"),
        ("merchant_id=1/merchant_id=2/part-1.parquet", "several values of merchant_id"),
        ("_delta_log/0.json", "Delta Lake"),
        ("metadata/1.metadata.json", "Iceberg"),
        (f"data/00000-0-{UUID}.parquet", "Iceberg"),
        (f"ducklake-{UUID}.parquet", "DuckLake"),
        ("_temporary/0/part-1.parquet", "has not finished"),
    ],
)
def test_directory_that_may_hide_rows_is_refused(path, expected_message):
    for name in ("part-0.parquet", path):
        write_file(Path("input", name), make_table())
    assert_refused(expected_message)


@pytest.mark.parametrize("target", ["table/2026", "table/2026/part-0.parquet"])
def test_link_into_a_table_is_refused(target):
    write_file(Path("table/2026/part-0.parquet"), make_table())
    Path("input").mkdir()
    Path("input/link").symlink_to(Path(target).resolve())
    assert_same_rows()
    Path("table/_delta_log").mkdir()
    with pytest.raises(SystemExit, match="Delta Lake"):
        main(["input", "--output", "other", *DECLARATIONS])


@pytest.mark.parametrize("cause", ["failed job", "failed task", "overwritten"])
def test_databricks_file_that_is_not_current_is_refused(cause):
    current_name = f"part-00000-tid-22-{UUID}-1-1-c000.snappy.parquet"
    other_name = f"part-00001-tid-{22 if cause == 'failed task' else 11}-{UUID}-2-1-c000.parquet"
    for name in (current_name, other_name):
        write_file(Path("input", name), make_table())
    commit = {"added": [current_name], "removed": [other_name] * (cause == "overwritten")}
    Path("input/_committed_22").write_text(json.dumps(commit))
    Path("input/_started_22").touch()
    if cause == "failed job":
        Path("input/_started_11").touch()
    assert_refused(f"{other_name}: Databricks")
    Path("input", other_name).unlink()
    assert_same_rows()


def test_existing_output_directory_is_not_replaced():
    """It may be a mount point or the working directory, or its parent may be read-only."""
    write_file(Path("input"), make_table())
    Path("output").mkdir()
    inode = Path("output").stat().st_ino
    assert_same_rows()
    assert Path("output").stat().st_ino == inode


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_leaves_no_file(signal_number):
    write_file(Path("input"), make_table())
    program = f"""
import signal
from kestrel_search.parquet import __main__, writer
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits SIG_IGN.
writer.csv.write_csv = lambda *arguments: signal.raise_signal({signal_number})
__main__.main(["input", "--output", "output", "--ignore-other-fields"])
"""
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, "error: interrupted; nothing was written\n")
    assert [path.name for path in Path().iterdir()] == ["input"]


def test_truncated_file_is_refused():
    write_file(path := Path("input/part-0.parquet"), make_table())
    path.write_bytes(path.read_bytes()[:-1])
    assert_refused("input/part-0.parquet: ")


def test_earlier_output_is_kept():
    write_file(Path("input"), make_table())
    convert_input()
    with pytest.raises(SystemExit, match="is not empty"):
        convert_input()


def test_memory_does_not_grow_with_a_row_group():
    row_count = 400_000
    components = np.random.default_rng(1).random(64 * row_count, np.float32)
    columns = dict.fromkeys(("image_id", "product_id", "merchant_id"), np.arange(row_count))
    table = pa.table(columns | {"vector": pa.FixedSizeListArray.from_arrays(components, 64)})
    write_file(Path("input"), table, compression="none", use_dictionary=False)
    program = """
import pyarrow
from kestrel_search.parquet.__main__ import main
main(["input", "--output", "output"])
print(pyarrow.default_memory_pool().max_memory())
"""
    output = subprocess.check_output([sys.executable, "-c", program], env=ENVIRONMENT, text=True)
    assert int(output.split()[-1]) < components.nbytes / 2
    assert np.array_equal(np.load("output/part-000000.npy").ravel(), components)
