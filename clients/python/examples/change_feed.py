"""Drives a catalog from a change feed that may repeat and reorder events.

Reads events as JSON Lines from standard input. See "Change feed" in docs/writes.md. Every event
has "type", "id" and "sequence", and these fields:

  type        id        fields
  images      product   "merchant_id", "images": [{"image_id", "vector"}], optional "attributes"
  attributes  product   "attributes", which names every declared one of products; null unsets
  deletion    product   none
  listing     product   "listed": true or false
  rules       merchant  "mode", optional "approved_buyers", "blocked_buyers", "excluded_regions"

Images are sent with keep_unchanged, so that old photos stay in the cold tier. An event that the
cluster cannot accept yet is retried later, while other events go on. An invalid event is reported
and skipped, and the exit status at the end of the input is then 1.
"""

import argparse
import json
import os
import queue
import reprlib
import sys
import threading
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from kestrel_search import ApiError, AttributeChange, Client, Rules, UnavailableError, WriteResult
from kestrel_search.attributes import encode_values
from kestrel_search.encoding import (
    DIMENSION,
    encode_fields,
    encode_id,
    encode_uint64,
    validate_vectors,
)

Event = dict[str, Any]
RETRY_INTERVAL_S = 1
OUTAGE_TIMEOUT_S = 60
MIN_COSINE = 0.9999  # Vectors are stored with 16-bit components.
LIST_FIELDS = ("approved_buyers", "blocked_buyers", "excluded_regions")
# The required and the optional fields of each type, besides type, id and sequence.
EVENT_FIELDS = {
    "images": (("merchant_id", "images"), ("attributes",)),
    "attributes": (("attributes",), ()),
    "deletion": ((), ()),
    "listing": (("listed",), ()),
    "rules": (("mode",), LIST_FIELDS),
}


def check_fields(value: Any, required: Iterable[str], optional: Iterable[str]) -> None:
    """An unknown field is an error, because it may be a misspelled rule that hides a product."""
    if not isinstance(value, dict):
        raise ValueError(f"expected a JSON object, got {value!r:.80}")
    if names := (value.keys() - set(optional)) ^ set(required):
        raise ValueError(f"missing or unknown fields: {sorted(names)}")


def check_event(event: Event) -> None:
    """Raise ValueError or TypeError instead of giving a malformed event another meaning."""
    if not isinstance(event, dict) or event.get("type") not in EVENT_FIELDS:
        raise ValueError(f"expected a JSON object with a type in {list(EVENT_FIELDS)}")
    required, optional = EVENT_FIELDS[event["type"]]
    check_fields(event, ("type", "id", "sequence", *required), optional)
    encode_uint64(event["sequence"], "sequence")
    for name in event.keys() & {"id", "merchant_id"}:
        encode_id(event[name], name)
    for name in event.keys() & {"listed", "images", *LIST_FIELDS}:
        expected_type = bool if name == "listed" else list
        if not isinstance(event[name], expected_type):
            raise ValueError(f"{name} must be a {expected_type.__name__}, got {event[name]!r:.80}")
    if event["type"] == "rules":
        parse_rules(event)
    parse_attributes(event)
    for image in event.get("images", ()):
        check_fields(image, ("image_id", "vector"), ("category_id",))
        encode_id(image["image_id"], "image_id")
        encode_uint64(image.get("category_id", 0), "category_id")
        validate_vectors(image["vector"], "vector", (DIMENSION,))


def describe_value(value: object) -> str:
    """Return a short text without control characters, at any depth of nesting."""
    text = reprlib.repr(value) if isinstance(value, list | dict) else str(value)
    return json.dumps(text[:80])[1:-1]  # The slice removes the quotes, and keeps the escapes.


def describe_event(event: Event) -> str:
    if not isinstance(event, dict):
        return describe_value(event)
    return " ".join(f"{key}={describe_value(event.get(key))}" for key in ("type", "id", "sequence"))


def make_object(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """A duplicate field is an error, because the value that is dropped may hide a product."""
    values = dict(fields)
    if len(values) != len(fields):
        raise ValueError("duplicate field")
    return values


def read_events(lines: Iterable[bytes]) -> Iterator[Any]:
    """Yield a line that cannot be parsed unchanged, so that it is reported as an invalid event."""
    for line in lines:
        try:
            yield json.loads(line, object_pairs_hook=make_object)
        except (RecursionError, ValueError):
            if line.strip():
                yield line


def parse_rules(event: Event) -> Rules:
    lists = encode_fields(**{name: event.get(name, ()) for name in LIST_FIELDS})
    return Rules(
        event["mode"],
        frozenset(map(int, lists["approved_buyers"])),
        frozenset(map(int, lists["blocked_buyers"])),
        frozenset(map(str.upper, lists["excluded_regions"])),
    )


def parse_attributes(event: Event) -> dict[str, Any]:
    """Return the values that are set, as a hit shows them."""
    values = event.get("attributes", {})
    if not isinstance(values, dict):
        raise ValueError(f"attributes must be a JSON object, got {values!r:.80}")
    set_values = {name: value for name, value in values.items() if value not in (None, [])}
    return encode_values(set_values, "attributes")


def apply_event(client: Client, event: Event) -> WriteResult:
    """Each event holds the whole new state, and its sequence number is the version."""
    check_event(event)
    item_id, version = event["id"], event["sequence"]
    match event["type"]:
        case "images":
            images = event["images"]
            return client.replace_product_images(
                item_id,
                event["merchant_id"],
                [image["image_id"] for image in images],
                [image["vector"] for image in images],
                category_ids=[image.get("category_id", 0) for image in images],
                attributes=parse_attributes(event) or None,
                keep_unchanged=True,
                version=version,
            )
        case "attributes":
            values = parse_attributes(event)
            change = AttributeChange(item_id, values, event["attributes"].keys() - values, version)
            return client.change_product_attributes([change])
        case "deletion":
            return client.delete_products([item_id], versions=version)
        case "listing":
            write = client.relist_products if event["listed"] else client.delist_products
            return write([item_id], versions=version)
    return client.replace_rules(item_id, parse_rules(event), version=version)


def is_deferred(error: BaseException | None) -> bool:
    """Whether other events can apply until the cause has ended."""
    return isinstance(error, ApiError) and (
        error.status in (409, 429, 507) or error.code == "incomplete_coverage"
    )


def apply_during_outage(client: Client, event: Event) -> WriteResult:
    """Retry while the cluster is unavailable, but raise a refusal at once, as ApiError.

    The version makes an attempt harmless if it is saved later.
    """
    deadline = time.monotonic() + OUTAGE_TIMEOUT_S
    while True:
        try:
            return apply_event(client, event)
        except UnavailableError as error:
            cause = error.__cause__
            if isinstance(cause, ApiError) and (cause.status in (400, 413) or is_deferred(cause)):
                raise cause from None
            if time.monotonic() > deadline:
                raise
            time.sleep(RETRY_INTERVAL_S / 10)


class DeferredEvents:
    """Refused events, grouped by cause. One event of a group finds out if the cause has ended."""

    def __init__(self) -> None:
        self._groups: dict[str, deque[Event]] = {}
        self._retry_times: OrderedDict[str, float] = OrderedDict()  # Ascending.

    def __len__(self) -> int:
        return sum(map(len, self._groups.values()))

    def add_event(self, cause: str, event: Event) -> None:
        self._groups.setdefault(cause, deque()).append(event)
        self._retry_times.setdefault(cause, time.monotonic() + RETRY_INTERVAL_S)

    def get_delay_s(self) -> float | None:
        """Return the time until the next retry, or None without events."""
        retry_time = next(iter(self._retry_times.values()), None)
        return None if retry_time is None else max(retry_time - time.monotonic(), 0)

    def retry_event(self, try_event: Callable[[Event], bool]) -> None:
        """`try_event` adds the event again, and returns False, if it is still refused."""
        cause = next(iter(self._retry_times))
        is_finished = try_event(self._groups[cause].popleft())
        if not self._groups[cause]:
            del self._groups[cause], self._retry_times[cause]
        elif not is_finished:
            self._retry_times[cause] = time.monotonic() + RETRY_INTERVAL_S
            self._retry_times.move_to_end(cause)


def enqueue_events(events: Iterable[Event], output: queue.Queue[Event | Exception]) -> None:
    """End with StopIteration, or with the error of `events`."""
    try:
        for event in events:
            output.put(event)
        output.put(StopIteration())
    except Exception as error:
        output.put(error)


def apply_events(client: Client, events: Iterable[Event]) -> Counter[str]:
    """Return the number of applied, stale and invalid events, once all valid ones are saved.

    An event gets 409 until its merchant has a mode, 429 or 507 while the cluster is full, and 503
    while its stored images are unreachable. It is retried later, so it does not hold up removals.
    With a queue, have it redelivered instead.
    `client` should have retry_timeout_s=0, or it waits after 429.
    """
    counts: Counter[str] = Counter()
    deferred = DeferredEvents()
    report_time = 0.0

    def try_event(event: Event) -> bool:
        nonlocal report_time
        try:
            counts["stale" if apply_during_outage(client, event).stale_ids else "applied"] += 1
        except (ApiError, RecursionError, TypeError, ValueError) as error:
            status = error.status if isinstance(error, ApiError) else 400
            if is_deferred(error):
                merchant_id = event.get("merchant_id") if status == 409 else None
                deferred.add_event(f"{status} {event['type']} {merchant_id}", event)
                if time.monotonic() >= report_time:
                    print(f"{len(deferred)} events wait; the last got {error}", file=sys.stderr)
                    report_time = time.monotonic() + RETRY_INTERVAL_S
                return False
            if status not in (400, 413):
                raise
            print(f"invalid: {describe_event(event)}: {error}", file=sys.stderr)
            counts["invalid"] += 1
        return True

    # A thread reads the input, so that retries continue while the feed is idle.
    new_events: queue.Queue[Event | Exception] = queue.Queue(maxsize=1)
    threading.Thread(target=enqueue_events, args=(events, new_events), daemon=True).start()
    has_input = True
    while (delay_s := deferred.get_delay_s()) is not None or has_input:
        if delay_s == 0:
            deferred.retry_event(try_event)
        try:
            item = new_events.get(timeout=delay_s)
        except queue.Empty:
            continue
        if isinstance(item, StopIteration):
            has_input = False
        elif isinstance(item, Exception):
            raise item
        else:
            try_event(item)
    return counts


def has_image(client: Client, event: Event, expected: Event, attributes: dict[str, Any]) -> bool:
    image = client.get_image(expected["image_id"])
    if image is None or image.vector is None:
        return False
    vector = np.asarray(expected["vector"], dtype=float)
    cosine = vector @ image.vector / np.linalg.norm(vector) / np.linalg.norm(image.vector)
    return (
        image.merchant_id == int(event["merchant_id"])
        and image.category_id == int(expected.get("category_id", 0))
        and image.attributes == attributes
        and bool(cosine >= MIN_COSINE)
    )


def find_differences(client: Client, events: Iterable[Event]) -> Iterator[Event]:
    """Yield the invalid events, and each item's newest one if the catalog does not reflect it."""
    valid_events = []
    for event in events:
        try:
            check_event(event)
            valid_events.append(event)
        except (TypeError, ValueError):
            yield event
    newest_events = {
        ("images" if event["type"] == "deletion" else event["type"], int(event["id"])): event
        for event in sorted(valid_events, key=lambda event: int(event["sequence"]))
    }
    for (kind, item_id), event in newest_events.items():
        if kind == "rules":
            is_equal = client.get_rules(item_id) == parse_rules(event)
        elif kind == "listing":
            images = client.list_product_images(item_id)
            is_equal = all(image.listed == event["listed"] for image in images)
        elif kind == "attributes":
            continue  # The product's images are compared with it.
        else:
            expected = event.get("images", ())
            change = newest_events.get(("attributes", item_id), event)
            values = parse_attributes(max(event, change, key=lambda each: int(each["sequence"])))
            actual_ids = {image.image_id for image in client.list_product_images(item_id)}
            is_equal = actual_ids == {int(image["image_id"]) for image in expected} and all(
                has_image(client, event, image, values) for image in expected
            )
        if not is_equal:
            yield event


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["apply", "verify"])
    command = parser.parse_args().command
    # Python aborts at its exit if a thread is still reading from sys.stdin.
    events = read_events(os.fdopen(os.dup(sys.stdin.fileno()), "rb"))
    urls = os.environ["KESTREL_URL"].split(",")
    with Client(urls, os.environ["KESTREL_KEY"], retry_timeout_s=0) as client:
        if command == "apply":
            counts = apply_events(client, events)
            print(f"applied={counts['applied']} stale={counts['stale']}")
            if counts["invalid"]:
                print(f"invalid={counts['invalid']}")
            return 1 if counts["invalid"] else 0
        differences = list(find_differences(client, events))
    for event in differences:
        print(f"differs: {describe_event(event)}")
    print(f"differences={len(differences)}")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
