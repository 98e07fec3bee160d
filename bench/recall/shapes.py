"""Generated data sets that differ from the reference corpus in one way each."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import ArrayLike, NDArray

from .corpus import DIMENSION, QUERY_COUNT, Corpus, Vectors, has_match, normalize_vectors

Shape = Callable[[Generator, int], Corpus]
Indexes = NDArray[np.int64]

MERCHANT_COUNT = 4000


def add_noise(random: Generator, vectors: Vectors, noise_norm: ArrayLike) -> Vectors:
    """Add isotropic noise of about `noise_norm`, a scalar or one value per row."""
    scale = np.reshape(noise_norm, (-1, 1)).astype(np.float32) / np.float32(DIMENSION**0.5)
    return normalize_vectors(vectors + scale * random.standard_normal(vectors.shape, np.float32))


def sample_directions(random: Generator, count: int, decay: float = 0) -> Vectors:
    """Return unit vectors whose deviation on axis i, before a fixed rotation, is (i + 4)^-decay."""
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(DIMENSION, DIMENSION)))[0]
    basis = (np.arange(4.0, DIMENSION + 4)[:, None] ** -decay * rotation).astype(np.float32)
    return normalize_vectors(random.standard_normal((count, DIMENSION), np.float32) @ basis)


def repeat_products(photo_counts: Indexes, row_count: int) -> Indexes:
    """Return the product index of each of the first `row_count` rows."""
    product_count = np.searchsorted(np.cumsum(photo_counts), row_count) + 1
    return np.repeat(np.arange(product_count), photo_counts[:product_count])[:row_count]


def assemble_corpus(
    random: Generator,
    vectors: Vectors,
    products: Indexes,
    queries: tuple[Vectors, Vectors],
    merchants: NDArray[Any] | None = None,
) -> Corpus:
    """`queries` holds QUERY_COUNT photos of stored products, and as many of absent ones."""
    if merchants is None:
        merchants = (MERCHANT_COUNT * random.random(products.max() + 1) ** 2)[products]
    return Corpus(
        vectors=vectors,
        queries=np.where(has_match(QUERY_COUNT)[:, None], *queries),
        image_ids=np.arange(len(vectors), dtype=np.uint64),
        product_ids=products.astype(np.uint64),
        merchant_ids=merchants.astype(np.uint64) + np.uint64(1),
    )


def photograph_designs(
    random: Generator, products: Indexes, decay: float, photo_noise: float, query_noise: float
) -> Corpus:
    """Return a corpus in which every product has a design of its own."""
    designs = sample_directions(random, products.max() + 1, decay)
    stored = add_noise(random, designs[random.choice(products, QUERY_COUNT)], query_noise)
    absent = add_noise(random, sample_directions(random, QUERY_COUNT, decay), query_noise)
    vectors = add_noise(random, designs[products], photo_noise)
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_isotropic(random: Generator, row_count: int) -> Corpus:
    return photograph_designs(random, np.arange(row_count), 0, 0, 0.5)


def make_one_photo(random: Generator, row_count: int) -> Corpus:
    return photograph_designs(random, np.arange(row_count), 1, 0, 0.25)


def make_long_tail(random: Generator, row_count: int) -> Corpus:
    """Random 64-bit IDs. Most products have a few photos, and some have thousands."""
    photo_counts = np.minimum(random.zipf(2.0, row_count), row_count // 50)
    corpus = photograph_designs(random, repeat_products(photo_counts, row_count), 1, 0.3, 0.3)
    for field in ("image_ids", "product_ids", "merchant_ids"):
        ids = getattr(corpus, field)
        setattr(corpus, field, random.integers(2**64, size=ids.max() + 1, dtype=np.uint64)[ids])
    return corpus


def make_clusters(random: Generator, row_count: int) -> Corpus:
    """1,000 separate clusters. Queries lie inside and between them."""
    centers = sample_directions(random, 1000)
    vectors = add_noise(random, random.choice(centers, row_count), 0.5)
    stored = add_noise(
        random, random.choice(centers, QUERY_COUNT), random.uniform(0.3, 1.5, QUERY_COUNT)
    )
    absent = sample_directions(random, QUERY_COUNT)
    return assemble_corpus(random, vectors, np.arange(row_count), (stored, absent))


def make_brands(random: Generator, row_count: int) -> Corpus:
    """Most rows lie in 6 tight clusters of one merchant each, around the routing centroids."""
    centers = sample_directions(random, 6, 1)
    brands = random.integers(len(centers), size=row_count)
    is_branded = random.random(row_count) < 0.8
    vectors = np.where(
        is_branded[:, None],
        normalize_vectors(centers[brands] + 0.15 * sample_directions(random, row_count, 0.7)),
        sample_directions(random, row_count, 1),
    )
    merchants = np.where(is_branded, brands, random.integers(6, MERCHANT_COUNT, size=row_count))
    stored = add_noise(random, random.choice(vectors, QUERY_COUNT), 0.05)
    absent = add_noise(random, random.choice(centers, QUERY_COUNT), 0.02)
    return assemble_corpus(random, vectors, np.arange(row_count), (stored, absent), merchants)


def make_reposts(random: Generator, row_count: int) -> Corpus:
    """Up to thousands of sellers list some of an item's 6 photos, exactly or re-encoded."""
    item_count = row_count // 20
    items = sample_directions(random, item_count, 0.7)
    photos = add_noise(random, items.repeat(6, axis=0), 0.25).reshape(item_count, 6, DIMENSION)
    products = repeat_products(random.integers(1, 7, size=row_count), row_count)
    product_count = products.max() + 1
    item_by_product = (item_count ** random.random(product_count)).astype(np.int64) - 1
    photo_indexes = (np.arange(row_count) + random.integers(6, size=product_count)[products]) % 6
    originals = photos[item_by_product[products], photo_indexes]
    copy_noise = random.choice([0.015, 0.03, 0.05], item_count)[item_by_product]
    exact_share = random.choice([0, 0.03, 0.5], item_count)[item_by_product]
    is_exact = (random.random(product_count) < exact_share)[products]
    vectors = np.where(
        is_exact[:, None], originals, add_noise(random, originals, copy_noise[products])
    )
    query_noise = random.choice([0, 0.05, 0.3], QUERY_COUNT)
    stored = add_noise(random, random.choice(originals, QUERY_COUNT), query_noise)
    return assemble_corpus(
        random, vectors, products, (stored, sample_directions(random, QUERY_COUNT, 0.7))
    )


SHAPES: dict[str, Shape] = {
    "reposts": make_reposts,
    "clusters": make_clusters,
    "brands": make_brands,
    "isotropic": make_isotropic,
    "one-photo": make_one_photo,
    "long-tail": make_long_tail,
}
