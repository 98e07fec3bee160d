"""Random import files, and live writes of every kind that conflict with them."""

import json
import random
import time
from collections.abc import Iterable
from pathlib import Path

from tests.checker.operations import (
    BUYER_IDS,
    CATEGORY_IDS,
    IMAGES_PER_MERCHANT,
    MODES,
    PRODUCTS_PER_MERCHANT,
    REGIONS,
    Merchant,
    Request,
    RequestGenerator,
)
from tests.checker.upload_times import format_time
from tests.harness.images import make_image, make_vector
from tests.harness.transport import Json

# The workload uploads and deletes only the first half of these IDs.
ROWS_PER_MERCHANT = 2 * IMAGES_PER_MERCHANT
FILE_COUNT = 3
HANDOFF_AGE_DAYS = 150
# Only --merchant-mode gives this mode to an imported merchant whose rules have none.
DEFAULT_MODE = "approved_only"


def make_rows(
    generator: random.Random, merchant_ids: list[int], ages_days: tuple[int, int]
) -> list[Json]:
    """No row reaches HANDOFF_AGE_DAYS within a day."""
    now = time.time()

    def draw_time() -> str:
        age_days = generator.uniform(*ages_days)
        return format_time(now - 86_400 * (age_days + 2 * (age_days > HANDOFF_AGE_DAYS - 1)))

    return [
        make_image(
            merchant_id + index,
            product_id=merchant_id + generator.randrange(PRODUCTS_PER_MERCHANT),
            merchant_id=merchant_id,
            category_id=generator.choice(CATEGORY_IDS),
            vector=make_vector(generator.getrandbits(64)),
            uploaded_at=draw_time(),
        )
        for merchant_id in merchant_ids
        for index in range(ROWS_PER_MERCHANT)
    ]


def make_content(generator: random.Random, merchant_ids: list[int], max_age_days: int) -> Json:
    """Return the `images`, `rules` and `delisted` products of an import."""

    def draw_subset(values: Iterable[object], probability: float) -> list[object]:
        return [value for value in values if generator.random() < probability]

    rules = [
        {
            "merchant_id": merchant_id,
            "mode": generator.choice(MODES),
            "approved_buyers": draw_subset(BUYER_IDS, 0.6),
            "blocked_buyers": draw_subset(BUYER_IDS, 0.3),
            "excluded_regions": draw_subset(REGIONS, 0.2),
        }
        for merchant_id in merchant_ids
    ]
    products = (each + index for each in merchant_ids for index in range(PRODUCTS_PER_MERCHANT))
    return {
        "images": make_rows(generator, merchant_ids, (1, max_age_days)),
        "rules": rules,
        "delisted": draw_subset(products, 0.3),
    }


def write_files(directory: Path, content: Json, has_default_mode: bool = True) -> list[object]:
    """Return the import command's options. Each field of a merchant's rules gets its own line."""
    directory.mkdir()

    def write_lines(name: str, lines: Iterable[Json]) -> Path:
        path = directory / f"{name}.jsonl"
        path.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return path

    rules = (
        {"merchant_id": each["merchant_id"], name: value}
        for each in content["rules"]
        for name, value in each.items()
        if name != "merchant_id" and value and value != DEFAULT_MODE
    )
    rows = content["images"]
    return [
        "--jsonl",
        *(write_lines(f"rows-{index}", rows[index::FILE_COUNT]) for index in range(FILE_COUNT)),
        *("--visibility", write_lines("rules", rules)),
        "--delisted",
        write_lines("delisted", ({"product_id": each} for each in content["delisted"])),
        *[f"--merchant-mode={DEFAULT_MODE}"] * has_default_mode,
    ]


def make_state_writes(generator: random.Random, merchant_id: int) -> list[Request]:
    """Return one write of each kind that changes rules or listing states."""
    indexes = generator.sample(range(PRODUCTS_PER_MERCHANT), 3)
    products = {"product_ids": [merchant_id + index for index in indexes]}
    buyers, regions = generator.sample(BUYER_IDS, 2), generator.sample(REGIONS[1:], 2)
    changes = {
        "mode": generator.choice(MODES),
        **{f"{verb}_buyers": buyers for verb in ("approve", "revoke", "block", "unblock")},
        **{f"{verb}_regions": regions for verb in ("exclude", "include")},
    }
    bodies = (
        {"changes": [{"merchant_id": merchant_id, name: value}]} for name, value in changes.items()
    )
    rules = {"mode": generator.choice(MODES), "blocked_buyers": buyers[:1]}
    return [
        Request("POST", "/v1/products/delist", products),
        Request("POST", "/v1/products/relist", products),
        Request("PUT", f"/v1/merchants/{merchant_id}/visibility", rules),
        *(Request("POST", "/v1/merchants/visibility", body) for body in bodies),
    ]


def make_conflicting_writes(
    generator: RequestGenerator, merchants: list[Merchant], uploaders: list[Merchant]
) -> list[tuple[Merchant, Request]]:
    """Return one write of each kind, each for a random merchant. Uploads go to `uploaders`."""
    draw = generator.random

    def list_writes(merchant: Merchant) -> list[Request]:
        image_ids = [merchant.id + index for index in draw.sample(range(ROWS_PER_MERCHANT), 4)]
        product_id = merchant.id + draw.randrange(PRODUCTS_PER_MERCHANT)
        empty_set = {"merchant_id": merchant.id, "images": []}
        return [
            Request("POST", "/v1/images/delete", {"image_ids": image_ids}),
            Request("POST", "/v1/products/delete", {"product_ids": [product_id]}),
            Request("POST", "/v1/merchants/delete", {"merchant_ids": [merchant.id]}),
            Request("PUT", f"/v1/products/{product_id}/images", empty_set),
            *make_state_writes(draw, merchant.id),
        ]

    targets = draw.sample(merchants, len(list_writes(merchants[0])))
    uploader, replacer = draw.sample(uploaders, 2)
    return [
        (uploader, generator.make_upload(uploader)),
        (replacer, generator.make_replacement(replacer)),
        *((merchant, list_writes(merchant)[index]) for index, merchant in enumerate(targets)),
    ]
