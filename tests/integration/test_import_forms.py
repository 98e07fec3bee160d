"""Each form of an import file gives the result of the clean form, or an error that names it."""

import csv
import json
import subprocess
from datetime import UTC, date, datetime, timedelta, timezone

import numpy as np
import pytest

from tests.harness.images import make_image
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.integration.test_import_files import check_files, write_json_lines
from tests.integration.test_import_state import wait_for_writes

TIME = "2026-01-31T19:00:00Z"


def check_csv_row(directory, fields, encoding="utf-8", has_time=True):
    row = {"image_id": 1, "product_id": 1, "merchant_id": 1} | fields
    row |= {"uploaded_at": TIME} if has_time else {}
    with (directory / "ids.csv").open("w", encoding=encoding, newline="") as file:
        csv.writer(file).writerows([row.keys(), row.values()])
    np.save(directory / "vectors.npy", np.ones((1, 64)))
    return check_files("--csv", directory / "ids.csv", "--vectors", directory / "vectors.npy")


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


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("published_at", value) for value in ("NA", "None", "NaT", "-62135596800", "1/1/70")),
        *(("listed_at", value) for value in ("0000-00-00 00:00:00", "0001-01-01", "9999-12-31")),
        ("deleted_at.$date", TIME),
        ("deleted_at.seconds", 1_700_000_000),
        ("blocked_buyers.0", 7),
        ("status.name", "sold"),
        ("product", {"listed": False}),
        ("product", '{ "deleted": true }'),
        ("product", '{"title": "Hat", "listed": 0}'),
        ("product", [{"status": "sold"}]),
        ("category", 12.0),
        ("category.id", 12),
        ("", "draft"),
        ("deleted_status", "true"),
        *((name, "") for name in ("published_date", "datePublished", "published_at_utc")),
        ("ban_status", "active"),
        *(("gelöscht_am", TIME), ("GELÖSCHT", 1), ("aktiv", 0), ("sichtbar", "nein"), ("删除", 1)),
        *(("nicht_aktiv", True), ("veröffentlicht_am", "2999-01-01"), ("published_at.year", 2999)),
        *(
            ("publish_at", "2999-01-01"),
            ("expires_at", TIME),
            ("excluded_buyers", 7),
            ("_op", "delete"),
        ),
        *(("etat", value) for value in ("SUPPRIMÉ", "eliminado", "Gesperrt", "已下架")),
    ],
)
def test_cell_that_may_change_a_result_is_refused(tmp_path, name, value):
    with pytest.raises(RuntimeError) as raised:
        check_csv_row(tmp_path, {name: value})
    assert f'row 2: field "{name or "column 4"}"' in str(raised.value)


@pytest.mark.parametrize(
    ("fields", "encoding"),
    [
        *(
            ({"published_at": value}, "utf-8")
            for value in (TIME, "01/02/2026", "31-Jan-26", "20260131", "Sat, 31 Jan 2026 19:00")
        ),
        ({"title": "[New] True Religion jeans [M]", "size": {"eu": 42}, "": 0}, "utf-8"),
        ({"x" + "ö" * 30: "a"}, "utf-8"),
        ({"Größe": "M"}, "cp1252"),
        *(({"category_id": value}, "utf-8") for value in ("null", "NULL", "\\N")),
        (
            {"aktiv": "WAHR", "gelöscht": "nein", "estado": "nuevo", "数量": 1, "lang": "ja"},
            "utf-8",
        ),
    ],
)
def test_harmless_cells_are_ignored(tmp_path, fields, encoding):
    assert check_csv_row(tmp_path, fields, encoding) == check_csv_row(tmp_path, {})


def check_csv_text(directory, text, row_count, *options):
    (directory / "ids.csv").write_text(text)
    np.save(directory / "vectors.npy", np.ones((row_count, 64)))
    paths = ["--csv", directory / "ids.csv", "--vectors", directory / "vectors.npy"]
    return check_files(*paths, *options)


def check_csv_column(directory, name, values, *options):
    lines = [f"{index},1,1,{TIME},{values[index % len(values)]}\n" for index in range(20)]
    text = f"image_id,product_id,merchant_id,uploaded_at,{name}\n" + "".join(lines)
    return check_csv_text(directory, text, len(lines), *options)


@pytest.mark.parametrize(
    ("name", "values"),
    [("lkz", [0, 1]), ("", [0, 1]), ("del", ["", 1.0]), ("上架", "是否"), ("web", ["t", "f"])],
)
def test_column_of_booleans_in_another_form_is_refused(tmp_path, name, values):
    with pytest.raises(RuntimeError, match=f'field "{name or "column 5"}" has only Boolean'):
        check_csv_column(tmp_path, name, values)
    assert "files:20:" in check_csv_column(
        tmp_path, name, values, "--ignore-field", name or "column 5"
    )


@pytest.mark.parametrize("values", [[0, 1, 2], [1], [0, ""], "mf"])
def test_ordinary_column_is_ignored(tmp_path, values):
    assert "files:20:" in check_csv_column(tmp_path, "x", values)


@pytest.mark.parametrize("title", ["Hat", '"Hat, red"'])
def test_file_that_is_truncated_in_its_last_row_is_refused(tmp_path, title):
    header = "image_id,product_id,title,uploaded_at,merchant_id,category_id\n"
    first, last = (f"{image_id},1,{title},{TIME},37140" for image_id in (1, 2))
    for text in (f"{first},12\n{last},7", f"{first}\n{last}"):
        expected = check_csv_text(tmp_path, header + text + "\n", 2)
        assert check_csv_text(tmp_path, header + text, 2) == expected
    with pytest.raises(RuntimeError, match="row 3: the file seems truncated"):
        check_csv_text(tmp_path, f"{header}{first},12\n{last[:-2]}", 2)


def test_very_long_publication_time_is_an_error(tmp_path):
    text = f"{datetime.now(UTC):%Y/%m/%d} 00:00:00." + "1" * 100_000
    with pytest.raises(RuntimeError, match='row 2: field "published_at"'):
        check_csv_row(tmp_path, {"published_at": text})


@pytest.mark.parametrize(
    "date_format", ["%F", "%m/%d/%Y", "%d.%m.%y 09:00", "%b %d, %Y", "%Y/%m/%d"]
)
def test_future_publication_is_refused(tmp_path, date_format):
    text = (date.today() + timedelta(days=3)).strftime(date_format)
    with pytest.raises(RuntimeError, match='field "published_at"'):
        check_csv_row(tmp_path, {"published_at": text})


@pytest.mark.parametrize(
    "value_format",
    [
        '"%F %T"',
        '"%a, %d %b %Y %T GMT"',
        '"%b %d, %Y %I:%M %p"',
        '"%a %b %d %Y %T GMT+0000 (UTC)"',
        '{"__type": "Date", "iso": "%FT%TZ"}',
    ],
)
def test_publication_time_is_compared_to_the_hour(tmp_path, value_format):
    def check_publication(hour_count):
        text = (datetime.now(UTC) + timedelta(hours=hour_count)).strftime(value_format)
        row = make_image(1, uploaded_at=TIME) | {"published_at": json.loads(text)}
        path = write_json_lines(tmp_path / "images.jsonl", [row])
        return check_files("--jsonl", path, "--time-zone", "UTC")

    assert "files:1:" in check_publication(-1)
    with pytest.raises(RuntimeError, match='field "published_at'):
        check_publication(1)


@pytest.mark.parametrize(
    "time_format", ["%Y%m%d%H%M%S", "%d-%b-%y %I.%M.%S %p", "%F %I:%M:%S.000 %p", "%d/%b/%Y:%T"]
)
def test_unreadable_time_of_day_does_not_pass_for_midnight(tmp_path, time_format):
    text = (datetime.now(UTC) + timedelta(hours=1)).strftime(time_format)
    row = make_image(1, uploaded_at=TIME) | {"published_at": text}
    path = write_json_lines(tmp_path / "images.jsonl", [row])
    with pytest.raises(RuntimeError, match='field "published_at"'):
        check_files("--jsonl", path, "--time-zone", "UTC")


@pytest.mark.parametrize(
    ("time_format", "options"),
    [
        ("%FT%T-08:00[America/Los_Angeles]", ["--time-zone=UTC"]),
        ("%F %T PST", ["--time-zone=UTC"]),
        ("%a, %d %b %Y %T PST", ["--time-zone=UTC"]),
        ("%b. %d, %Y, 11:59 p.m.", ["--time-zone=America/Los_Angeles"]),
        ("%b %d %Y 11 PM", ["--time-zone=America/Los_Angeles"]),
        ("%F %T", []),
    ],
)
def test_publication_time_counts_at_its_latest_reading(tmp_path, time_format, options):
    def check_publication(hour_count):
        time = datetime.now(timezone(timedelta(hours=-8))) + timedelta(hours=hour_count)
        row = make_image(1, uploaded_at=TIME) | {"published_at": time.strftime(time_format)}
        return check_files("--jsonl", write_json_lines(tmp_path / "images.jsonl", [row]), *options)

    assert "files:1:" in check_publication(-48)
    with pytest.raises(RuntimeError, match='field "published_at"'):
        check_publication(1)


@pytest.mark.parametrize("value", [{"year": 2999, "month": 1, "day": 1}, {"web": None}])
def test_publication_object_without_a_past_time_is_refused(tmp_path, value):
    row = make_image(1, uploaded_at=TIME) | {"published_at": value, "listed_at": TIME}
    with pytest.raises(RuntimeError, match=r'field "published_at\.'):
        check_files("--jsonl", write_json_lines(tmp_path / "images.jsonl", [row]))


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


def test_time_under_another_name_is_not_dropped(tmp_path):
    with pytest.raises(RuntimeError, match='"listed_at" is an unknown field'):
        check_csv_row(tmp_path, {"listed_at": TIME}, has_time=False)


@pytest.mark.parametrize(("name", "value"), [("published_at", TIME), ("listed", True)])
@pytest.mark.parametrize("step", [1, -1])
def test_omitted_state_field_is_refused(tmp_path, name, value, step):
    rows = [make_image(1, uploaded_at=TIME) | {name: value}, make_image(2, uploaded_at=TIME)]
    path = write_json_lines(tmp_path / "images.jsonl", rows[::step])
    with pytest.raises(RuntimeError, match=f'row 2: field "{name}" is set in some rows'):
        check_files("--jsonl", path)
    assert "files:2:" in check_files("--jsonl", path, "--ignore-field", name)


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
