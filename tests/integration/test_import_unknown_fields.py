"""An import refuses each field, column and path component that it does not store."""

import json
import re
import subprocess

import numpy as np
import pytest

from tests.harness.images import get_hit_ids, make_image, make_vector
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.integration.test_import_files import check_files, write_json_lines
from tests.integration.test_import_forms import IGNORE_OPTION, TIME, check_csv_row, check_csv_text
from tests.integration.test_import_state import wait_for_writes

FIELDS = {
    "only_for_buyers": [7],
    "country_blacklist": ["DE"],
    "audience": "wholesale_only",
    "flag": "counterfeit",
    "state_id": 3,
    "listed": True,
    "deleted_at": None,
    "published_at": TIME,
    "product": {"listed": False},
    "deleted_at.$date": TIME,
    "category": 12,
    "删除": 1,
    "title": "Hat",
}


def write_rows(directory, path, rows):
    (directory / path).parent.mkdir(parents=True, exist_ok=True)
    return write_json_lines(directory / path, rows)


@pytest.mark.parametrize(("name", "value"), FIELDS.items())
def test_unknown_field_is_refused_until_it_is_ignored(tmp_path, name, value):
    def check_json_row(directory, fields, *options):
        rows = [make_image(1), make_image(2) | fields]
        return check_files("--jsonl", write_rows(directory, "images.jsonl", rows), *options)

    for check_row in (check_csv_row, check_json_row):
        for options in ([], ["--ignore-field", "other"]):
            with pytest.raises(RuntimeError, match=re.escape(f'unknown field "{name}"')):
                check_row(tmp_path, {name: value}, *options)
        for options in (["--ignore-field", name], [IGNORE_OPTION]):
            assert check_row(tmp_path, {name: value}, *options) == check_row(tmp_path, {})


def test_error_lists_every_name_of_every_file_in_a_usable_option(tmp_path):
    rows = [make_image(index) for index in range(10_000)]
    rows[0] |= {"a b": 1, "it's\nwrapped": 1, "-x": 1, "ö" * 60: 1, "$(exit)": 1}
    rows[8000] |= {"late": 1}
    paths = [
        write_rows(tmp_path, "status=deleted/1.jsonl", rows[:9000]),
        write_rows(tmp_path, "2.jsonl", [*rows[9000:], make_image(10_000) | {"last": 1}]),
    ]
    command = [KESTREL_BINARY, "import", "--dry-run", "--jsonl", *paths]
    message = subprocess.run(command, capture_output=True, text=True).stderr
    assert '1.jsonl: path: unknown field "status"' in message
    assert '1.jsonl: row 8001: unknown field "late"' in message
    assert IGNORE_OPTION in message
    option = message[message.rindex("--ignore-field") :].strip()
    assert "files:10001:" in run_command("bash", "-c", f'"$@" {option}', "bash", *command)


def test_name_in_another_encoding_is_escaped(tmp_path):
    with pytest.raises(RuntimeError, match=r"--ignore-field \$'Gr\\xf6"):
        check_csv_row(tmp_path, {"Größe": "M"}, encoding="cp1252")


@pytest.mark.parametrize(
    ("values", "is_accepted"),
    [("012", True), ("123", True), ("   ", True), ("010", False), (" x ", False)],
)
def test_column_without_a_name_may_hold_only_the_row_index(tmp_path, values, is_accepted):
    lines = [f"{value},{index},1,1\n" for index, value in enumerate(values)]
    text = ",image_id,product_id,merchant_id\n" + "".join(lines)
    if not is_accepted:
        with pytest.raises(RuntimeError, match='unknown field "column 1"'):
            check_csv_text(tmp_path, text, 3)
    options = [] if is_accepted else ["--ignore-field", "column 1"]
    assert "files:3:" in check_csv_text(tmp_path, text, 3, *options)


@pytest.mark.parametrize(
    "option", ["--jsonl", "--csv", "--vectors", "--delisted", "--visibility", "--versions"]
)
@pytest.mark.parametrize("pattern", ["status=deleted/part/{}", "status=deleted-{}"])
def test_unknown_path_component_of_every_input_is_refused(tmp_path, option, pattern):
    def get_path(name):
        path = tmp_path / (pattern if name == option else "{}").format(name[2:] + ".npy")
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    texts = {
        "--jsonl": json.dumps(make_image(1)),
        "--csv": "image_id,product_id,merchant_id\n1,1,1\n",
        "--delisted": '{"product_id": 1}',
        "--visibility": '{"merchant_id": 1, "mode": "public"}',
        "--versions": '{"type": "listing", "id": 1, "version": 2}',
    }
    for name, text in texts.items():
        get_path(name).write_text(text)
    np.save(get_path("--vectors"), np.ones((1, 64)))
    names = ["--csv", "--vectors"] if option in ("--csv", "--vectors") else {"--jsonl", option}
    options = [item for name in names for item in (name, get_path(name))]
    with pytest.raises(RuntimeError, match='path: unknown field "status"'):
        check_files(*options)
    assert "files:1:" in check_files(*options, "--ignore-field", "status")


def test_known_path_components_are_values_of_the_rows(tmp_path):
    def check_row(directory, row, *options):
        return check_files("--jsonl", write_rows(tmp_path, f"{directory}/0.json", [row]), *options)

    row = {"image_id": 1, "product_id": 1, "vector": [1] * 64}
    values = {"merchant_id": 5, "category_id": 12, "uploaded_at": TIME}
    expected = check_row("plain", row | values)
    directory = "merchant_id=5/categoryId=12/uploaded_at=2026-01-31 19%3A00%3A00"
    assert check_row(directory, row, "--time-zone=UTC") == expected
    assert check_row("uploaded_at=2026-01-31", row | values) == expected
    csv_directory = tmp_path / directory
    text = "image_id,product_id\n1,1\n"
    assert check_csv_text(csv_directory, text, 1, "--time-zone=UTC") == expected

    row |= {"merchant_id": 5}
    expected = check_row("plain", row)
    assert check_row("category_id=__HIVE_DEFAULT_PARTITION__", row) == expected
    assert check_row("category_id=12", row, "--ignore-field", "category_id") == expected
    with pytest.raises(RuntimeError, match='category_id: "hats" is not an integer'):
        check_row("category_id=hats", row)


def test_path_component_with_two_fields_is_unknown(tmp_path):
    path = write_rows(tmp_path, "merchant_id=5_status=deleted.json", [make_image(1)])
    with pytest.raises(RuntimeError, match='unknown field "merchant_id=5_status"'):
        check_files("--jsonl", path)
    assert "files:1:" in check_files("--jsonl", path, "--ignore-field", "merchant_id=5_status")


@pytest.mark.parametrize("cell", ["null", "NULL", "\\N", "", " "])
@pytest.mark.parametrize(("name", "value"), [("category_id", 12), ("uploaded_at", TIME)])
def test_null_cell_gets_the_value_of_the_path(tmp_path, name, value, cell):
    text = f"image_id,product_id,merchant_id,{name}\n1,1,1,{{}}\n"
    directory = tmp_path / f"{name}={value}"
    directory.mkdir()
    expected = check_csv_text(tmp_path, text.format(value), 1)
    assert check_csv_text(directory, text.format(cell), 1) == expected


@pytest.mark.parametrize(("name", "value"), [("category_id", 32), ("uploaded_at", TIME)])
def test_ignored_optional_field_is_not_imported(tmp_path, name, value):
    def get_fingerprint(output):
        return re.search(r"files:1:\w+", output)[0]

    header = "image_id,product_id,merchant_id"
    expected = get_fingerprint(check_csv_text(tmp_path, f"{header}\n1,1,1\n", 1))
    options = ["--ignore-field", name]
    text = f"{header},{name}\n1,1,1,{value}\n"
    assert get_fingerprint(check_csv_text(tmp_path, text, 1)) != expected
    assert get_fingerprint(check_csv_text(tmp_path, text, 1, *options)) == expected
    row = dict.fromkeys(header.split(","), 1) | {"vector": [1] * 64, name: value}
    path = write_rows(tmp_path, "0.json", [row])
    assert get_fingerprint(check_files("--jsonl", path, *options)) == expected


def test_required_field_cannot_be_ignored(tmp_path):
    with pytest.raises(RuntimeError, match="every row needs its merchant_id"):
        check_csv_row(tmp_path, {}, "--ignore-field", "Merchant ID")


def test_csv_file_and_vectors_of_different_partitions_are_refused(tmp_path):
    for category in (1, 2):
        (tmp_path / f"category_id={category}").mkdir()
        check_csv_row(tmp_path / f"category_id={category}", {})
    paths = [tmp_path / "category_id=1/ids.csv", tmp_path / "category_id=2/vectors.npy"]
    with pytest.raises(RuntimeError, match='category_id is "2", but "1"'):
        check_files("--csv", paths[0], "--vectors", paths[1])


def test_rules_file_may_have_no_unknown_field_with_any_option(tmp_path):
    images_path = write_rows(tmp_path, "images.jsonl", [make_image(1)])
    rules_path = write_rows(tmp_path, "rules.jsonl", [{"merchant_id": 1, "blocked_buyer": [7]}])
    with pytest.raises(RuntimeError, match="blocked_buyer: unknown field"):
        check_files("--jsonl", images_path, "--visibility", rules_path, IGNORE_OPTION)


@pytest.mark.parametrize(
    ("option", "directory", "line", "message"),
    [
        ("--visibility", "blocked_buyers=7", {}, '"blocked_buyers" cannot be read from a path'),
        ("--visibility", "approvedBuyers=7", {}, "cannot be read from a path"),
        ("--visibility", "excluded_regions=DE", {}, "cannot be read from a path"),
        ("--visibility", "day=1,mode=suspended", {}, "cannot be read from a path"),
        ("--visibility", "mode=banned", {}, 'mode is "banned", expected one of public'),
        ("--visibility", "mode=suspended/mode=public", {}, "two modes"),
        ("--visibility", "mode=suspended", {"mode": "public"}, "mode differs"),
        ("--versions", "age_hours=3", {"type": "listing", "id": 1, "version": 2}, "cannot be read"),
    ],
)
def test_no_option_drops_a_field_in_the_path_of_a_state_file(
    tmp_path, option, directory, line, message
):
    images_path = write_rows(tmp_path, "images.jsonl", [make_image(1)])
    if option == "--visibility":
        line = {"merchant_id": 1} | line
    path = write_rows(tmp_path, f"{directory}/0.json", [line])
    for options in ([], [IGNORE_OPTION], ["--ignore-field", directory.rpartition("=")[0]]):
        with pytest.raises(RuntimeError, match=message):
            check_files("--jsonl", images_path, option, path, *options)


@pytest.mark.parametrize("options", [[], ["--as-uploads", IGNORE_OPTION]])
def test_mode_in_the_path_of_a_rules_file_applies(cluster, tmp_path, options):
    images = [make_image(index, merchant_id=index) for index in (1, 2, 3)]
    options = [*options, "--jsonl", write_rows(tmp_path, "images.jsonl", images), "--visibility"]
    for merchant_id, mode in enumerate(["suspended", "__HIVE_DEFAULT_PARTITION__"], 1):
        options.append(write_rows(tmp_path, f"mode={mode}/0.json", [{"merchant_id": merchant_id}]))
    cluster.run_cli("import", "--merchant-mode=public", *options)
    body = {"vector": make_vector(1), "buyer": {"id": "7", "region": "DE"}, "timeout_ms": 5000}
    body["min_log_position"] = wait_for_writes(cluster.gateway)
    assert sorted(get_hit_ids(cluster.gateway.call_endpoint("POST", "/v1/search", body))) == [2, 3]


@pytest.mark.parametrize("options", [[], ["--as-uploads"]])
def test_refused_import_changes_nothing_and_can_be_repeated(cluster, tmp_path, options):
    path = write_rows(tmp_path, "status=active/category_id=12/0.json", [make_image(1)])
    command = [cluster.binary, "import", "--config", cluster.config_path, *options]
    command += ["--merchant-mode=public", "--jsonl", path]
    with pytest.raises(RuntimeError, match='unknown field "status"'):
        run_command(*command)
    gateway = cluster.gateway
    assert gateway.count_images(wait_for_writes(gateway)) == (0, 0)
    run_command(*command, "--ignore-field", "status")
    target = f"/v1/images/1?min_log_position={wait_for_writes(gateway)}"
    assert gateway.call_endpoint("GET", target)["category_id"] == 12
