"""Imitates buyers' photos of catalog items. A marketplace would take real ones from its logs."""

import numpy as np

from .fashion_mnist import PHOTO_SIZE, Pixels

CENTER = (PHOTO_SIZE - 1) / 2


def make_buyer_photos(photos: Pixels, seed: int) -> Pixels:
    """Return each photo under a random affine distortion, brightness and noise."""
    random, count = np.random.default_rng(seed), len(photos)
    transforms = np.eye(2) + random.normal(scale=0.06, size=(count, 2, 2))
    grid = np.indices((PHOTO_SIZE, PHOTO_SIZE)).reshape(2, -1) - CENTER
    sources = transforms @ grid + CENTER + random.normal(scale=0.8, size=(count, 2, 1))
    pixels = _interpolate_pixels(photos, sources[:, 0], sources[:, 1])
    pixels = pixels * random.uniform(0.8, 1.2, (count, 1)) + random.normal(0, 4, pixels.shape)
    return np.asarray(pixels.clip(0, 255), np.uint8).reshape(photos.shape)


def _interpolate_pixels(photos: Pixels, rows: np.ndarray, columns: np.ndarray) -> np.ndarray:
    """Interpolate bilinearly. Beyond its border, a photo is black."""
    padded = np.pad(photos, ((0, 0), (1, 1), (1, 1)))
    photo_indexes = np.arange(len(photos))[:, None]
    pixels = np.zeros(rows.shape)
    for row in (np.floor(rows), np.floor(rows) + 1):
        for column in (np.floor(columns), np.floor(columns) + 1):
            indexes = [(axis + 1).clip(0, PHOTO_SIZE + 1).astype(int) for axis in (row, column)]
            weights = (1 - abs(rows - row)) * (1 - abs(columns - column))
            pixels += weights * padded[photo_indexes, indexes[0], indexes[1]]
    return pixels
