"""A catalog whose erased parts a scan of the files can find, and the assertions about it."""

import uuid
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.disk_scan import (
    encode_id,
    encode_integer_value,
    encode_vector,
    list_files,
    scan_files,
)
from tests.harness.gateway import Gateway
from tests.harness.images import make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.harness.transport import Json
from tests.integration.scenarios import assert_found

ERASED_MERCHANT_ID = 2
ERASED_PRODUCT_ID = 7000
ERASED_IMAGE_ID = 7100
REQUEST = {
    "merchant_ids": [ERASED_MERCHANT_ID],
    "product_ids": [ERASED_PRODUCT_ID],
    "image_ids": [ERASED_IMAGE_ID],
}
KEPT_BUYER_ID = 0x1122334455667700
ERASED_BUYER_IDS = [0x2233445566778801, 0x3344556677889902, 0x445566778899AA03]
KEPT_PRICE, KEPT_RATING = 1_511_111_111, 1_522_222_222
ERASED_PRICE, CHANGED_PRICE, ERASED_RATING = 1_633_333_333, 1_644_444_444, 1_655_555_555


def make_erased_image(image_id: int, **fields: object) -> Json:
    return make_image(image_id, attributes={"price": ERASED_PRICE}, **fields)


KEPT_IMAGES = make_images(range(1200), attributes={"price": KEPT_PRICE})
# The first half of each is cold. The merchant's first image is deleted before the erasure.
MERCHANT_IMAGES = [make_erased_image(i, merchant_id=ERASED_MERCHANT_ID) for i in range(6000, 6010)]
PRODUCT_IMAGES = [make_erased_image(i, product_id=ERASED_PRODUCT_ID) for i in range(7000, 7004)]
IMAGE_COPIES = [make_erased_image(ERASED_IMAGE_ID, vector=make_vector(-i)) for i in (9001, 9002)]
# The log rejects it, since its other merchant has no mode.
REJECTED_UPLOAD = [
    make_erased_image(6100, merchant_id=ERASED_MERCHANT_ID),
    make_image(6101, merchant_id=99),
]
ERASED_IMAGES = [*MERCHANT_IMAGES, *PRODUCT_IMAGES, *IMAGE_COPIES, REJECTED_UPLOAD[0]]

ERASED_PATTERNS = {
    **{f"vector {i}": encode_vector(image["vector"]) for i, image in enumerate(ERASED_IMAGES)},
    **{f"buyer {buyer_id}": encode_id(buyer_id) for buyer_id in ERASED_BUYER_IDS},
    **{
        f"value {value}": encode_integer_value(value)
        for value in (ERASED_PRICE, CHANGED_PRICE, ERASED_RATING)
    },
}
KEPT_PATTERNS = {
    **{f"vector {i}": encode_vector(KEPT_IMAGES[i]["vector"]) for i in (0, 599, 600, 1199)},
    "buyer": encode_id(KEPT_BUYER_ID),
    "price": encode_integer_value(KEPT_PRICE),
    "rating": encode_integer_value(KEPT_RATING),
}


def store_catalog(gateway: Gateway) -> int:
    """Kept and erased images share their records. Return the last log position."""

    def upload_half(index: int) -> int:
        lists = (KEPT_IMAGES, MERCHANT_IMAGES, PRODUCT_IMAGES, IMAGE_COPIES)
        halves = [(items[: len(items) // 2], items[len(items) // 2 :])[index] for items in lists]
        return gateway.load_images(image for half in halves for image in half)

    def change_item(target: str, item_id: int, endpoint: str, **change: object) -> None:
        gateway.load_items(
            f"/v1/{target}s/{endpoint}", "changes", [{f"{target}_id": item_id, **change}]
        )

    def is_upload_rejected() -> bool:
        return gateway.send_request("POST", "/v1/images", {"images": REJECTED_UPLOAD}).status == 409

    gateway.declare_attribute("price", "integer")
    gateway.declare_attribute("rating", "integer", "merchant")
    change_item("merchant", 1, "visibility", mode="public", block_buyers=[KEPT_BUYER_ID])
    for change in (
        {"mode": "public", "block_buyers": ERASED_BUYER_IDS[:2]},
        {"unblock_buyers": ERASED_BUYER_IDS[1:2]},
        {"approve_buyers": ERASED_BUYER_IDS[2:]},
    ):
        change_item("merchant", ERASED_MERCHANT_ID, "visibility", **change)
    change_item("merchant", 1, "attributes", set={"rating": KEPT_RATING})
    change_item("merchant", ERASED_MERCHANT_ID, "attributes", set={"rating": ERASED_RATING})
    gateway.run_handoff(upload_half(0))
    upload_half(1)
    wait_until(is_upload_rejected, "409 for a merchant without a mode")
    change_item("product", ERASED_PRODUCT_ID, "attributes", set={"price": CHANGED_PRICE}, version=9)
    gateway.run_rebuild()
    return gateway.load_items("/v1/images/delete", "image_ids", [MERCHANT_IMAGES[0]["image_id"]])


def get_erasure(gateway: Gateway, erasure_id: str) -> Json:
    path = f"/v1/admin/erasures/{erasure_id}"
    return wait_until(lambda: gateway.call_endpoint("GET", path), "state of the erasure")


def request_erasure(gateway: Gateway, body: Json = REQUEST) -> str:
    headers = {"Idempotency-Key": uuid.uuid4().hex}

    def send_request() -> str | None:
        response = gateway.send_request("POST", "/v1/admin/erasures", body, headers)
        if response.status in (429, 503):
            return None
        assert response.status == 202, response.text
        assert response.body["log_position"] == response.body["id"]
        return str(response.body["id"])

    return wait_until(send_request, "acceptance of the erasure")


def wait_until_done(gateway: Gateway, erasure_id: str, timeout_s: float = 180) -> None:
    try:
        wait_until(lambda: get_erasure(gateway, erasure_id)["state"] == "done", "done", timeout_s)
    except AssertionError as error:
        error.add_note(str(get_erasure(gateway, erasure_id)))
        raise


def wait_for_remaining(gateway: Gateway, erasure_id: str, text: str) -> list[str]:
    def find_remaining() -> list[str] | None:
        remaining: list[str] = get_erasure(gateway, erasure_id)["remaining"]
        assert remaining, f"the erasure was done without waiting for {text!r}"
        return remaining if any(text in part for part in remaining) else None

    return wait_until(find_remaining, f"{text!r} in remaining", 180)


def list_index_files(*directories: Path) -> set[Path]:
    """These hold codes of vectors too, which no scan can recognize."""
    return {path for path in list_files(directories) if {"builds", "segments"} & set(path.parts)}


def assert_stored(*directories: Path) -> None:
    assert scan_files(directories, ERASED_PATTERNS).keys() == ERASED_PATTERNS.keys()


def assert_erased(*directories: Path) -> None:
    assert scan_files(directories, ERASED_PATTERNS) == {}
    assert scan_files(directories, KEPT_PATTERNS).keys() == KEPT_PATTERNS.keys()


def assert_rest_is_served(cluster: Cluster, extra_image_count: int = 0) -> None:
    gateway = cluster.gateway
    position = int(gateway.get_status()["commit_position"])
    assert sum(gateway.count_images(position)) == len(KEPT_IMAGES) + extra_image_count
    assert_found(gateway, KEPT_IMAGES[::100], position, filter={"price": {"eq": KEPT_PRICE}})

    def get_merchant(merchant_id: int, part: str) -> Json:
        path = f"/v1/merchants/{merchant_id}/{part}?min_log_position={position}"
        return wait_until(lambda: gateway.call_endpoint("GET", path), path)

    assert get_merchant(1, "visibility")["blocked_buyers"] == [str(KEPT_BUYER_ID)]
    assert get_merchant(1, "attributes")["attributes"] == {"rating": KEPT_RATING}
    rule = get_merchant(ERASED_MERCHANT_ID, "visibility")
    assert (rule["mode"], rule["approved_buyers"], rule["blocked_buyers"]) == ("suspended", [], [])
    assert get_merchant(ERASED_MERCHANT_ID, "attributes")["attributes"] == {}
