"""Random requests about one merchant.

A merchant has few images, products and buyers, so that writes often conflict and one search can
list all of its images. Vectors are uniform on the sphere: a replacement moves an image to
another partition, and none is near another client's data.
"""

import random
import threading
import time
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.checker.attribute_operations import draw_change, draw_filter, draw_values
from tests.checker.model import DELETE_IMAGES_PATH, DELETE_MERCHANTS_PATH, ERASURES_PATH
from tests.checker.upload_times import format_time
from tests.harness.images import make_image, make_vector
from tests.harness.transport import Json

IMAGES_PER_MERCHANT = 24
PRODUCTS_PER_MERCHANT = 8
BUYER_IDS = ("1", "2", "3")
REGIONS = ("DE", "de", "FR", "US")
MODES = ("public",) * 5 + ("approved_only", "approved_only", "suspended")
CATEGORY_IDS = (0, 1, 256, 65_535)
TIME_FILTER_AGES_S = (10, 300, 600 * 86_400)


class Request(NamedTuple):
    method: str
    path: str
    body: Json | None = None


@dataclass
class Merchant:
    id: int
    is_probe: bool  # Its images are uploaded once and never changed.
    last_position: int = 0
    version_count: int = 0
    # Includes the vectors of replaced and deleted images, which searches must no longer find.
    vectors: list[list[float]] = field(default_factory=lambda: [make_vector(0)])
    # The last version of each image that a client has drawn, with its product.
    images: dict[int, Json] = field(default_factory=dict)
    # A late deletion removes images at unknown positions, so nobody could tell which ones a
    # concurrent replacement must keep.
    deletion_lock: threading.Lock = field(default_factory=threading.Lock)


class RequestGenerator:
    """Not thread-safe: each client has its own."""

    def __init__(self, seed: str, uses_attributes: bool = False) -> None:
        self.random = random.Random(seed)
        self._uses_attributes = uses_attributes

    def make_registration(self, merchant: Merchant) -> Request:
        return Request("PUT", f"/v1/merchants/{merchant.id}/visibility", {"mode": "public"})

    def make_upload(self, merchant: Merchant, image_ids: list[int] | None = None) -> Request:
        images = [
            make_image(
                image_id,
                product_id=merchant.id + self.random.randrange(PRODUCTS_PER_MERCHANT),
                merchant_id=merchant.id,
                vector=make_vector(merchant.id ^ self.random.getrandbits(128)),
            )
            for image_id in image_ids or self._sample_ids(merchant, IMAGES_PER_MERCHANT, 6)
        ]
        images = [image | {"category_id": self.random.choice(CATEGORY_IDS)} for image in images]
        images = [image | self._draw_attributes() for image in images]
        merchant.vectors += [image["vector"] for image in images]
        merchant.images |= {image["image_id"]: image for image in images}
        return Request("POST", "/v1/images", {"images": images})

    def make_replacement(self, merchant: Merchant) -> Request:
        """The new set may be empty, and may take image IDs from the merchant's other products."""
        upload = self.make_upload(merchant).body
        assert upload is not None
        images = [
            {name: image[name] for name in ("image_id", "vector", "category_id")}
            for image in upload["images"]
        ]
        body = {"merchant_id": merchant.id, "images": images if self.random.random() < 0.9 else []}
        return Request("PUT", self._choose_product_path(merchant), body | self._draw_attributes())

    def make_kept_replacement(self, merchant: Merchant) -> Request:
        """Most images are as a client last sent them, and some are new or have another category."""
        product_id = merchant.id + self.random.randrange(PRODUCTS_PER_MERCHANT)
        self.make_upload(merchant, self._sample_ids(merchant, IMAGES_PER_MERCHANT, 1))
        images = []
        for image_id, image in merchant.images.copy().items():
            if self.random.random() < (0.9 if image["product_id"] == product_id else 0.03):
                category_id = self.random.choice([image["category_id"]] * 20 + [*CATEGORY_IDS])
                item = {"image_id": image_id, "vector": image["vector"], "category_id": category_id}
                merchant.images[image_id] = item | {"product_id": product_id}
                images.append(item)
        body = {"merchant_id": merchant.id, "images": images, "keep_unchanged": True}
        if self.random.random() < 0.3:
            body["version"] = self._draw_version(merchant)
        return Request("PUT", f"/v1/products/{product_id}/images", body | self._draw_attributes())

    def make_write(self, merchant: Merchant) -> Request:
        if self._uses_attributes and self.random.random() < 0.4:
            return self._make_attribute_changes(merchant)
        request = self._make_unversioned_write(merchant)
        if self.random.random() < 0.5 or request.body is None:
            return request
        if request.method == "PUT":
            return request._replace(body=request.body | {"version": self._draw_version(merchant)})
        if product_ids := request.body.get("product_ids"):
            versions = [self._draw_version(merchant) for _ in product_ids]
            return request._replace(body=request.body | {"versions": versions})
        return request

    def make_deletion_events(self, merchant: Merchant) -> list[Request]:
        """Return a replacement and a deletion, which mostly has the lower version."""
        version = self._draw_version(merchant)
        replacement = self.make_replacement(merchant)
        assert replacement.body is not None
        replacement.body["version"] = version + self.random.randint(0, 4)
        if self.random.random() < 0.4:
            path, body = (
                DELETE_MERCHANTS_PATH,
                {"merchant_ids": [merchant.id], "versions": [version]},
            )
        else:
            image_ids = self._sample_ids(merchant, IMAGES_PER_MERCHANT, 8)
            path, body = (
                DELETE_IMAGES_PATH,
                {"image_ids": image_ids, "versions": [version] * len(image_ids)},
            )
        return [replacement, Request("POST", path, body)]

    def make_erasure(self, merchant: Merchant) -> Request:
        lists = {
            "image_ids": self._sample_ids(merchant, IMAGES_PER_MERCHANT, 6),
            "product_ids": self._sample_ids(merchant, PRODUCTS_PER_MERCHANT, 2),
            "merchant_ids": [merchant.id],
        }
        names = self.random.choices(list(lists), (3, 3, 1), k=2)
        if self._uses_attributes and "merchant_ids" in names:
            # The gateway adds the other products that it reads, which no reply shows.
            lists["product_ids"] = [merchant.id + index for index in range(PRODUCTS_PER_MERCHANT)]
            names.append("product_ids")
        return Request("POST", ERASURES_PATH, {name: lists[name] for name in names})

    def _draw_attributes(self) -> Json:
        if self._uses_attributes and self.random.random() < 0.8:
            return {"attributes": draw_values(self.random, "product")}
        return {}

    def _make_attribute_changes(self, merchant: Merchant) -> Request:
        target, ids = "product", self._sample_ids(merchant, PRODUCTS_PER_MERCHANT, 4)
        if self.random.random() < 0.25:
            target, ids = "merchant", [merchant.id]
        changes = [draw_change(self.random, target, item_id) for item_id in ids]
        if self.random.random() < 0.5:
            changes = [change | {"version": self._draw_version(merchant)} for change in changes]
        return Request("POST", f"/v1/{target}s/attributes", {"changes": changes})

    def _draw_version(self, merchant: Merchant) -> int:
        """Versions grow slowly, so that many are stale."""
        merchant.version_count += 1
        return self.random.randint(0, 2 + merchant.version_count // 4)

    def _make_unversioned_write(self, merchant: Merchant) -> Request:
        if self.random.random() < 0.2:
            return self.make_replacement(merchant)
        if self.random.random() < 0.45:
            return self.make_upload(merchant)
        images = {"image_ids": self._sample_ids(merchant, IMAGES_PER_MERCHANT, 4)}
        products = {"product_ids": self._sample_ids(merchant, PRODUCTS_PER_MERCHANT, 3)}
        changes = {"changes": [self._make_rule_change(merchant)]}
        rules = {"mode": self.random.choice(MODES), "approved_buyers": [BUYER_IDS[0]]}
        weights, requests = zip(
            (18, Request("POST", "/v1/images/delete", images)),
            (7, Request("POST", "/v1/products/delist", products)),
            (12, Request("POST", "/v1/products/relist", products)),
            (2, Request("POST", "/v1/products/delete", products)),
            (0.5, Request("POST", "/v1/merchants/delete", {"merchant_ids": [merchant.id]})),
            (11, Request("POST", "/v1/merchants/visibility", changes)),
            (4, Request("PUT", f"/v1/merchants/{merchant.id}/visibility", rules)),
            strict=True,
        )
        request: Request = self.random.choices(requests, weights)[0]
        return request

    def make_read(self, merchant: Merchant) -> Request:
        if self.random.random() < 0.1:
            return Request("GET", self._choose_product_path(merchant))
        image_id = merchant.id + self.random.randrange(IMAGES_PER_MERCHANT)
        if self.random.random() < 0.8:
            return Request("POST", "/v1/search", self._make_search(merchant, image_id))
        return self.random.choice(
            (
                Request("GET", f"/v1/images/{image_id}"),
                Request("GET", f"/v1/merchants/{merchant.id}/images"),
                Request("GET", f"/v1/merchants/{merchant.id}/visibility"),
                Request("POST", "/v1/count", {}),
            )
        )

    def make_audit_reads(self, merchant: Merchant, position: int) -> list[Request]:
        """Return requests that together read the merchant's whole state at `position`."""
        search = self._make_exhaustive_search(merchant) | {"min_log_position": position}
        paths = ["visibility", "images", *["attributes"] * self._uses_attributes]
        return [
            Request("POST", "/v1/search", search | {"group_by": "none", "allow_partial": False}),
            *(
                Request("GET", f"/v1/merchants/{merchant.id}/{path}?min_log_position={position}")
                for path in paths
            ),
        ]

    def make_buyer(self) -> Json:
        region = {"region": self.random.choice(REGIONS)} if self.random.random() < 0.85 else {}
        return {"id": self.random.choice(BUYER_IDS), **region}

    def _choose_product_path(self, merchant: Merchant) -> str:
        return f"/v1/products/{merchant.id + self.random.randrange(PRODUCTS_PER_MERCHANT)}/images"

    def _sample_ids(self, merchant: Merchant, id_count: int, max_size: int) -> list[int]:
        candidates = range(merchant.id, merchant.id + id_count)
        return self.random.sample(candidates, self.random.randint(1, max_size))

    def _make_rule_change(self, merchant: Merchant) -> Json:
        buyers, regions = [self.random.choice(BUYER_IDS)], [self.random.choice(REGIONS)]
        fields = (
            ("mode", self.random.choice(MODES)),
            (self.random.choice(("approve_buyers", "revoke_buyers")), buyers),
            (self.random.choice(("block_buyers", "unblock_buyers")), buyers),
            (self.random.choice(("exclude_regions", "include_regions")), regions),
        )
        return {"merchant_id": merchant.id, **dict(self.random.choices(fields, k=2))}

    def _make_exhaustive_search(self, merchant: Merchant) -> Json:
        return {
            "vector": self.random.choice(merchant.vectors),
            "buyer": self.make_buyer(),
            "merchant_ids": [merchant.id],
            "limit": 100,
        }

    def _make_search(self, merchant: Merchant, image_id: int) -> Json:
        draw = self.random.random()
        if draw < 0.55:
            search = self._make_exhaustive_search(merchant)
            if draw < 0.1:
                age_s = self.random.uniform(0, self.random.choice(TIME_FILTER_AGES_S))
                name = self.random.choice(("uploaded_after", "uploaded_before"))
                search[name] = format_time(time.time() - age_s)
        elif draw < 0.9:
            vector = self.random.choice(merchant.vectors[-2 * IMAGES_PER_MERCHANT :])
            search = {"vector": vector, "buyer": self.make_buyer()}
        else:
            search = {"image_id": image_id, "buyer": self.make_buyer()}
            search["exclude_source_product"] = self.random.random() < 0.5
        search["tiers"] = self.random.choice(("all", "all", "all", "hot", "auto"))
        if search["tiers"] == "auto":
            search["match_score"] = 0.9
        search["group_by"] = self.random.choice(("none", "none", "product"))
        if self.random.random() < 0.2:
            search["category_ids"] = self.random.sample(CATEGORY_IDS, self.random.randint(0, 3))
        if self.random.random() < 0.1:
            search["max_per_merchant"] = self.random.randint(1, 10)
        if self.random.random() < 0.1:
            search["min_log_position"] = merchant.last_position
        if self._uses_attributes and self.random.random() < 0.5:
            search["filter"] = draw_filter(self.random)
        if self._uses_attributes and self.random.random() < 0.1:
            search["exclude_merchant_ids"] = [merchant.id + self.random.randrange(2)]
        return search
