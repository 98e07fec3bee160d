"""Divides the items of a write into requests that a gateway accepts."""

from collections.abc import Iterable, Iterator
from typing import Any

BATCH_SIZE = 1000
# The log accepts this many list items in one write, however long the stored lists are.
MAX_BUYERS_PER_BATCH = 150_000
MAX_ITEMS_PER_BATCH_WITH_REGIONS = 30_000


def split_batches(items: Iterable[Any]) -> Iterator[list[Any]]:
    """A visibility change that exceeds the limits by itself gets its own batch."""
    batch: list[Any] = []
    buyer_count = region_count = 0
    for item in items:
        item_counts = _count_list_items(item, "_buyers"), _count_list_items(item, "_regions")
        buyer_count, region_count = buyer_count + item_counts[0], region_count + item_counts[1]
        limit = MAX_ITEMS_PER_BATCH_WITH_REGIONS if region_count else MAX_BUYERS_PER_BATCH
        if len(batch) == BATCH_SIZE or (batch and buyer_count + region_count > limit):
            yield batch
            batch = []
            buyer_count, region_count = item_counts
        batch.append(item)
    if batch:
        yield batch


def _count_list_items(item: Any, suffix: str) -> int:
    if not isinstance(item, dict):
        return 0
    return sum(len(values) for name, values in item.items() if name.endswith(suffix))
