"""The example's pipeline on a real cluster, with raw pixels in place of the image encoder."""

import base64
import re
import zlib
from collections import Counter

import numpy as np
import pytest

from kestrel_search import Client
from photo_search import pipeline
from photo_search.fashion_mnist import CREDIT, read_labels, read_photos
from photo_search.report import render_page
from tests.integration.scenarios import wait_for_freshness_bound

PHOTO_COUNT = 2000


def encode_pixels(photos):
    return photos[:, ::2, ::2].reshape(len(photos), -1).astype(np.float32)


@pytest.fixture(scope="module")
def client(module_cluster):
    with Client(module_cluster.gateway.url, module_cluster.admin_key) as client:
        yield client


@pytest.fixture(scope="module")
def reduction_path(client, tmp_path_factory):
    path = tmp_path_factory.mktemp("example") / "reduction.npz"
    pipeline.upload_catalog(client, encode_pixels, path, PHOTO_COUNT)
    wait_for_freshness_bound()
    return path


def count_most_hits_per_merchant(results):
    return max(max(Counter(hit.merchant_id for hit in result.hits).values()) for result in results)


def decode_png(content):
    rows = zlib.decompressobj().decompress(content.partition(b"IDAT")[2])
    return np.frombuffer(rows, np.uint8).reshape(28, 29)[:, 1:]


@pytest.mark.parametrize("max_per_merchant", [1, 2])
def test_unseen_photos_find_their_category(client, reduction_path, max_per_merchant):
    queries = pipeline.read_test_queries(50)
    results = pipeline.search_photos(
        client, encode_pixels, reduction_path, queries, max_per_merchant
    )
    assert [len(result.hits) for result in results] == [10] * 50
    assert count_most_hits_per_merchant(results) == max_per_merchant
    assert 0.6 < pipeline.compute_category_precision(results) < 1  # Random hits give 0.1.


def test_catalog_photo_finds_itself_and_is_shown_beside_its_hits(client, reduction_path):
    photos = read_photos("train")
    query = pipeline.Query("<b>.jpg", photos[1234])
    [result] = pipeline.search_photos(client, encode_pixels, reduction_path, [query], 2)
    best_hit = result.hits[0]
    assert (best_hit.image_id, best_hit.category_id) == (1234, read_labels("train")[1234] + 1)
    assert best_hit.score == pytest.approx(1, abs=0.001)
    assert pipeline.compute_category_precision([result]) is None

    page = render_page([result])
    sources = re.findall('base64,([^"]+)', page)
    expected_photos = photos[[1234, *(hit.image_id for hit in result.hits)]]
    assert np.array_equal([decode_png(base64.b64decode(text)) for text in sources], expected_photos)
    assert "&lt;b&gt;.jpg" in page
    assert CREDIT in page


def test_second_upload_is_refused_and_keeps_the_reduction(client, reduction_path):
    expected_content = reduction_path.read_bytes()
    with pytest.raises(ValueError, match=f"must be empty.*{PHOTO_COUNT} images"):
        pipeline.upload_catalog(client, encode_pixels, reduction_path, 100)
    assert reduction_path.read_bytes() == expected_content


def test_higher_match_score_accepts_fewer_items(client, reduction_path):
    rows = pipeline.measure_match_scores(client, encode_pixels, reduction_path, 100)
    assert [row.false_match_rate for row in rows] == [1, *pipeline.FALSE_MATCH_RATES]
    assert [row.score for row in rows] == sorted({row.score for row in rows})
    match_rates = [row.match_rate for row in rows]
    assert match_rates == sorted(match_rates, reverse=True)
    assert match_rates[0] > 0.3 and match_rates[0] > match_rates[-1]
