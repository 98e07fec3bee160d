"""Drives a catalog from a change feed that may repeat and reorder events.

Reads events as JSON Lines from standard input. See docs/change-feed.md.
"""

import argparse
import json
import os
import sys
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from kestrel_search import ApiError, Client, Rules, WriteResult

Event = dict[str, Any]
RETRY_INTERVAL_S = 1


def parse_rules(event: Event) -> Rules:
    return Rules(
        event["mode"],
        frozenset(map(int, event.get("approved_buyers", ()))),
        frozenset(map(int, event.get("blocked_buyers", ()))),
        frozenset(map(str.upper, event.get("excluded_regions", ()))),
    )


def apply_event(client: Client, event: Event) -> WriteResult:
    """Each event holds the whole new state, and its sequence number is the version."""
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
                version=version,
            )
        case "deletion":
            return client.delete_products([item_id], versions=version)
        case "listing":
            write = client.relist_products if event["listed"] else client.delist_products
            return write([item_id], versions=version)
        case "rules":
            return client.replace_rules(item_id, parse_rules(event), version=version)
    raise ValueError(f"event with sequence={version} has the unknown type {event['type']!r}")


def apply_events(client: Client, events: Iterable[Event]) -> Counter[str]:
    """Return the number of applied and of stale events, once all are saved.

    Images get 409 until an event or the import gives their merchant a mode. They are retried
    later, so they do not hold up removals. With a queue, have such an event redelivered instead.
    """
    counts: Counter[str] = Counter()

    def try_event(event: Event) -> bool:
        try:
            counts["stale" if apply_event(client, event).stale_ids else "applied"] += 1
        except ApiError as error:
            if error.status != 409:
                raise
            return False
        return True

    deferred_events: list[Event] = []
    retry_time = 0.0
    for event in events:
        if not try_event(event):
            deferred_events.append(event)
        if time.monotonic() >= retry_time:
            deferred_events = [event for event in deferred_events if not try_event(event)]
            retry_time = time.monotonic() + RETRY_INTERVAL_S
    while deferred_events := [event for event in deferred_events if not try_event(event)]:
        print(f"{len(deferred_events)} events wait for a merchant's mode", file=sys.stderr)
        time.sleep(RETRY_INTERVAL_S)
    return counts


def find_differences(client: Client, events: Iterable[Event]) -> Iterator[Event]:
    """Yield the newest event of each product or merchant that the catalog does not reflect."""
    newest_events = {
        ("images" if event["type"] == "deletion" else event["type"], int(event["id"])): event
        for event in sorted(events, key=lambda event: int(event["sequence"]))
    }
    for (kind, item_id), event in newest_events.items():
        if kind == "rules":
            is_equal = client.get_rules(item_id) == parse_rules(event)
        elif kind == "listing":
            images = client.list_product_images(item_id)
            is_equal = all(image.listed == event["listed"] for image in images)
        else:
            actual_ids = {image.image_id for image in client.list_product_images(item_id)}
            is_equal = actual_ids == {int(image["image_id"]) for image in event.get("images", ())}
        if not is_equal:
            yield event


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["apply", "verify"])
    command = parser.parse_args().command
    events = map(json.loads, sys.stdin)
    with Client(os.environ["KESTREL_URL"].split(","), os.environ["KESTREL_KEY"]) as client:
        if command == "apply":
            counts = apply_events(client, events)
            print(f"applied={counts['applied']} stale={counts['stale']}")
            return 0
        differences = list(find_differences(client, events))
    for event in differences:
        print(f"differs: type={event['type']} id={event['id']} sequence={event['sequence']}")
    print(f"differences={len(differences)}")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
