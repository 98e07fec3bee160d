"""Generated data sets that were written without knowledge of the indexes or the routing."""

import numpy as np
from numpy.random import Generator

from .corpus import DIMENSION, QUERY_COUNT, Corpus, Vectors, normalize_vectors
from .shapes import (
    MERCHANT_COUNT,
    Indexes,
    Shape,
    add_noise,
    assemble_corpus,
    repeat_products,
    sample_directions,
)


def sample_popular(random: Generator, value_count: int, sample_count: int) -> Indexes:
    """Sample from [0, value_count) with a probability of about 1 / (value + 1)."""
    return np.asarray((value_count + 1) ** random.random(sample_count)).astype(np.int64) - 1


def make_activations(random: Generator, row_count: int) -> Corpus:
    """An encoder that ends in a rectifier and is neither centered nor whitened.

    Components are non-negative, sparse and heavy-tailed, and axis-aligned. Three outlier axes
    hold most of the norm, so unrelated photos have a cosine near 0.9. Their magnitude depends on
    the exposure, which makes the photos with the weakest features hubs.
    """
    outlier_axes = random.choice(DIMENSION, 3, replace=False)
    thresholds = random.uniform(0.2, 2.2, DIMENSION).astype(np.float32)
    gains = random.lognormal(0, 0.6, DIMENSION).astype(np.float32)
    categories = sample_directions(random, 60)

    def sample_designs(count: int) -> Vectors:
        return add_noise(random, categories[sample_popular(random, len(categories), count)], 1.1)

    def encode_photos(designs: Vectors, noise_norm: float) -> Vectors:
        inputs = add_noise(random, designs, noise_norm) * np.float32(DIMENSION**0.5)
        features = gains * np.maximum(inputs - thresholds, 0) ** 1.5
        exposure = random.lognormal(0, 0.15, (len(designs), 1))
        features[:, outlier_axes] += exposure * np.array([9.0, 5.0, 3.0])
        return normalize_vectors(features)

    products = repeat_products(random.integers(1, 9, size=row_count), row_count)
    designs = sample_designs(products.max() + 1)
    vectors = encode_photos(designs[products], 0.25)
    stored = encode_photos(designs[random.choice(products, QUERY_COUNT)], 0.4)
    absent = encode_photos(sample_designs(QUERY_COUNT), 0.4)
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_listings(random: Generator, row_count: int) -> Corpus:
    """The photos of one product show different things, and each resembles other products' photos.

    A listing mixes its garment in several colors, close-ups of a fabric that other garments use,
    outfits that another product dominates, and its merchant's size chart or banner. The mean of a
    product is near none of its photos. Rows arrive out of product order, as listings are edited.
    """
    products = repeat_products(3 + random.geometric(0.12, row_count), row_count)
    product_count = products.max() + 1
    merchants = sample_popular(random, MERCHANT_COUNT, product_count)
    garments = sample_directions(random, product_count, 0.6)
    colors = sample_directions(random, 24)
    fabrics = add_noise(random, random.choice(sample_directions(random, 12), row_count // 200), 0.6)
    fabric_by_product = sample_popular(random, len(fabrics), product_count)
    studios = sample_directions(random, MERCHANT_COUNT, 1)
    charts = add_noise(random, random.choice(sample_directions(random, 3), MERCHANT_COUNT), 0.2)

    def dye_garments(designs: Vectors) -> Vectors:
        dyes = colors[sample_popular(random, len(colors), len(designs))]
        return normalize_vectors(designs + 0.8 * dyes)

    def photograph_products(subjects: Indexes, kind_shares: list[float]) -> Vectors:
        """`kind_shares` are the probabilities of a garment, a fabric, an outfit and a chart."""
        kinds = random.choice(4, len(subjects), p=kind_shares)
        photos = dye_garments(garments[subjects])
        is_fabric, is_outfit, is_chart = kinds == 1, kinds == 2, kinds == 3
        photos[is_fabric] *= 0.2
        photos[is_fabric] += fabrics[fabric_by_product[subjects[is_fabric]]]
        photos[is_outfit] *= 0.5
        photos[is_outfit] += garments[sample_popular(random, product_count, int(is_outfit.sum()))]
        photos[is_chart] *= 0.03
        photos[is_chart] += charts[merchants[subjects[is_chart]]]
        return add_noise(random, normalize_vectors(photos), np.where(is_chart, 0.04, 0.15))

    products = products[np.argsort(np.arange(row_count) + random.exponential(2000, row_count))]
    photos = photograph_products(products, [0.5, 0.2, 0.15, 0.15])
    vectors = normalize_vectors(photos + 0.25 * studios[merchants[products]])
    subjects = random.choice(products, QUERY_COUNT)
    stored = add_noise(random, photograph_products(subjects, [0.5, 0.25, 0.2, 0.05]), 0.2)
    absent = add_noise(random, dye_garments(sample_directions(random, QUERY_COUNT, 0.6)), 0.25)
    return assemble_corpus(random, vectors, products, (stored, absent), merchants[products])


def make_seasons(random: Generator, row_count: int) -> Corpus:
    """Thin curved manifolds that drift with upload time, and queries from another distribution.

    A style is a closed surface over hue and cut, so neighbors form long chains. Styles are in
    fashion for a short time, and every season occupies a new subspace: centroids and codebooks
    that were trained on early rows do not fit late ones. Buyers' street photos lie far from every
    studio photo, along axes on which the catalog barely varies, and a third show two garments.
    """
    style_count, season_count, rank = 240, 8, 6
    scene_rank = 8
    basis = np.linalg.qr(random.normal(size=(DIMENSION, DIMENSION)))[0].astype(np.float32)
    scene_axes, garment_axes = basis[:scene_rank], basis[scene_rank:]
    seasons = np.arange(style_count) * season_count // style_count
    axis_offsets = np.arange(len(garment_axes)) - 6.0 * seasons[:, None] - 7
    spectra = 0.1 + np.exp(-((axis_offsets / 7) ** 2))
    frames = normalize_vectors(
        random.normal(size=(rank + 1, style_count, len(garment_axes))) * spectra @ garment_axes
    )

    def sample_designs(times: Vectors) -> Vectors:
        """`times` are upload times in [0, 1]."""
        count = len(times)
        styles = (times * style_count + random.laplace(0, 6, count)).astype(np.int64) % style_count
        hue, cut = random.vonmises(0, 0.7, count), random.uniform(-np.pi, np.pi, count)
        weights = [
            amplitude * function(angle)
            for amplitude, angle in ((0.7, hue), (0.3, 3 * hue), (0.2, cut))
            for function in (np.cos, np.sin)
        ]
        designs = frames[rank, styles]
        for frame, weight in zip(frames[:rank], weights, strict=True):
            designs += weight.astype(np.float32)[:, None] * frame[styles]
        return add_noise(random, normalize_vectors(designs), 0.08)

    def photograph_in_street(designs: Vectors) -> Vectors:
        second_weight = random.choice([0, 0, 0.95], (QUERY_COUNT, 1))
        garments = normalize_vectors(designs + second_weight * random.permutation(designs))
        scenes = normalize_vectors(random.normal(0.7, 1, (QUERY_COUNT, scene_rank)) @ scene_axes)
        scenes *= random.uniform(0.3, 1, (QUERY_COUNT, 1))
        return add_noise(random, garments + scenes, 0.1)

    products = repeat_products(random.integers(1, 5, size=row_count), row_count)
    designs = sample_designs(np.linspace(0, 1, products.max() + 1, dtype=np.float32))
    vectors = add_noise(random, designs[products], 0.06)
    recent_products = ((len(designs) - 1) * random.random(QUERY_COUNT) ** 0.4).astype(np.int64)
    stored = photograph_in_street(designs[recent_products])
    absent = photograph_in_street(sample_designs(random.random(QUERY_COUNT, np.float32)))
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_taxonomy(random: Generator, row_count: int) -> Corpus:
    """Nested clusters at six scales, whose sizes and radii both vary by orders of magnitude.

    A merchant specializes in a branch, so filters remove whole regions and not random rows.
    """
    level_sizes = np.geomspace(5, row_count // 12, 6).astype(np.int64)
    centers = sample_directions(random, level_sizes[0])
    radii = np.full(level_sizes[0], 0.9)
    branches = np.arange(level_sizes[0])
    for level, size in enumerate(level_sizes[1:], 1):
        parents = (len(centers) * random.random(size) ** 2).astype(np.int64)
        offsets = sample_directions(random, size, 0.7)[:, random.permutation(DIMENSION)]
        centers = normalize_vectors(centers[parents] + radii[parents, None] * offsets)
        radii = np.minimum(radii[parents] * random.lognormal(-0.35, 0.35, size), 1)
        branches = np.arange(size) if level <= 2 else branches[parents]

    def sample_designs(count: int) -> tuple[Vectors, Indexes]:
        leaves = (len(centers) * random.random(count) ** 3).astype(np.int64)
        return add_noise(random, centers[leaves], radii[leaves]), leaves

    products = repeat_products(random.geometric(0.3, row_count), row_count)
    designs, leaves = sample_designs(products.max() + 1)
    merchants = (branches[leaves] * 17 + sample_popular(random, 17, len(leaves))) % MERCHANT_COUNT
    vectors = add_noise(random, designs[products], 0.4 * radii[leaves[products]])
    subjects = random.choice(products, QUERY_COUNT)
    stored = add_noise(random, designs[subjects], 0.1 + 0.5 * radii[leaves[subjects]])
    absent = add_noise(random, sample_designs(QUERY_COUNT)[0], 0.1)
    return assemble_corpus(random, vectors, products, (stored, absent), merchants[products])


def make_ternary(random: Generator, row_count: int) -> Corpus:
    """A catalog whose embeddings were stored with the three values -1, 0 and 1 per component.

    Rows lie on a lattice, so many are equal or tie. Half of the queries have full precision.
    """

    def quantize_vectors(vectors: Vectors) -> Vectors:
        return normalize_vectors(np.sign(vectors) * (np.abs(vectors) > 0.09))

    def photograph_designs(designs: Vectors) -> Vectors:
        photos = add_noise(random, designs, 0.3)
        return np.where(random.random((len(photos), 1)) < 0.5, photos, quantize_vectors(photos))

    products = repeat_products(random.integers(1, 7, size=row_count), row_count)
    designs = sample_directions(random, products.max() + 1, 1.2)
    noise_norms = random.choice([0.02, 0.2], row_count)
    vectors = quantize_vectors(add_noise(random, designs[products], noise_norms))
    stored = photograph_designs(designs[random.choice(products, QUERY_COUNT)])
    absent = photograph_designs(sample_directions(random, QUERY_COUNT, 1.2))
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_turntables(random: Generator, row_count: int) -> Corpus:
    """A product is one photo or up to 36 frames of a rotation, which trace a wide closed curve.

    The view moves all products in similar directions, so a frame is nearer to other products'
    frames from that angle than to its own back view. One row in 30 is the same placeholder photo.
    """
    views = sample_directions(random, 2, 0.9)
    mixers = np.linalg.qr(random.normal(size=(2, DIMENSION, DIMENSION)))[0].astype(np.float32)

    def photograph_frames(designs: Vectors, angles: Vectors, noise_norm: float) -> Vectors:
        frames = designs.copy()
        for view, mixer, function in zip(views, mixers, (np.cos, np.sin), strict=True):
            frames += function(angles)[:, None] * (0.6 * view + 0.35 * designs @ mixer)
        return add_noise(random, normalize_vectors(frames), noise_norm)

    def sample_angles(count: int) -> Vectors:
        return random.uniform(0, 2 * np.pi, count).astype(np.float32)

    products = repeat_products(random.choice([1, 1, 1, 8, 36], row_count), row_count)
    designs = sample_directions(random, products.max() + 1, 0.9)
    frame_indexes = np.arange(row_count) - np.searchsorted(products, products)
    angles = 2 * np.pi * frame_indexes / np.bincount(products)[products]
    vectors = photograph_frames(designs[products], angles.astype(np.float32), 0.05)
    vectors[random.random(row_count) < 1 / 30] = sample_directions(random, 1)
    subjects = random.choice(products, QUERY_COUNT)
    stored = photograph_frames(designs[subjects], sample_angles(QUERY_COUNT), 0.25)
    unknown_designs = sample_directions(random, QUERY_COUNT, 0.9)
    absent = photograph_frames(unknown_designs, sample_angles(QUERY_COUNT), 0.25)
    return assemble_corpus(random, vectors, products, (stored, absent))


def make_prints(random: Generator, row_count: int) -> Corpus:
    """Print on demand: each artwork is rendered on several blank garments, in several colors.

    A row is the sum of a blank and an artwork, and the blank usually dominates. So the neighbors of
    a row show other artworks, while the products with one artwork lie in separate clusters. Buyers
    crop their photos to the print by any amount. Later uploads have new scenes and genres.
    """
    type_count, genre_count, era_count = 16, 200, 10
    types, colors = sample_directions(random, type_count, 0.5), sample_directions(random, 12, 0.5)
    scenes = sample_directions(random, era_count * type_count, 0.5)
    genres = sample_directions(random, genre_count, 0.3)
    print_sizes = random.permutation(np.geomspace(0.25, 1, type_count, dtype=np.float32))

    def sample_artworks(eras: Indexes) -> Vectors:
        genre_indexes = sample_popular(random, genre_count, len(eras)) + 20 * eras
        return add_noise(random, genres[genre_indexes % genre_count], 1.5)

    def sample_blanks(type_indexes: Indexes, backgrounds: Vectors) -> Vectors:
        dyes = colors[sample_popular(random, len(colors), len(type_indexes))]
        return normalize_vectors(types[type_indexes] + 0.5 * dyes + 0.5 * backgrounds)

    def photograph_prints(artworks: Vectors, type_indexes: Indexes) -> Vectors:
        blanks = sample_blanks(type_indexes, sample_directions(random, QUERY_COUNT, 0.5))
        blanks *= random.uniform(0.1, 1, (QUERY_COUNT, 1))
        prints = print_sizes[type_indexes, None] * artworks
        return add_noise(random, normalize_vectors(blanks + prints), 0.15)

    products = repeat_products(random.integers(1, 5, size=row_count), row_count)
    product_count = products.max() + 1
    artwork_by_product = repeat_products(random.geometric(0.15, product_count), product_count)
    artwork_count = artwork_by_product.max() + 1
    eras = np.arange(artwork_count) * era_count // artwork_count
    artworks = sample_artworks(eras)
    row_artworks = artwork_by_product[products]
    row_types = sample_popular(random, type_count, product_count)[products]
    photos = sample_blanks(row_types, scenes[eras[row_artworks] * type_count + row_types])
    photos += print_sizes[row_types, None] * artworks[row_artworks]
    vectors = add_noise(random, normalize_vectors(photos), 0.03)
    rows = random.integers(row_count, size=QUERY_COUNT)
    stored = photograph_prints(artworks[row_artworks[rows]], row_types[rows])
    absent = photograph_prints(sample_artworks(eras[row_artworks[rows]]), row_types[rows])
    merchants = sample_popular(random, MERCHANT_COUNT, artwork_count)[row_artworks]
    return assemble_corpus(random, vectors, products, (stored, absent), merchants)


HELD_OUT_SHAPES: dict[str, Shape] = {
    "activations": make_activations,
    "listings": make_listings,
    "prints": make_prints,
    "seasons": make_seasons,
    "taxonomy": make_taxonomy,
    "ternary": make_ternary,
    "turntables": make_turntables,
}
