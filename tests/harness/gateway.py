"""One method for each endpoint of docs/api.md. Writes return their log position."""

import time
from collections.abc import Iterable, Sequence
from typing import Any

from tests.harness.polling import wait_until
from tests.harness.transport import ApiError, HttpClient, Json

MAX_WRITE_ITEMS = 1000
DEFAULT_BUYER = {"id": "7", "region": "DE"}


class Gateway(HttpClient):
    def write_items(self, path: str, field: str, items: Iterable[Any]) -> int:
        """Send `items` in batches of the largest allowed size."""
        values = list(items)
        replies = [
            self.call_endpoint("POST", path, {field: values[start : start + MAX_WRITE_ITEMS]})
            for start in range(0, len(values), MAX_WRITE_ITEMS)
        ]
        return int(replies[-1]["log_position"])

    def upload_images(self, images: Iterable[Json]) -> int:
        return self.write_items("/v1/images", "images", images)

    def load_items(self, path: str, field: str, items: Iterable[Any]) -> int:
        """Like write_items, but repeat a batch that gets 429, as a bulk client must."""
        values = list(items)
        positions = []
        for start in range(0, len(values), MAX_WRITE_ITEMS):
            body = {field: values[start : start + MAX_WRITE_ITEMS]}
            deadline = time.monotonic() + 60
            while (response := self.send_request("POST", path, body)).status != 200:
                if response.status != 429 or time.monotonic() > deadline:
                    raise ApiError(path, response)
                time.sleep(0.1)
            positions.append(int(response.body["log_position"]))
        return positions[-1]

    def load_images(self, images: Iterable[Json]) -> int:
        return self.load_items("/v1/images", "images", images)

    def replace_product(
        self, product_id: int, images: Iterable[Json], merchant_id: int = 1, **fields: Any
    ) -> int:
        """Take each image's ID, vector and category from an upload item."""
        names = ("image_id", "vector", "category_id")
        items = [{name: image[name] for name in names if name in image} for image in images]
        body = {"merchant_id": merchant_id, "images": items, **fields}
        reply = self.call_endpoint("PUT", f"/v1/products/{product_id}/images", body)
        return int(reply["log_position"])

    def delete_images(self, image_ids: Iterable[int]) -> int:
        return self.write_items("/v1/images/delete", "image_ids", image_ids)

    def delist_products(self, product_ids: Iterable[int]) -> int:
        return self.write_items("/v1/products/delist", "product_ids", product_ids)

    def relist_products(self, product_ids: Iterable[int]) -> int:
        return self.write_items("/v1/products/relist", "product_ids", product_ids)

    def change_visibility(self, merchant_ids: Iterable[int], **change: Any) -> int:
        changes = [{"merchant_id": merchant_id, **change} for merchant_id in merchant_ids]
        return self.write_items("/v1/merchants/visibility", "changes", changes)

    def declare_attribute(self, name: str, type_name: str, target: str = "product") -> int:
        body = {"name": name, "type": type_name, "target": target}
        return int(self.call_endpoint("POST", "/v1/admin/attributes", body)["log_position"])

    def change_attributes(self, target: str, ids: Iterable[int], **change: Any) -> int:
        """`target` is "product" or "merchant"."""
        changes = [{f"{target}_id": item_id, **change} for item_id in ids]
        return self.write_items(f"/v1/{target}s/attributes", "changes", changes)

    def search_vector(self, vector: Sequence[float], **fields: Any) -> Json:
        body = {"vector": list(vector), "buyer": DEFAULT_BUYER, **fields}
        return self.call_endpoint("POST", "/v1/search", body)

    def search_until_complete(self, vector: Sequence[float], **fields: Any) -> Json:
        """Return the first answer that is not partial."""
        return wait_until(
            lambda: self.search_vector(vector, allow_partial=False, **fields), "complete answer"
        )

    def count_images(self, min_log_position: int = 0) -> tuple[int, int]:
        """Return the hot and cold counts of the first answer that is not partial."""

        def try_count() -> tuple[int, int] | None:
            reply = self.call_endpoint("POST", "/v1/count", {"min_log_position": min_log_position})
            return None if reply["partial"] else (reply["hot"], reply["cold"])

        return wait_until(try_count, "complete count")

    def get_status(self) -> Json:
        return wait_until(lambda: self.call_endpoint("GET", "/v1/status"), "status reply")

    def get_log_leader(self) -> str:
        return str(wait_until(lambda: self.get_status()["log_leader"], "log leader"))

    def is_ready(self) -> bool:
        return self.send_request("GET", "/readyz").status == 200

    def get_hot_start(self, status: Json | None = None) -> int:
        """Return the position after which the hot tier's images start."""
        status = status or self.get_status()
        return max(int(status["watermark"]), int(status.get("first_position", 1)) - 1)

    def request_handoff(self, position: int) -> None:
        self.call_endpoint("POST", "/v1/admin/handoff", {"up_to_position": position})

    def wait_for_watermark(self, position: int, timeout_s: float = 120) -> None:
        wait_until(
            lambda: int(self.get_status()["watermark"]) >= position,
            f"watermark >= {position}",
            timeout_s,
        )

    def run_handoff(self, position: int) -> None:
        self.request_handoff(position)
        self.wait_for_watermark(position)

    def wait_for_builds(self, timeout_s: float = 120) -> None:
        wait_until(lambda: self.get_status()["pending_builds"] == 0, "no pending build", timeout_s)

    def run_rebuild(self) -> None:
        self.call_endpoint("POST", "/v1/admin/rebuild", {})
        self.wait_for_builds()
