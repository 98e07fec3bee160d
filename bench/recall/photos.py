"""Real photo embeddings: ResNet-18 features of augmented Fashion-MNIST images, reduced by PCA.

Needs the Debian package dataset-fashion-mnist (Zalando Research, MIT license), and torch and timm.
"""

import gzip
from pathlib import Path

import numpy as np
import timm
import torch
from numpy.random import Generator
from numpy.typing import NDArray

from .corpus import DIMENSION, QUERY_COUNT, Corpus, Vectors, normalize_vectors
from .shapes import assemble_corpus

DATA_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
MODEL_NAME = "resnet18.a1_in1k"
PHOTOS_PER_PRODUCT = 4
INPUT_SIZE = 64
BATCH_SIZE = 500


def read_images(name: str) -> NDArray[np.uint8]:
    content = gzip.decompress((DATA_DIRECTORY / f"{name}-images-idx3-ubyte.gz").read_bytes())
    return np.frombuffer(content, np.uint8, offset=16).reshape(-1, 1, 28, 28)


def compute_features(random: Generator, images: NDArray[np.uint8]) -> Vectors:
    """Encode each image under a random affine distortion and brightness."""
    model = timm.create_model(MODEL_NAME, pretrained=True, num_classes=0).eval()
    features = []
    for start in range(0, len(images), BATCH_SIZE):
        pixels = images[start : start + BATCH_SIZE]
        count = len(pixels)
        brightness = random.uniform(0.8, 1.2, (count, 1, 1, 1))
        transforms = np.eye(2, 3) + random.normal(scale=0.06, size=(count, 2, 3))
        with torch.inference_mode():
            grid = torch.nn.functional.affine_grid(
                torch.tensor(transforms).float(), [count, 1, INPUT_SIZE, INPUT_SIZE], False
            )
            batch = torch.nn.functional.grid_sample(
                torch.tensor(pixels * brightness / 255).float(), grid, align_corners=False
            )
            features.append(model(((batch - 0.45) / 0.226).expand(-1, 3, -1, -1)).numpy())
    return np.concatenate(features)


def make_photos(random: Generator, row_count: int) -> Corpus:
    """At most 240,000 rows. Queries without a match come from the test split."""
    catalog = read_images("train")[: row_count // PHOTOS_PER_PRODUCT]
    products = np.arange(len(catalog)).repeat(PHOTOS_PER_PRODUCT)
    images = [catalog[products], random.choice(catalog, QUERY_COUNT), read_images("t10k")]
    features = compute_features(random, np.concatenate(images))
    features -= features.mean(axis=0)
    components = np.linalg.eigh(features.T @ features)[1][:, -DIMENSION:]
    vectors, stored, absent = np.split(
        normalize_vectors(features @ components), [len(products), len(products) + QUERY_COUNT]
    )
    return assemble_corpus(random, vectors, products, (stored, absent))
