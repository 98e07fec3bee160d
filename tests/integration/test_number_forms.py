"""The API and the import give each notation of an ID or a number the same meaning."""

import json
import random
from decimal import Decimal

import numpy as np
import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import make_image, make_vector
from tests.harness.processes import run_command
from tests.integration.test_import_files import check_files, write_json_lines
from tests.integration.test_import_forms import check_csv_row
from tests.integration.test_invalid_requests import assert_invalid

ID_FIELDS = ["image_id", "product_id", "merchant_id"]
PADDED_ID = "00123"
SEARCH = {"vector": make_vector(1), "buyer": DEFAULT_BUYER}
# Each writes a vector's components as JSON numbers.
NOTATIONS = [
    repr,
    *(f"{{:.{count}{form}}}".format for count in (3, *range(16, 26), 40, 60, 400) for form in "fe"),
    "{:.20E}".format,
    lambda value: f"{Decimal(value):f}",
    lambda value: f"{value / 1e5:.25f}",
    lambda value: f"{value / 1e25:.50f}",
    lambda value: f"{value * 1e10:.12f}",
    lambda value: f"{value * 1e22:.1f}",
    lambda value: f"{value * 1e22:.0f}e-22",
    lambda value: f"{value / 1e20:.40f}E+020",
    lambda value: f"{value * 1e18:.0f}",
    lambda value: f"{value:.0f}" if abs(value) < 0.2 else repr(value),
    lambda value: "1e-400" if abs(value) < 0.2 else repr(value),
]


@pytest.mark.parametrize(
    ("request_line", "body"),
    [
        *(
            ("POST /v1/images", {"images": [make_image(1) | {name: PADDED_ID}]})
            for name in ID_FIELDS
        ),
        ("POST /v1/images/delete", {"image_ids": ["00"]}),
        ("POST /v1/products/delete", {"product_ids": [PADDED_ID]}),
        ("POST /v1/products/delist", {"product_ids": [PADDED_ID]}),
        ("POST /v1/merchants/delete", {"merchant_ids": [PADDED_ID]}),
        (
            "POST /v1/merchants/visibility",
            {"changes": [{"merchant_id": 1, "block_buyers": [PADDED_ID]}]},
        ),
        ("POST /v1/search", SEARCH | {"buyer": {"id": PADDED_ID}}),
        ("POST /v1/search", SEARCH | {"merchant_ids": [PADDED_ID]}),
        ("POST /v1/search", {"image_id": PADDED_ID, "buyer": DEFAULT_BUYER}),
        (f"PUT /v1/products/{PADDED_ID}/images", {"merchant_id": 1, "images": []}),
        (f"PUT /v1/merchants/{PADDED_ID}/visibility", {"mode": "public"}),
        (f"GET /v1/images/{PADDED_ID}", None),
        ("GET /v1/images/%30123", None),
        (f"GET /v1/merchants/1/images?cursor={PADDED_ID}", None),
    ],
)
def test_api_refuses_an_id_with_a_leading_zero(module_cluster, request_line, body):
    assert_invalid(module_cluster.gateway.send_request(*request_line.split(), body), "leading zero")


def test_api_accepts_zero_and_padded_quantities(module_cluster):
    for request_line, body in [
        ("POST /v1/products/delist", {"product_ids": ["0"], "versions": ["007"]}),
        ("PUT /v1/merchants/0/visibility", {"mode": "public", "version": "007"}),
        ("POST /v1/count", {"min_log_position": "01"}),
        ("GET /v1/merchants/0/images?min_log_position=01&limit=010&cursor=0", None),
    ]:
        assert module_cluster.gateway.send_request(*request_line.split(), body).status == 200


@pytest.mark.parametrize("name", ID_FIELDS)
def test_import_refuses_an_id_with_a_leading_zero(tmp_path, name):
    message = f'{name}: "{PADDED_ID}" has a leading zero'
    with pytest.raises(RuntimeError, match=f"row 2: {message}"):
        check_csv_row(tmp_path, {name: PADDED_ID})
    path = write_json_lines(tmp_path / "images.jsonl", [make_image(1) | {name: PADDED_ID}])
    with pytest.raises(RuntimeError, match=f"row 1: {message}"):
        check_files("--jsonl", path)
    assert "files:1:" in check_csv_row(tmp_path, {name: "0.0", "category_id": "007"})


@pytest.mark.parametrize(
    ("option", "line"),
    [
        ("--delisted", {"product_id": PADDED_ID}),
        ("--visibility", {"merchant_id": 1, "blocked_buyers": [PADDED_ID]}),
        ("--versions", {"type": "listing", "id": PADDED_ID, "version": 2}),
    ],
)
def test_state_file_refuses_an_id_with_a_leading_zero(tmp_path, option, line):
    images_path = write_json_lines(tmp_path / "images.jsonl", [make_image(1)])
    state_path = write_json_lines(tmp_path / "state.jsonl", [line])
    with pytest.raises(RuntimeError, match="leading zero"):
        check_files("--jsonl", images_path, option, state_path)


def format_image(image_id, components):
    return json.dumps(make_image(image_id, vector="X")).replace('"X"', f"[{','.join(components)}]")


def test_import_and_api_store_the_same_vector_for_every_notation(cluster, tmp_path):
    generator = random.Random(1)
    vectors = [[write(generator.uniform(-1, 1)) for _ in range(64)] for write in NOTATIONS]
    path = tmp_path / "images.jsonl"
    path.write_text("\n".join(format_image(*entry) for entry in enumerate(vectors)))
    options = ["--config", cluster.config_path, "--merchant-mode=public", "--jsonl", path]
    run_command(cluster.binary, "import", *options)

    def get_vector(image_id, position):
        target = f"/v1/images/{image_id}?min_log_position={position}"
        return cluster.gateway.send_request("GET", target).body["vector"]

    for index, components in enumerate(vectors):
        body = f'{{"images": [{format_image(1000 + index, components)}]}}'
        position = cluster.gateway.send_request("POST", "/v1/images", body).body["log_position"]
        expected = np.array([float(text) for text in components])
        imported = get_vector(index, position)
        assert np.dot(imported, expected) > 0.999 * np.linalg.norm(expected), components
        assert imported == get_vector(1000 + index, position), components


@pytest.mark.parametrize(
    "literal", ["NaN", "-Infinity", "1e999", "+1", ".5", "5.", "01", "0x1", "1e", "9" * 20, '"1"']
)
def test_import_and_api_refuse_the_same_notations(module_cluster, tmp_path, literal):
    line = format_image(1, ["1", literal, *"1" * 62])
    response = module_cluster.gateway.send_request("POST", "/v1/images", f'{{"images": [{line}]}}')
    assert_invalid(response, "vector[1]")
    (tmp_path / "images.jsonl").write_text(line)
    with pytest.raises(RuntimeError, match=r"row 1: vector\[1\]"):
        check_files("--jsonl", tmp_path / "images.jsonl")
