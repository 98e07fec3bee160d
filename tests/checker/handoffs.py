"""Requests handoffs and rebuilds in the background."""

import random
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from tests.harness.gateway import Gateway
from tests.harness.transport import ApiError


@contextmanager
def request_handoffs(
    gateways: Sequence[Gateway],
    interval_s: float,
    max_step: int = 2**63,
    rebuild_probability: float = 0,
    pause_event: threading.Event | None = None,
) -> Iterator[None]:
    """Every `interval_s`, unless the last handoff is pending, hand off part of the hot tier.

    The watermark advances by at most `max_step` positions, or to the end of a product
    replacement, and may fall inside any other write. Nothing is requested while `pause_event`
    is set.
    """
    stop_event = threading.Event()

    def send_requests() -> None:
        generator = random.Random(0)
        target = 0
        while not stop_event.wait(interval_s):
            if pause_event and pause_event.is_set():
                continue
            gateway = generator.choice(gateways)
            with suppress(OSError, ApiError):
                # One attempt: a fault may keep this gateway down for any time.
                status = gateway.call_endpoint("GET", "/v1/status")
                watermark = gateway.get_hot_start(status)
                if watermark < target:
                    continue
                if generator.random() < rebuild_probability:
                    gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
                    continue
                hot_position_count = int(status["commit_position"]) - watermark
                step = min(max_step, int(generator.uniform(0.3, 1) * hot_position_count))
                gateway.request_handoff(watermark + step)
                target = watermark + step

    with ThreadPoolExecutor(max_workers=1) as executor:
        task = executor.submit(send_requests)
        try:
            yield
        finally:
            stop_event.set()
        task.result()
