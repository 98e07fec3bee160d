"""Converts a user's photo to the format of the catalog's photos."""

from pathlib import Path

import numpy as np
from PIL import Image, ImageOps

from .fashion_mnist import PHOTO_SIZE, Pixels

FOREGROUND_THRESHOLD = 32


def read_photo_file(path: Path) -> Pixels:
    """Remove the background's gray level, crop to the item and fit it into a PHOTO_SIZE square.

    The photo must show one item on a plain background.
    """
    with Image.open(path) as image:
        upright = ImageOps.exif_transpose(image).convert("RGBA")
    opaque = Image.alpha_composite(Image.new("RGBA", upright.size, "white"), upright)
    gray = np.asarray(opaque.convert("L"))
    background = np.median(np.concatenate([gray[0], gray[-1], gray[:, 0], gray[:, -1]]))
    difference = np.abs(gray - background).astype(np.uint8)
    bounding_box = Image.fromarray(difference > FOREGROUND_THRESHOLD).getbbox()
    if bounding_box is None:
        raise ValueError(f"{path} has no pixel that differs from its background")
    item = ImageOps.autocontrast(Image.fromarray(difference).crop(bounding_box))
    return np.asarray(ImageOps.pad(item, (PHOTO_SIZE, PHOTO_SIZE), color=0))
