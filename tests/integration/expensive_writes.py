"""The most expensive valid writes of each kind, and what another client observes meanwhile."""

import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from tests.harness.cluster import Cluster
from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.harness.transport import Json
from tests.integration.scenarios import fill_tiers

Request = tuple[str, bytes]  # The path and body of a POST.

MERCHANT_IDS = range(1, 1001)
# The observer's images belong to a merchant that no burst touches.
OBSERVER_MERCHANT_ID = 2**40
OBSERVER_IMAGE_IDS = range(2**40, 2**40 + 1000)
LARGE_PRODUCT_ID = 2**41


def encode_request(path: str, **body: object) -> Request:
    return path, json.dumps(body, separators=(",", ":")).encode()


def make_uploads(count: int, make_ids: Callable[[int], tuple[int, int]]) -> Iterator[Request]:
    """`make_ids` maps an image's number to its image ID and product ID."""
    generator = random.Random(1)
    halves = [json.dumps(make_vector(seed)[:32])[1:-1] for seed in range(3000)]
    for first in range(0, count * 1000, 1000):
        images = ",".join(
            f'{{"image_id":{image_id},"product_id":{product_id},"merchant_id":{merchant_id},'
            f'"vector":[{generator.choice(halves)},{generator.choice(halves)}]}}'
            for merchant_id in MERCHANT_IDS
            for image_id, product_id in [make_ids(first + merchant_id)]
        )
        yield "/v1/images", f'{{"images":[{images}]}}'.encode()


def make_rule_edits(
    count: int,
    field_name: str,
    has_one_merchant: bool,
    make_item: Callable[[int], object],
    list_length: int = 800,
) -> Iterator[Request]:
    """Each request has 1,000 changes. The default `list_length` fills the body limit."""
    generator = random.Random(1)
    for _ in range(count):
        changes: list[Json] = [
            {
                "merchant_id": 1 if has_one_merchant else merchant_id,
                field_name: [make_item(generator.getrandbits(26)) for _ in range(list_length)],
            }
            for merchant_id in MERCHANT_IDS
        ]
        yield encode_request("/v1/merchants/visibility", changes=changes)


def make_region_edits(scale: int) -> Iterator[Request]:
    """Fill and empty the longest list on which a request may name the most regions."""
    for index in range(scale):
        field_name = "include_regions" if index % 2 else "exclude_regions"
        yield from make_rule_edits(4, field_name, True, "{:X}".format, list_length=250)


def make_single_blocks(scale: int) -> Iterator[Request]:
    yield from make_rule_edits(3, "block_buyers", True, int)
    for buyer_id in range(1000 * scale):
        change = {"merchant_id": 1, "block_buyers": [buyer_id * 7919 + 8]}
        yield encode_request("/v1/merchants/visibility", changes=[change])


def make_delistings(scale: int) -> Iterator[Request]:
    for first in range(0, 200_000 * scale, 1000):
        yield encode_request("/v1/products/delist", product_ids=list(range(first, first + 1000)))


def make_image_deletes(scale: int) -> Iterator[Request]:
    for first in range(0, 200_000 * scale, 1000):
        yield encode_request("/v1/images/delete", image_ids=list(range(first, first + 1000)))


def make_large_product_writes(scale: int) -> Iterator[Request]:
    yield from make_uploads(10 * scale, lambda number: (2**32 + number, LARGE_PRODUCT_ID))
    for action in ["delist", "relist"] * 20 + ["delete"]:
        yield encode_request(f"/v1/products/{action}", product_ids=[LARGE_PRODUCT_ID] * 1000)


def make_toggles(product_id: int, count: int) -> list[Request]:
    actions = ["delist", "relist"] * count
    return [encode_request(f"/v1/products/{name}", product_ids=[product_id]) for name in actions]


def make_merchant_deletes(scale: int) -> Iterator[Request]:
    for merchant_ids in [[1] * 1000, list(MERCHANT_IDS)] * scale:
        yield encode_request("/v1/merchants/delete", merchant_ids=merchant_ids)


# Each function takes a scale: 1 in tests, and 10 in the benchmark.
BURSTS: dict[str, Callable[[int], Iterable[Request]]] = {
    "uploads": lambda scale: make_uploads(50 * scale, lambda number: (2**33 + number,) * 2),
    "one_image_id": lambda scale: make_uploads(8 * scale, lambda _: (5, 5)),
    "approvals_of_many_merchants": lambda scale: make_rule_edits(
        2 * scale, "approve_buyers", False, int
    ),
    "regions_of_one_merchant": make_region_edits,
    "single_blocks_on_a_long_list": make_single_blocks,
    "delistings": make_delistings,
    "image_deletes": make_image_deletes,
    "large_product": make_large_product_writes,
    "merchant_deletes": make_merchant_deletes,
}


@dataclass
class BurstReport:
    duration_s: float = 0
    write_statuses: Counter[int] = field(default_factory=Counter)
    search_count: int = 0
    incomplete_search_count: int = 0
    # From sending a delete until a complete answer lacks the image.
    max_removal_s: float = 0


class Observer:
    """A client that deletes its own images one by one, and searches for each until it is gone."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._image_ids = iter(OBSERVER_IMAGE_IDS)
        images = make_images(OBSERVER_IMAGE_IDS, merchant_id=OBSERVER_MERCHANT_ID)
        cluster.gateway.change_visibility(MERCHANT_IDS, mode="public")
        fill_tiers(cluster, [], images)

    def run_burst(
        self, requests: Iterable[Request], client_count: int, max_duration_s: float = 200
    ) -> BurstReport:
        """Send `requests` through the first gateway, and repeat those that get 429.

        Requests that have not been sent after `max_duration_s` are dropped.
        """
        prepared_requests = list(requests)
        report, start_s = BurstReport(), time.monotonic()
        with ThreadPoolExecutor(client_count) as pool:
            deadline_s = start_s + max_duration_s
            futures = [
                pool.submit(self._send_write, each, deadline_s) for each in prepared_requests
            ]
            while not futures[-1].done() or not all(future.done() for future in futures):
                self.remove_image(report)
        report.duration_s = time.monotonic() - start_s
        report.write_statuses.update(itertools.chain(*(future.result() for future in futures)))
        self.remove_image(report)
        return report

    def _send_write(self, request: Request, deadline_s: float) -> list[int]:
        statuses = []
        while time.monotonic() < deadline_s:
            response = self._cluster.gateway.send_request("POST", *request)
            statuses.append(response.status)
            if response.status != 429:
                break
            time.sleep(int(response.headers["Retry-After"]))
        return statuses

    def remove_image(self, report: BurstReport) -> None:
        gateway, image = self._cluster.gateways[-1], make_image(next(self._image_ids))
        query = {"vector": image["vector"], "buyer": {"id": 7, "region": "DE"}}

        def is_absent() -> bool:
            response = gateway.send_request("POST", "/v1/search", query)
            is_complete = response.status == 200 and not response.body["partial"]
            report.search_count += 1
            report.incomplete_search_count += not is_complete
            return is_complete and image["image_id"] not in get_hit_ids(response.body)

        start_s = time.monotonic()
        wait_until(lambda: gateway.delete_images([image["image_id"]]), "acknowledged delete")
        wait_until(is_absent, "complete answer without the deleted image", 120)
        report.max_removal_s = max(report.max_removal_s, time.monotonic() - start_s)
        time.sleep(0.25)  # Sets the observer's rate.
