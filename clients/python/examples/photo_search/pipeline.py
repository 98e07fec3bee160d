"""Uploads a catalog of photos and searches it: every call of the client is in this module."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kestrel_search import Buyer, Client, Hit, Projection, VisibilityChange

from .buyer_photos import make_buyer_photos
from .fashion_mnist import Pixels, read_labels, read_photos

MERCHANT_COUNT = 20
FIRST_CATEGORY_ID = 1  # Category 0 is the default of images without a category.
BUYER = Buyer(7, "DE")
PAIR_COUNT = 5000  # The last photos of the test split, which are not in the catalog.
FALSE_MATCH_RATES = (0.2, 0.05, 0.01)

# Returns one row of at least 64 features for each photo.
Encoder = Callable[[Pixels], NDArray[np.float32]]


@dataclass(frozen=True)
class Query:
    name: str
    photo: Pixels
    category_id: int | None = None  # The expected category, if known. The search does not use it.


@dataclass(frozen=True)
class QueryResult:
    query: Query
    hits: list[Hit]


@dataclass(frozen=True)
class MatchScore:
    score: float
    false_match_rate: float  # Of the photos of items outside the catalog, the share that reach it.
    match_rate: float  # Of the others, the share whose first hit is their item and reaches it.


def upload_catalog(client: Client, encode: Encoder, reduction_path: Path, photo_count: int) -> None:
    """Fit and save the reduction, and upload the first `photo_count` training photos.

    Each photo is one product. Its index in the data set is its image ID and its product ID.
    """
    counts = client.count_images()
    if counts.partial or counts.hot + counts.cold > 0:
        raise ValueError(
            f"the cluster must be empty, because a new reduction does not match stored vectors; "
            f"got {counts.hot + counts.cold} images with partial={counts.partial}"
        )
    items = read_photos("t10k")[-PAIR_COUNT:]
    reduction = Projection.fit_pairs(encode(items), encode(make_buyer_photos(items, seed=0)))
    reduction.save_file(reduction_path)
    features = encode(read_photos("train")[:photo_count])

    # A merchant's images are hidden until it has a mode.
    client.change_visibility(
        VisibilityChange(merchant_id, "public") for merchant_id in range(MERCHANT_COUNT)
    )
    image_ids = np.arange(len(features))
    position = client.upload_images(
        image_ids,
        product_ids=image_ids,
        merchant_ids=image_ids % MERCHANT_COUNT,
        vectors=reduction.project_features(features),
        category_ids=read_labels("train")[image_ids] + FIRST_CATEGORY_ID,
    )
    client.count_images(min_log_position=position)  # Waits until the search nodes have the upload.


def read_test_queries(query_count: int) -> list[Query]:
    """Return photos of the test split, which is disjoint from the catalog."""
    photos, labels = read_photos("t10k")[:query_count], read_labels("t10k")
    return [
        Query(f"Test photo {index}", photo, int(labels[index]) + FIRST_CATEGORY_ID)
        for index, photo in enumerate(photos)
    ]


def search_photos(
    client: Client,
    encode: Encoder,
    reduction_path: Path,
    queries: Sequence[Query],
    max_per_merchant: int,
) -> list[QueryResult]:
    """Search with the encoder and the saved reduction that produced the catalog's vectors."""
    reduction = Projection.load_file(reduction_path)
    vectors = reduction.project_features(encode(np.stack([query.photo for query in queries])))
    results = []
    for query, vector in zip(queries, vectors, strict=True):
        result = client.search(
            vector,
            buyer=BUYER,
            max_per_merchant=max_per_merchant,
            timeout_ms=5000,
            allow_partial=False,
        )
        results.append(QueryResult(query, result.hits))
    return results


def measure_match_scores(
    client: Client, encode: Encoder, reduction_path: Path, query_count: int
) -> list[MatchScore]:
    """Return the threshold for each of FALSE_MATCH_RATES, after one that every hit reaches."""

    def find_first_hits(items: Pixels, seed: int) -> list[Hit]:
        queries = [Query("", photo) for photo in make_buyer_photos(items, seed)]
        results = search_photos(client, encode, reduction_path, queries, max_per_merchant=10)
        return [result.hits[0] for result in results]

    counts = client.count_images()
    if counts.hot + counts.cold == 0:
        raise ValueError("the cluster has no images; run the command upload first")
    stored_items = read_photos("train")[: min(query_count, counts.hot + counts.cold)]
    absent_items = read_photos("t10k")[:-PAIR_COUNT][:query_count]
    own_scores = np.array(
        [
            hit.score if hit.product_id == product_id else -np.inf
            for product_id, hit in enumerate(find_first_hits(stored_items, seed=1))
        ]
    )
    false_scores = [hit.score for hit in find_first_hits(absent_items, seed=2)]
    thresholds = [(float(np.quantile(false_scores, 1 - rate)), rate) for rate in FALSE_MATCH_RATES]
    return [
        MatchScore(score, rate, float(np.mean(own_scores >= score)))
        for score, rate in [(-1.0, 1.0), *thresholds]
    ]


def compute_category_precision(results: Sequence[QueryResult]) -> float | None:
    """Return the share of hits in their query's category, or None if no hit has a labeled query."""
    matches = [
        hit.category_id == result.query.category_id
        for result in results
        if result.query.category_id is not None
        for hit in result.hits
    ]
    return sum(matches) / len(matches) if matches else None
