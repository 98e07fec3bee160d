"""Reconstructs the log from acknowledgements, and checks that they describe one total order."""

import bisect
import itertools
import math
from collections import defaultdict

from tests.checker.appended_import import find_appended_imports
from tests.checker.attribute_model import ATTRIBUTE_PATHS
from tests.checker.bulk_import import find_import
from tests.checker.history import NO_RESPONSE, Exchange
from tests.checker.model import (
    DELETE_MERCHANTS_PATH,
    DELETE_PRODUCTS_PATH,
    ERASURES_PATH,
    MerchantState,
    MerchantTimeline,
    Write,
    get_owner_id,
)
from tests.checker.report import Report, Violation
from tests.harness.transport import Json

FRESHNESS_BOUND_S = 4
REMOVAL_BOUND_S = 5


def split_erasure(body: Json) -> list[Json]:
    """Return one item for each position: those of ordinary writes, and then the erasure's own."""
    merchant_id = get_owner_id(next(iter(body.values()))[0])
    steps = [
        (f"/v1/{kind}s/delete", item_id)
        for kind in ("image", "product", "merchant")
        for item_id in body.get(f"{kind}_ids", ())
    ]
    if "merchant_ids" in body:
        steps.append((f"/v1/merchants/{merchant_id}/visibility", {"mode": "suspended"}))
    items = [{"path": path, "item": item} for path, item in steps]
    return [item | {"merchant_id": merchant_id} for item in [*items, body]]


def parse_write(exchange: Exchange) -> Write:
    body = exchange.parse_request()
    if exchange.path == ERASURES_PATH:
        return Write(exchange.path, split_erasure(body), exchange.sent_at)
    if exchange.method != "PUT":
        items = next(value for name, value in body.items() if name != "versions")
        return Write(exchange.path, items, exchange.sent_at, versions=body.get("versions", []))
    if "images" not in body:
        return Write(exchange.path, [body], exchange.sent_at)
    product_id = int(exchange.path.split("/")[3])
    if not body["images"]:
        return Write(DELETE_PRODUCTS_PATH, [product_id], exchange.sent_at)
    owner = {"product_id": product_id, "merchant_id": body["merchant_id"]}
    owner["attributes"] = body.get("attributes", {})
    images = [image | owner for image in body["images"]]
    versions = [body["version"]] if "version" in body else []
    return Write(
        "/v1/images",
        images,
        exchange.sent_at,
        replaced_product_id=product_id,
        versions=versions,
        keeps_unchanged=body.get("keep_unchanged", False),
    )


def get_changed_id(change: Json) -> int:
    """Return the product or merchant of a change of attributes."""
    return int(change.get("product_id") or change["merchant_id"])


def remove_stale_items(write: Write, stale_ids: list[str]) -> None:
    if write.path in ATTRIBUTE_PATHS:  # The workload names an ID once in a write.
        write.items = [item for item in write.items if str(get_changed_id(item)) not in stale_ids]
        return
    if stale_ids and not isinstance(write.items[0], int):
        write.items = []
        return
    for stale_id in stale_ids:
        index = write.items.index(int(stale_id))
        del write.items[index], write.versions[index : index + 1]


def list_merchant_deletions(history: list[Exchange]) -> list[tuple[Write, int]]:
    """Return each acknowledged deletion of a merchant with a version, and its lowest position.

    A stale one is included, because it can have deleted images before a higher version ended.
    """
    deletions: dict[str, tuple[Write, int]] = {}
    replies = sorted(
        (row.received_at, int(row.parse_response()["log_position"]))
        for row in history
        if row.idempotency_key and row.status == 200
    )
    max_positions = [0, *itertools.accumulate((position for _, position in replies), max)]
    for exchange in history:
        key = exchange.idempotency_key
        if not key or exchange.path != DELETE_MERCHANTS_PATH:
            continue
        first_position = max_positions[bisect.bisect_left(replies, (exchange.sent_at, 0))] + 1
        write, _ = deletions.setdefault(key, (parse_write(exchange), first_position))
        if exchange.status == 200:
            write.last_position = int(exchange.parse_response()["log_position"])
    return [pair for pair in deletions.values() if pair[0].versions and pair[0].last_position]


def collect_writes(history: list[Exchange], report: Report) -> list[Write]:
    """Stale items are left out, because they take no position."""
    writes: dict[str, Write] = {}
    for exchange in history:
        if not (key := exchange.idempotency_key):
            continue
        if key not in writes:
            writes[key] = parse_write(exchange)
        write = writes[key]
        if exchange.status in (NO_RESPONSE, 503):
            write.has_indeterminate_attempt = True
        if exchange.status != 200:
            continue
        position = int(exchange.parse_response()["log_position"])
        if not write.last_position:
            write.last_position, write.acknowledged_at = position, exchange.received_at
            remove_stale_items(write, exchange.parse_response().get("stale_ids", []))
            continue
        report.counts["repeated_writes"] += 1
        if position != write.last_position:
            message = f"key {key} got position {write.last_position}, then {position}"
            report.add_violation(Violation.LOST_WRITE, exchange, message)
    return [write for write in writes.values() if write.items]


class WriteLog:
    """`history` must be sorted by `sent_at`. Writes after `max_position` are left out."""

    def __init__(
        self, history: list[Exchange], report: Report, max_position: float = math.inf
    ) -> None:
        self.max_position = max_position
        writes = collect_writes(history, report)
        self.bulk_import = find_import(history)
        commit = self.bulk_import.commit if self.bulk_import else None
        self.appended_imports = [
            appended
            for appended in find_appended_imports(history)
            if appended.commit.last_position <= max_position
        ]
        appends = {id(appended.commit): appended for appended in self.appended_imports}
        writes += [appended.commit for appended in self.appended_imports]
        timelines: dict[int, MerchantTimeline] = defaultdict(MerchantTimeline)
        acknowledged = []
        for write in sorted(filter(None, [*writes, commit]), key=lambda each: each.last_position):
            if self.bulk_import and write is commit:
                is_committed = write.last_position <= max_position
                for merchant_id, state in self.bulk_import.states.items():
                    timeline = timelines[merchant_id]
                    if is_committed:
                        timeline.append_import(write, state)
                acknowledged += [write] * is_committed
                continue
            if appended := appends.get(id(write)):
                for merchant_id, images in appended.images.items():
                    timeline = timelines[merchant_id]
                    count = timeline.add_appended_images(write, images, appended.assign_position)
                    report.counts["appended_rows"] += count
                    report.counts["skipped_appended_rows"] += len(images) - count
                acknowledged.append(write)
                continue
            timeline = timelines[write.merchant_id]
            if write.last_position > max_position:
                continue
            if write.last_position:
                timeline.append_write(write)
                acknowledged.append(write)
            elif write.has_indeterminate_attempt:
                timeline.indeterminate_from = min(timeline.indeterminate_from, write.invoked_at)
                report.counts["indeterminate_writes"] += 1
            else:
                report.counts["rejected_writes"] += 1
        late_positions = set()
        for deletion, first_position in list_merchant_deletions(history):
            timeline = timelines[deletion.merchant_id]
            if first_position <= max_position and timeline.is_late(deletion):
                has_ended = deletion.last_position <= max_position
                timeline.add_late_deletion(deletion, first_position, has_ended)
                late_positions.add(deletion.last_position)
        report.counts["late_deletions"] = len(late_positions)
        live_writes = [
            each for each in acknowledged if each is not commit and id(each) not in appends
        ]
        # A late deletion or keep_unchanged waits for the search nodes, but the bound is the log's.
        report.write_latencies_s += [
            write.acknowledged_at - write.invoked_at
            for write in live_writes
            if not write.keeps_unchanged
            and (write.path != DELETE_MERCHANTS_PATH or write.last_position not in late_positions)
        ]
        report.counts["acknowledged_writes"] = len(live_writes)
        self.timelines = dict(timelines)
        replacements = [write for write in acknowledged if write.replaced_product_id is not None]
        report.counts["erasures"] = sum(write.path == ERASURES_PATH for write in acknowledged)
        report.counts["replacements"] = len(replacements)
        report.counts["kept_images"] = sum(
            "kept_position" in item for write in replacements for item in write.items
        )
        # The positions that neither a read nor the watermark may have.
        self.inner_positions = {
            position
            for write in replacements
            for position in range(write.first_position, write.last_position)
        }
        by_time = sorted(acknowledged, key=lambda write: write.acknowledged_at)
        self._times = [write.acknowledged_at for write in by_time]
        self._max_positions = [0, *itertools.accumulate((w.last_position for w in by_time), max)]
        self._check_order(acknowledged, report)
        # Gateway URL -> (time, highest position that it had acknowledged), ordered by time.
        self._gateway_positions: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0, 0)])
        for exchange in sorted(history, key=lambda exchange: exchange.received_at):
            if exchange.idempotency_key and exchange.status == 200:
                entries = self._gateway_positions[exchange.gateway_url]
                position = max(entries[-1][1], int(exchange.parse_response()["log_position"]))
                if position <= max_position:
                    entries.append((exchange.received_at, position))

    def get_gateway_position(self, read: Exchange) -> int:
        """Return the highest position that the gateway of `read` acknowledged before it."""
        entries = self._gateway_positions[read.gateway_url]
        return entries[bisect.bisect_right(entries, (read.sent_at, 0)) - 1][1]

    def get_acknowledged_position(self, time: float) -> int:
        """Return the highest position acknowledged before `time`."""
        return self._max_positions[bisect.bisect_left(self._times, time)]

    def find_timeline(self, merchant_id: int, read: Exchange) -> MerchantTimeline | None:
        """Return None for a merchant of another client, or one in an indeterminate state."""
        timeline = self.timelines.get(merchant_id)
        return timeline if timeline and read.received_at < timeline.indeterminate_from else None

    def get_allowed_states(
        self, timeline: MerchantTimeline, read: Exchange, bound_s: float, min_position: int = 0
    ) -> list[MerchantState]:
        """Return the states that `read` may reflect, judged by the client's clock alone."""
        position = max(min_position, self.get_acknowledged_position(read.sent_at - bound_s))
        return list(timeline.get_possible_states(position, read.received_at))

    def _check_order(self, acknowledged: list[Write], report: Report) -> None:
        """A position that is assigned twice, or out of real-time order, implies a lost suffix."""
        reserved_position = self.bulk_import.last_position if self.bulk_import else 0
        for previous, write in itertools.pairwise([None, *acknowledged]):
            assert write is not None
            used_position = max(
                previous.last_position if previous else reserved_position,
                self.get_acknowledged_position(write.invoked_at),
            )
            if write.first_position <= used_position:
                message = f"{write.path} got position {write.first_position} <= {used_position}"
                report.add_violation(Violation.LOST_WRITE, None, message)
