"""Real photo embeddings: ResNet-18 features of augmented Fashion-MNIST images, reduced by PCA.

Needs the Debian package dataset-fashion-mnist (Zalando Research, MIT license), the client's extra
`example`, and clients/python/examples in PYTHONPATH.
"""

import numpy as np
import torch
from numpy.random import Generator

from kestrel_search.encoding import DIMENSION
from photo_search.encoder import INPUT_SIZE, ResNetEncoder
from photo_search.fashion_mnist import Pixels, read_photos

from .corpus import QUERY_COUNT, Corpus, Vectors, normalize_vectors
from .shapes import assemble_corpus

PHOTOS_PER_PRODUCT = 4
BATCH_SIZE = 500


def compute_augmented_features(random: Generator, images: Pixels) -> Vectors:
    """Encode each image under a random affine distortion and brightness."""
    encoder = ResNetEncoder()
    features = []
    for start in range(0, len(images), BATCH_SIZE):
        pixels = images[start : start + BATCH_SIZE, None]
        count = len(pixels)
        brightness = random.uniform(0.8, 1.2, (count, 1, 1, 1))
        transforms = np.eye(2, 3) + random.normal(scale=0.06, size=(count, 2, 3))
        grid = torch.nn.functional.affine_grid(
            torch.tensor(transforms).float(), [count, 1, INPUT_SIZE, INPUT_SIZE], False
        )
        batch = torch.nn.functional.grid_sample(
            torch.tensor(pixels * brightness).float(), grid, align_corners=False
        )
        features.append(encoder.compute_features(batch[:, 0].numpy()))
    return np.concatenate(features)


def make_photos(random: Generator, row_count: int) -> Corpus:
    """At most 240,000 rows. Queries without a match come from the test split."""
    catalog = read_photos("train")[: row_count // PHOTOS_PER_PRODUCT]
    products = np.arange(len(catalog)).repeat(PHOTOS_PER_PRODUCT)
    images = [catalog[products], random.choice(catalog, QUERY_COUNT), read_photos("t10k")]
    features = compute_augmented_features(random, np.concatenate(images))
    centered = features - features.mean(axis=0)
    reduced = centered @ np.linalg.eigh(centered.T @ centered)[1][:, -DIMENSION:]
    vectors, stored, absent = np.split(
        normalize_vectors(reduced), [len(products), len(products) + QUERY_COUNT]
    )
    return assemble_corpus(random, vectors, products, (stored, absent))
