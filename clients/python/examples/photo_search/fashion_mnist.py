"""Reads Fashion-MNIST from the Debian package dataset-fashion-mnist."""

import gzip
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

CREDIT = "Photos and class labels: Fashion-MNIST, copyright 2017 Zalando SE, MIT license."
DATA_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
PHOTO_SIZE = 28
CLASS_NAMES = (
    "T-shirt/top",
    "Trouser",
    "Pullover",
    "Dress",
    "Coat",
    "Sandal",
    "Shirt",
    "Sneaker",
    "Bag",
    "Ankle boot",
)

Split = Literal["train", "t10k"]
# Grayscale, with a black background. The last two axes are the row and the column.
Pixels = NDArray[np.uint8]


def read_photos(split: Split) -> Pixels:
    return _read_idx_file(f"{split}-images-idx3-ubyte.gz", 16).reshape(-1, PHOTO_SIZE, PHOTO_SIZE)


def read_labels(split: Split) -> NDArray[np.uint8]:
    """Return each photo's index in CLASS_NAMES."""
    return _read_idx_file(f"{split}-labels-idx1-ubyte.gz", 8)


def _read_idx_file(name: str, header_size: int) -> NDArray[np.uint8]:
    content = gzip.decompress((DATA_DIRECTORY / name).read_bytes())
    return np.frombuffer(content, np.uint8, offset=header_size)
