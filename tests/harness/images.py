"""Deterministic test images, independent of the server's synthetic generator."""

import math
import operator
import random
from collections.abc import Iterable, Sequence

from tests.harness.transport import Json

DIMENSION = 64


def make_vector(seed: int, center: Sequence[float] = (), spread: float = 1) -> list[float]:
    """Return `center` (default: the origin) plus Gaussian noise of deviation `spread`."""
    generator = random.Random(seed)
    return [round(generator.gauss(mean, spread), 4) for mean in center or [0] * DIMENSION]


def make_image(image_id: int, **fields: object) -> Json:
    """Return an upload item. By default it is the only image of its product, of merchant 1."""
    defaults = {"product_id": image_id, "merchant_id": 1, "vector": make_vector(image_id)}
    return {"image_id": image_id, **defaults, **fields}


def make_images(image_ids: Iterable[int], **fields: object) -> list[Json]:
    return [make_image(image_id, **fields) for image_id in image_ids]


def compute_cosine(left: Sequence[float], right: Sequence[float]) -> float:
    dot_product: float = sum(map(operator.mul, left, right))
    return dot_product / (math.hypot(*left) * math.hypot(*right))


def get_hit_ids(answer: Json) -> list[int]:
    return [int(hit["image_id"]) for hit in answer["hits"]]
