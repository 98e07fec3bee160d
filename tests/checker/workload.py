"""Concurrent clients whose exchanges form the history."""

import itertools
import queue
import random
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from tests.checker.attribute_operations import DECLARATIONS
from tests.checker.history import NO_RESPONSE, Exchange, Recorder
from tests.checker.model import IDS_PER_MERCHANT
from tests.checker.operations import Merchant, Request, RequestGenerator
from tests.harness.gateway import Gateway
from tests.harness.images import get_hit_ids

FIRST_ID = 2**62
WRITER_COUNT = 4
READERS_PER_GATEWAY = 6
MIN_MERCHANT_COUNT = 20
PROBES_PER_SECOND = 5
VERSIONED_DELETIONS_PER_SECOND = 2
KEPT_REPLACEMENTS_PER_SECOND = 20
ERASURES_PER_SECOND = 2
PROBE_IMAGES_PER_MERCHANT = 50
PROBE_TIMEOUT_S = 10
# Longer than the pauses that tests inject, so that a resumed gateway's answers are recorded.
READ_TIMEOUT_S = 15
# Time after the run in which every write must be resolved and read back.
AUDIT_TIMEOUT_S = 120


class Workload:
    """A context manager that runs the clients, and on exit reads back every write.

    Each run has its own random ID range above FIRST_ID, so a cluster may hold other images.
    """

    def __init__(
        self,
        gateways: Sequence[Gateway],
        seed: int = 0,
        writes_per_second: float = 40,
        reads_per_second: float = 100,
        sends_late_deletions: bool = True,
        uses_attributes: bool = False,
        sends_erasures: bool = False,
    ) -> None:
        self._uses_attributes = uses_attributes
        self._sends_erasures = sends_erasures
        self._gateways = list(gateways)
        self._sends_late_deletions = sends_late_deletions
        self._seed = seed
        self._write_interval_s = WRITER_COUNT / writes_per_second
        self._read_interval_s = READERS_PER_GATEWAY * len(gateways) / reads_per_second
        self.recorder = Recorder()
        first_id = FIRST_ID + (random.SystemRandom().getrandbits(29) << 32)
        self._merchant_ids = itertools.count(first_id, IDS_PER_MERCHANT)
        self.merchants: list[Merchant] = []
        self._rejected_merchants: list[Merchant] = []  # Read back too, and must not exist.
        self._recent_merchants: deque[Merchant] = deque(maxlen=8)
        self._stop_event = threading.Event()
        self._retry_deadline = float("inf")
        self._executor = ThreadPoolExecutor(max_workers=128 + READERS_PER_GATEWAY * len(gateways))
        self._tasks: queue.SimpleQueue[Future[None]] = queue.SimpleQueue()

    @property
    def history(self) -> list[Exchange]:
        return self.recorder.history

    def __enter__(self) -> Self:
        for target, types in DECLARATIONS.items() if self._uses_attributes else ():
            for name, type_name in types.items():
                self._gateways[0].declare_attribute(name, type_name, target)
        generators = (
            RequestGenerator(f"{self._seed}/{index}", self._uses_attributes)
            for index in itertools.count()
        )
        for _ in range(WRITER_COUNT):
            self._start_task(self._run_writer, next(generators))
        self._start_task(self._run_probe_uploader, next(generators))
        for gateway in self._gateways * READERS_PER_GATEWAY:
            self._start_task(self._run_reader, next(generators), gateway)
        if self._sends_late_deletions:
            self._start_task(self._run_deleter, next(generators))
        if self._sends_erasures:
            self._start_task(self._run_eraser, next(generators))
        if self._uses_attributes:  # Both need the same feature level.
            self._start_task(self._run_kept_replacements, next(generators))
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        self.stop_clients(0 if exception_type else AUDIT_TIMEOUT_S)
        if not exception_type:
            self.audit_merchants(self._gateways, self.recorder)

    def stop_clients(self, timeout_s: float = AUDIT_TIMEOUT_S) -> None:
        """Return once every write is resolved, or has been retried for `timeout_s`."""
        self._retry_deadline = time.monotonic() + timeout_s
        self._stop_event.set()
        with self._executor:
            while not self._tasks.empty():
                self._tasks.get().result()

    def audit_merchants(
        self, gateways: Sequence[Gateway], recorder: Recorder, position: int | None = None
    ) -> None:
        """Read every merchant back at `position`, by default that of its last write."""
        deadline = time.monotonic() + AUDIT_TIMEOUT_S

        def audit_merchant(merchant: Merchant) -> None:
            generator = RequestGenerator(f"{self._seed}/{merchant.id}", self._uses_attributes)
            requests = generator.make_audit_reads(merchant, position or merchant.last_position)
            while requests and time.monotonic() < deadline:
                gateway = random.choice(gateways)
                if recorder.send_request(gateway, *requests[0], label="audit").status in (200, 404):
                    requests.pop(0)
                else:
                    time.sleep(0.1)

        with ThreadPoolExecutor(max_workers=4) as auditors:
            list(auditors.map(audit_merchant, self.merchants + self._rejected_merchants))

    def add_merchants(self, merchant_count: int) -> list[Merchant]:
        """Return merchants without a mode or images, which the clients then write to and read."""
        merchants = [Merchant(self.allocate_merchant_id(), False) for _ in range(merchant_count)]
        self.merchants += merchants
        return merchants

    def allocate_merchant_id(self) -> int:
        """Return the ID of a merchant that the clients do not use."""
        return next(self._merchant_ids)

    def send_write(self, merchant: Merchant, request: Request, key: str, label: str = "") -> bool:
        """Retry until the outcome is known. Return whether the write was acknowledged."""
        is_indeterminate = False
        for gateway in itertools.cycle(random.sample(self._gateways, len(self._gateways))):
            exchange = self.recorder.send_request(gateway, *request, key, label)
            if exchange.status == 200:
                position = int(exchange.parse_response()["log_position"])
                merchant.last_position = max(merchant.last_position, position)
                return True
            is_indeterminate |= exchange.status in (NO_RESPONSE, 503)
            if not is_indeterminate or time.monotonic() > self._retry_deadline:
                break
            time.sleep(0.05)
        return False

    def _start_task(self, function: Callable[..., None], *arguments: object) -> None:
        self._tasks.put(self._executor.submit(function, *arguments))

    def _iterate_schedule(self, generator: RequestGenerator, interval_s: float) -> Iterator[None]:
        """Yield at a mean interval of `interval_s` until the run ends, with no catch-up burst."""
        next_time = time.monotonic()
        while not self._stop_event.wait(next_time - time.monotonic()):
            next_time = time.monotonic() + generator.random.uniform(0, 2 * interval_s)
            yield

    def _create_merchant(
        self, generator: RequestGenerator, is_probe: bool = False
    ) -> Merchant | None:
        merchant = Merchant(self.allocate_merchant_id(), is_probe)
        if not self.send_write(merchant, generator.make_registration(merchant), uuid.uuid4().hex):
            self._rejected_merchants.append(merchant)
            return None
        self._recent_merchants.append(merchant)
        self.merchants.append(merchant)
        return merchant

    def _run_writer(self, generator: RequestGenerator) -> None:
        """Writers share all merchants, so the log alone orders their concurrent writes."""
        acknowledged: list[tuple[Merchant, Request, str]] = []
        for _ in self._iterate_schedule(generator, self._write_interval_s):
            draw = generator.random.random()
            candidates = [merchant for merchant in self.merchants if not merchant.is_probe]
            if draw < 0.02 or len(candidates) < MIN_MERCHANT_COUNT:
                if merchant := self._create_merchant(generator):
                    self.send_write(merchant, generator.make_upload(merchant), uuid.uuid4().hex)
            elif draw < 0.07 and acknowledged:
                # A late duplicate must not undo the writes that followed the original.
                self.send_write(*generator.random.choice(acknowledged))
            else:
                merchant = generator.random.choice(candidates)
                self._recent_merchants.append(merchant)
                write = (merchant, generator.make_write(merchant), uuid.uuid4().hex)
                if self.send_write(*write):
                    acknowledged.append(write)

    def _run_deleter(self, generator: RequestGenerator) -> None:
        """A late deletion waits for the search nodes, so it has a client of its own."""
        for _ in self._iterate_schedule(generator, 1 / VERSIONED_DELETIONS_PER_SECOND):
            if candidates := [merchant for merchant in self.merchants if not merchant.is_probe]:
                merchant = generator.random.choice(candidates)
                self._recent_merchants.append(merchant)
                with merchant.deletion_lock:
                    for request in generator.make_deletion_events(merchant):
                        self.send_write(merchant, request, uuid.uuid4().hex, "deletion")

    def _run_kept_replacements(self, generator: RequestGenerator) -> None:
        """These wait for the search nodes too. Recent merchants have concurrent writes."""
        for _ in self._iterate_schedule(generator, 1 / KEPT_REPLACEMENTS_PER_SECOND):
            if candidates := [each for each in self._recent_merchants.copy() if not each.is_probe]:
                merchant = generator.random.choice(candidates)
                with merchant.deletion_lock:
                    request = generator.make_kept_replacement(merchant)
                    self.send_write(merchant, request, uuid.uuid4().hex)

    def _run_eraser(self, generator: RequestGenerator) -> None:
        for _ in self._iterate_schedule(generator, 1 / ERASURES_PER_SECOND):
            if candidates := [merchant for merchant in self.merchants if not merchant.is_probe]:
                merchant = generator.random.choice(candidates)
                self._recent_merchants.append(merchant)
                self.send_write(merchant, generator.make_erasure(merchant), uuid.uuid4().hex)

    def _run_reader(self, generator: RequestGenerator, gateway: Gateway) -> None:
        for _ in self._iterate_schedule(generator, self._read_interval_s):
            if self.merchants:
                use_recent = generator.random.random() < 0.3
                candidates = self._recent_merchants if use_recent else self.merchants
                request = generator.make_read(generator.random.choice(candidates))
                self.recorder.send_request(gateway, *request, timeout_s=READ_TIMEOUT_S)

    def _run_probe_uploader(self, generator: RequestGenerator) -> None:
        """Upload images that never change, and search for each until it is found."""
        merchant: Merchant | None = None
        for _ in self._iterate_schedule(generator, 1 / PROBES_PER_SECOND):
            if merchant is None or len(merchant.vectors) > PROBE_IMAGES_PER_MERCHANT:
                merchant = self._create_merchant(generator, is_probe=True)
                continue
            image_id = merchant.id + len(merchant.vectors)
            upload = generator.make_upload(merchant, [image_id])
            if self.send_write(merchant, upload, uuid.uuid4().hex, "probe"):
                search = {"vector": merchant.vectors[-1], "buyer": generator.make_buyer()}
                self._start_task(self._poll_image, image_id, Request("POST", "/v1/search", search))

    def _poll_image(self, image_id: int, search: Request) -> None:
        started_at = time.monotonic()
        while (elapsed_s := time.monotonic() - started_at) < PROBE_TIMEOUT_S:
            gateway = random.choice(self._gateways)
            exchange = self.recorder.send_request(gateway, *search, label="probe", timeout_s=1)
            if exchange.status == 200 and image_id in get_hit_ids(exchange.parse_response()):
                return
            time.sleep(0.005 + elapsed_s / 10)
