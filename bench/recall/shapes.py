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
    """Uniformly distributed vectors, with no structure at all."""
    return photograph_designs(random, np.arange(row_count), 0, 0, 0.5)


def make_one_photo(random: Generator, row_count: int) -> Corpus:
    """One photo per product, so that no rows share a node."""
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


def make_originals(random: Generator, row_count: int) -> Corpus:
    """Ordinary products of 2 to 6 photos, a few of which up to thousands of sellers copy.

    The copies of one original show its first photo, all photos or some, and each is exact or
    edited. They are listed before and after it. A query is nearer to the original than to them.
    """
    max_photo_count = 6
    max_copy_count = row_count // 200
    copy_counts = random.choice(np.geomspace(10, max_copy_count, 12).astype(np.int64), row_count)
    copy_counts = copy_counts[np.cumsum(copy_counts) < row_count // 16]
    original_count, item_count = len(copy_counts), row_count // 4
    styles = sample_directions(random, 200, 0.5)
    items = add_noise(random, random.choice(styles, item_count), 0.7)
    photos = add_noise(random, items.repeat(max_photo_count, axis=0), 0.25)
    photos = photos.reshape(item_count, max_photo_count, DIMENSION)
    has_photo = np.arange(max_photo_count) < random.integers(2, 7, size=(item_count, 1))

    sources = np.repeat(np.arange(original_count), copy_counts)
    # The probability that a copy shows each further photo. With -1, each copy draws 0 or 1.
    shares = random.choice([0, 1, 0.5, -1], original_count)[sources]
    shares = np.where(shares < 0, random.integers(2, size=len(sources)), shares)
    is_copied = has_photo[sources] & (random.random(has_photo[sources].shape) < shares[:, None])
    is_copied[:, 0] = True
    edit_noise = random.choice([0.03, 0.1, 0.2], original_count)[sources]
    edit_noise *= (
        random.random(len(sources)) >= random.choice([0, 0, 0.02], original_count)[sources]
    )

    order = random.permutation(item_count + len(sources))
    is_shown = np.concatenate([has_photo, is_copied])[order]
    excess_rows = np.cumsum((is_shown.sum(axis=1) * (order >= original_count))[::-1])[::-1]
    is_shown[(excess_rows <= is_shown.sum() - row_count) & (order >= original_count)] = False
    products, photo_indexes = np.nonzero(is_shown)
    listings = order[products]
    originals = photos[np.r_[np.arange(item_count), sources][listings], photo_indexes]
    noise_norms = np.r_[np.zeros(item_count), edit_noise][listings]
    vectors = np.where(
        noise_norms[:, None] > 0, add_noise(random, originals, noise_norms), originals
    )

    subjects = random.integers(original_count, size=QUERY_COUNT)
    query_photos = photos[subjects, random.choice([0, 0, 0, 1], QUERY_COUNT)]
    stored = add_noise(random, query_photos, random.choice([0.01, 0.03, 0.1, 0.3], QUERY_COUNT))
    absent = add_noise(random, random.choice(styles, QUERY_COUNT), 0.75)
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_drift(random: Generator, row_count: int) -> Corpus:
    """30 overlapping categories that move with upload time, each its own way and all together.

    The rows of the first months do not describe the later ones, which the queries resemble.
    """
    category_count, decay = 30, 1.3
    centers = sample_directions(random, category_count, decay)
    velocities = sample_directions(random, category_count, decay) + sample_directions(random, 1)

    def sample_designs(times: NDArray[Any]) -> tuple[Vectors, Indexes]:
        categories = random.integers(category_count, size=len(times))
        offsets = times[:, None] * velocities[categories]
        offsets += 0.5 * sample_directions(random, len(times), decay)
        return normalize_vectors(centers[categories] + offsets), categories

    products = repeat_products(random.integers(2, 7, size=row_count), row_count)
    designs, categories = sample_designs(np.linspace(0, 1, products.max() + 1))
    recent_products = random.integers(len(designs) * 4 // 5, len(designs), QUERY_COUNT)
    stored = add_noise(random, designs[recent_products], 0.15)
    absent = add_noise(random, sample_designs(random.uniform(0.8, 1, QUERY_COUNT))[0], 0.15)
    vectors = add_noise(random, designs[products], 0.15)
    corpus = assemble_corpus(random, vectors, products, (stored, absent))
    corpus.category_ids = categories[products].astype(np.uint64)
    return corpus


def make_backgrounds(random: Generator, row_count: int) -> Corpus:
    """Each product has one of 4 backgrounds, and a query has any. They form separate clusters."""
    products = repeat_products(random.integers(1, 4, size=row_count), row_count)
    garments = sample_directions(random, products.max() + 1, 0.7)
    backgrounds = np.linspace(0.35, 0.6, 4)[:, None] * sample_directions(random, 4)

    def add_background(designs: Vectors) -> Vectors:
        return normalize_vectors(designs + random.choice(backgrounds, len(designs)))

    vectors = add_noise(random, add_background(garments)[products], 0.15)
    stored = add_noise(random, add_background(random.choice(garments, QUERY_COUNT)), 0.15)
    absent = add_background(sample_directions(random, QUERY_COUNT, 0.7))
    return assemble_corpus(random, vectors, products, (stored, absent))


SHAPES: dict[str, Shape] = {
    "reposts": make_reposts,
    "originals": make_originals,
    "drift": make_drift,
    "clusters": make_clusters,
    "brands": make_brands,
    "isotropic": make_isotropic,
    "one-photo": make_one_photo,
    "long-tail": make_long_tail,
    "backgrounds": make_backgrounds,
}
