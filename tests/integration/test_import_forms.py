"""Each form of an import file gives the result of the clean form, or an error that names it."""

import csv
import itertools
import json
import subprocess
from contextlib import suppress

import numpy as np
import pytest

from tests.harness.images import make_image
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.integration.test_import_files import check_files, write_json_lines
from tests.integration.test_import_state import wait_for_writes

TIME = "2026-01-31T19:00:00Z"
IGNORE_OPTION = "--ignore-other-fields"


def check_csv_row(directory, fields, *options, encoding="utf-8"):
    row = {"image_id": 1, "product_id": 1, "merchant_id": 1} | fields | {"uploaded_at": TIME}
    with (directory / "ids.csv").open("w", encoding=encoding, newline="") as file:
        csv.writer(file).writerows([row.keys(), row.values()])
    np.save(directory / "vectors.npy", np.ones((1, 64)))
    paths = ["--csv", directory / "ids.csv", "--vectors", directory / "vectors.npy"]
    return check_files(*paths, *options)


@pytest.mark.parametrize(
    ("option", "line"),
    [
        ("--delisted", {"product_id": 1}),
        ("--visibility", {"merchant_id": 1, "mode": "suspended"}),
        ("--versions", {"type": "listing", "id": 1, "version": 2}),
    ],
)
def test_piped_state_file_equals_a_regular_one(tmp_path, option, line):
    images_path = write_json_lines(tmp_path / "images.jsonl", [make_image(1, uploaded_at=TIME)])
    command = [KESTREL_BINARY, "import", "--dry-run", "--jsonl", images_path, option]
    expected = run_command(*command, write_json_lines(tmp_path / "state.jsonl", [line]))
    assert run_command(*command, "/dev/stdin", input_text=json.dumps(line)) == expected


@pytest.mark.parametrize("value", ["null", "NULL", "\\N"])
def test_null_category_is_the_default(tmp_path, value):
    assert check_csv_row(tmp_path, {"category_id": value}) == check_csv_row(tmp_path, {})


def check_csv_text(directory, text, row_count, *options):
    (directory / "ids.csv").write_text(text)
    np.save(directory / "vectors.npy", np.ones((row_count, 64)))
    paths = ["--csv", directory / "ids.csv", "--vectors", directory / "vectors.npy"]
    return check_files(*paths, *options)


def quote_cell(text, escaped_quote):
    """With a backslash, as Spark does."""
    if escaped_quote != '""':
        text = text.replace("\\", "\\\\")
    return '"' + text.replace('"', escaped_quote) + '"'


@pytest.mark.parametrize("escaped_quote", ['""', '\\"'])
def test_both_escapes_of_a_quote_give_the_same_rows(tmp_path, escaped_quote):
    texts = ['Jeans 32", blue', '32"', '32"\nblue', '"a","b"', "C:\\", '{"a": "\\"b\\""}', ""]
    texts += ['a\\",\nb', 'a\\",,,,\nb']
    pairs = list(itertools.product(texts, repeat=2))

    def check_texts(write_cell):
        lines = ["title,image_id,product_id,merchant_id,color,size,category_id"]
        for index, (title, color) in enumerate(pairs):
            category = index if index % 2 else ""
            lines.append(f"{write_cell(title)},{index},1,1,{write_cell(color)},32,{category}")
        return check_csv_text(tmp_path, "\n".join(lines) + "\n", len(pairs), IGNORE_OPTION)

    assert check_texts(lambda text: quote_cell(text, escaped_quote)) == check_texts(lambda _: "Hat")


@pytest.mark.parametrize(
    ("title", "message"),
    [
        ('"Jeans 32", blue"', "cell 5 has a stray quote"),
        ('"Jeans\\" 32", blue"', "cell 4 has a stray quote.*backslash"),
        ("Jeans, blue", "has . cells, but the header has 6"),
        ("Jeans\\, blue", "has . cells, but the header has 6"),
    ],
)
@pytest.mark.parametrize("step", [1, -1])
def test_text_that_would_shift_the_columns_is_refused(tmp_path, title, message, step):
    rows = ["1,1,1,Hat,32,\n", f"2,1,1,{title},32,\n"][::step]
    text = "image_id,product_id,merchant_id,title,size,category_id\n" + "".join(rows)
    with pytest.raises(RuntimeError, match=message):
        check_csv_text(tmp_path, text, 2, IGNORE_OPTION)


def test_shift_after_a_column_without_a_name_is_refused(tmp_path):
    text = "image_id,product_id,merchant_id,,category_id\n1,1,1,Jeans, 32,\n2,1,1,Hat,7\n"
    with pytest.raises(RuntimeError, match="has 5 cells"):
        check_csv_text(tmp_path, text, 2, IGNORE_OPTION)


@pytest.mark.parametrize(
    "text",
    [
        'image_id,"Product\nname",product_id,merchant_id\n1,Hat,2,3\n',
        '"Product\nname";"Image\nID";"Product\r\nID";merchant_id\nHat;1;2;3\n',
        '"Catalog\n"name","image_id","product_id","merchant_id"\nHat,1,2,3\n',
        '"Catalog\nexport",,\nimage_id,product_id,merchant_id\n1,2,3\n',
        'image_id,"a\nb",product_id,merchant_id\nimage_id,"a\nb",product_id,merchant_id\n1,,2,3\n',
        "image_id,name,product_id,merchant_id\n1,Hat,2,3,\n",
        'image_id\tname\tproduct_id\tmerchant_id\n1\t"Best" hat\t2\t3\n',
        'image_id\tname\tproduct_id\tmerchant_id\n1\tJeans 32\\"\t2\t3\n',
    ],
)
def test_ordinary_headers_and_rows_equal_the_clean_form(tmp_path, text):
    expected = check_csv_text(tmp_path, "image_id,product_id,merchant_id\n1,2,3\n", 1)
    assert check_csv_text(tmp_path, text, 1, IGNORE_OPTION) == expected


@pytest.mark.parametrize(
    ("columns", "cells", "is_end_evident"),
    [
        ("merchant_id", "4001", False),
        ("merchant_id", '"4001"', True),
        ("merchant_id", "4001.0", True),
        ("merchant_id,title", "4001,Hat", True),
        ("merchant_id,title,size", '4001,"Hat, red",32', True),
        ("merchant_id,category_id", "4001,12", False),
        ("merchant_id,category_id", "4001,12345", True),
        ("merchant_id,title,category_id", "4001,Hat,", False),
        ("merchant_id,title,category_id", '4001,"Hat, red"', False),
        ("merchant_id,uploaded_at", f"4001,{TIME}", True),
        ("merchant_id,uploaded_at", "4001,2026-01-31 19:00:00.25+05:30", True),
        ("merchant_id,uploaded_at", "4001,2026-01-31T19:00:00.123456+05:00", True),
        ("merchant_id,uploaded_at", "4001,2026-01-31 19:00:00+05", False),
        ("merchant_id,uploaded_at", "4001,2026-01-31 19:00:07", False),
        ("merchant_id,uploaded_at", "4001,1700000000123", True),
        ("merchant_id,uploaded_at", "4001,1700000000", False),
    ],
)
def test_no_truncation_of_the_last_row_changes_a_value(tmp_path, columns, cells, is_end_evident):
    text = f"image_id,product_id,{columns}\n1,1,{cells}\n2,2,{cells}"

    def check_text(text, *options):
        return check_csv_text(tmp_path, text, 2, IGNORE_OPTION, "--time-zone=UTC", *options)

    expected = check_text(text + "\n")
    assert check_text(text, "--allow-unterminated-row") == expected
    if is_end_evident:
        assert check_text(text) == expected
    else:
        with pytest.raises(RuntimeError, match=r"row 3: the file may be truncated.*--allow-unterm"):
            check_text(text)
    for removed_count in range(1, len(cells) + 2):
        with suppress(RuntimeError):
            assert check_text(text[:-removed_count]) == expected, text[:-removed_count]


@pytest.mark.parametrize("option", ["--jsonl", "--delisted", "--versions"])
def test_directory_with_a_size_of_zero_is_refused(tmp_path, option):
    path = write_json_lines(tmp_path / "images.jsonl", [make_image(1)])
    with pytest.raises(RuntimeError, match="/proc/self: is a directory"):
        check_files("--jsonl", path, option, "/proc/self")


def test_gzip_file_without_bytes_is_refused(tmp_path):
    (tmp_path / "part.jsonl.gz").touch()
    path = write_json_lines(tmp_path / "images.jsonl", [make_image(1)])
    with pytest.raises(RuntimeError, match=r"part\.jsonl\.gz: corrupt gzip data"):
        check_files("--jsonl", path, tmp_path / "part.jsonl.gz")


@pytest.mark.parametrize(("options", "row_count"), [((), 15), (("--as-uploads",), 5)])
def test_file_that_changes_during_the_command_imports_nothing(
    module_cluster, tmp_path, options, row_count
):
    rows = [make_image(index) for index in range(15)]
    path = write_json_lines(tmp_path / "images.jsonl", rows[:10])
    command = [module_cluster.binary, "import", "--config", module_cluster.config_path, *options]
    command += ["--merchant-mode=public", "--jsonl", path, "/dev/stdin"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        # This exceeds the pipe's buffer, so it returns after the command has opened `path`.
        process.stdin.write(b"\n" * (1 << 22))
        write_json_lines(path, rows[:row_count])
        errors = process.communicate()[1]
    assert process.returncode != 0
    assert b"images.jsonl: changed after" in errors
    gateway = module_cluster.gateway
    assert gateway.count_images(wait_for_writes(gateway)) == (0, 0)
