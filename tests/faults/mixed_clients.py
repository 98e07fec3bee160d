"""Closed-loop clients that combine all search options, pipeline requests and disconnect early."""

import asyncio
import json
import random
import re
import socket
import struct
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

from tests.harness.images import DIMENSION, make_vector
from tests.harness.transport import Json

IMAGE_COUNT = 40_000
IMAGES_PER_PRODUCT = 4
PRODUCT_IDS = range(IMAGE_COUNT // IMAGES_PER_PRODUCT)
MERCHANT_IDS = range(1, 51)
ATTRIBUTES = [
    ("price", "integer", "product"),
    ("color", "tags", "product"),
    ("rating", "integer", "merchant"),
]
READER_COUNT, WRITER_COUNT = 200, 4
WRITE_INTERVAL_S = 0.05
# Readers slow down at the end of each period, so that the concurrency limits also expire.
LOAD_PERIOD_S, OVERLOAD_DURATION_S = 20, 15

Request = tuple[str, str, Json | None]


@cache
def make_vectors() -> NDArray[np.float32]:
    generator = np.random.default_rng(1)
    centers = generator.standard_normal((200, DIMENSION))
    noise = 0.6 * generator.standard_normal((IMAGE_COUNT, DIMENSION))
    return (centers[generator.integers(len(centers), size=IMAGE_COUNT)] + noise).astype(np.float32)


def get_merchant_id(product_id: int) -> int:
    return MERCHANT_IDS[product_id % len(MERCHANT_IDS)]


def draw_search(generator: random.Random) -> Json:
    image_id = generator.randrange(IMAGE_COUNT)
    queries: list[Json] = [
        {"image_id": image_id, "exclude_source_product": generator.random() < 0.5},
        {"vector": make_vectors()[image_id].tolist()},
        {"vector": make_vector(image_id)},
    ]
    filters = [
        {"price": {"gte": generator.randrange(100)}},
        {"color": {"any": [f"c{generator.randrange(40)}"]}},
        {"merchant.rating": {"gte": 2}},
        {"undeclared": {"eq": 1}},
    ]
    options: list[Json] = [
        {"limit": generator.choice([1, 100])},
        {"group_by": "none"},
        {"tiers": "hot"},
        {"tiers": "auto", "match_score": generator.random()},
        {"merchant_ids": generator.sample(MERCHANT_IDS, generator.choice([1, 3, 40]))},
        {"exclude_merchant_ids": [generator.choice(MERCHANT_IDS)]},
        {"max_per_merchant": generator.choice([1, 2, 5])},
        {"min_score": generator.random()},
        {"timeout_ms": generator.choice([10, 30, 100, 1000, 5000])},
        {"profile": True},
        {"accuracy": generator.choice(["exact", "exact_first_hit"])},
        {"filter": generator.choice(filters)},
        {"uploaded_after": "2020-06-01T00:00:00Z"},
    ]
    body = generator.choice(queries) | {"buyer": {"id": generator.randrange(9), "region": "DE"}}
    for option in options:
        if generator.random() < 0.15:
            body |= option
    if body.get("tiers") != "auto":
        body.pop("match_score", None)
    if generator.random() < 0.02:
        body["min_log_position"] = 2**60
    return body


def draw_read(generator: random.Random) -> Request:
    if generator.random() < 0.85:
        return "POST", "/v1/search", draw_search(generator)
    merchant_id = generator.choice(MERCHANT_IDS)
    paths = [
        f"/v1/images/{generator.randrange(IMAGE_COUNT)}",
        f"/v1/products/{generator.choice(PRODUCT_IDS)}/images",
        f"/v1/merchants/{merchant_id}/images?limit=1000",
        f"/v1/merchants/{merchant_id}/visibility",
        "/v1/status",
        "/metrics",
        "/readyz",
    ]
    requests: list[Request] = [("GET", path, None) for path in paths]
    return generator.choice([*requests, ("POST", "/v1/count", {})])


def draw_write(generator: random.Random) -> Request:
    product_id = generator.choice(PRODUCT_IDS)
    merchant = {"merchant_id": get_merchant_id(product_id)}
    image_ids = range(IMAGES_PER_PRODUCT * product_id, IMAGES_PER_PRODUCT * (product_id + 1))
    values = {"price": generator.randrange(100), "color": [f"c{generator.randrange(40)}"]}
    version = int(10 * time.time()) - generator.randrange(50)
    if generator.random() < 0.5:
        images = [{"image_id": key, "vector": make_vectors()[key].tolist()} for key in image_ids]
        body = {"images": images, "attributes": values, "version": version, **merchant}
        body["keep_unchanged"] = generator.random() < 0.8
        return "PUT", f"/v1/products/{product_id}/images", body
    if generator.random() < 0.005:
        deletion = {"merchant_ids": [get_merchant_id(product_id)], "versions": [version - 100]}
        return "POST", "/v1/merchants/delete", deletion
    changes = [{"product_id": key, "set": values} for key in generator.sample(PRODUCT_IDS, 50)]
    rule = {"mode": "public", "block_buyers": generator.sample(range(10**6), 2000)}
    bodies: dict[str, Json] = {
        "products/attributes": {"changes": changes},
        "images/delete": {"image_ids": [image_ids[0]], "versions": [version]},
        "products/delist": {"product_ids": [product_id]},
        "products/relist": {"product_ids": [product_id]},
        "merchants/attributes": {"changes": [{"set": {"rating": version % 5}, **merchant}]},
        "merchants/visibility": {"changes": [{**rule, **merchant}]},
    }
    path = generator.choice(list(bodies))
    return "POST", f"/v1/{path}", bodies[path]


def encode_request(request: Request, key: str) -> bytes:
    method, path, body = request
    text = "" if body is None else json.dumps(body)
    return (
        f"{method} {path} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {key}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}"
    ).encode()


async def read_status(reader: asyncio.StreamReader) -> str:
    """Consume one response. A streamed body raises ConnectionError, and so is abandoned."""
    head = (await reader.readuntil(b"\r\n\r\n")).decode()
    length = re.search(r"content-length: (\d+)", head, re.IGNORECASE)
    if length is None:
        raise ConnectionError("the response has no Content-Length")
    await reader.readexactly(int(length[1]))
    return head.split()[1]


def draw_read_delay_s(generator: random.Random) -> float:
    return 0 if time.time() % LOAD_PERIOD_S < OVERLOAD_DURATION_S else 3 * generator.random()


class MixedClients:
    """Sends requests until `deadline`, a value of time.monotonic()."""

    def __init__(self, urls: Sequence[str], keys: Sequence[str], deadline: float) -> None:
        self.urls = urls
        self.keys = keys
        self.deadline = deadline
        self.outcome_counts: Counter[str] = Counter()

    def run_clients(self, seed: str) -> Counter[str]:
        """Return the count of each HTTP status, and of `abandoned` and `disconnected` requests."""

        async def gather_clients() -> None:
            generator = random.Random(seed)
            kinds = [(draw_read, draw_read_delay_s)] * READER_COUNT
            await asyncio.gather(
                *(self._run_client(generator, *kind) for kind in kinds),
                *(
                    self._run_client(generator, draw_write, lambda _: WRITE_INTERVAL_S)
                    for _ in range(WRITER_COUNT)
                ),
            )

        asyncio.run(gather_clients())
        return self.outcome_counts

    async def _run_client(
        self,
        generator: random.Random,
        draw_request: Callable[[random.Random], Request],
        draw_delay_s: Callable[[random.Random], float],
    ) -> None:
        while time.monotonic() < self.deadline:
            try:
                await self._use_connection(generator, draw_request, draw_delay_s)
            except (OSError, EOFError):
                self.outcome_counts["disconnected"] += 1
                await asyncio.sleep(0.05)

    async def _use_connection(
        self,
        generator: random.Random,
        draw_request: Callable[[random.Random], Request],
        draw_delay_s: Callable[[random.Random], float],
    ) -> None:
        url, key = urlsplit(generator.choice(self.urls)), generator.choice(self.keys)
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        try:
            while time.monotonic() < self.deadline:
                await asyncio.sleep(draw_delay_s(generator))
                request_count = 3 if generator.random() < 0.05 else 1
                for _ in range(request_count):
                    writer.write(encode_request(draw_request(generator), key))
                if generator.random() < 0.04:
                    # With a linger time of 0, the close sends a reset.
                    linger = struct.pack("ii", generator.randrange(2), 0)
                    connection = writer.get_extra_info("socket")
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                    await asyncio.sleep(0.2 * generator.random())
                    self.outcome_counts["abandoned"] += 1
                    return
                for _ in range(request_count):
                    self.outcome_counts[await asyncio.wait_for(read_status(reader), 10)] += 1
        finally:
            writer.transport.abort()
