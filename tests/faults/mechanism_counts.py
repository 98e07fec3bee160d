"""Counts how often a campaign has exercised the mechanisms that no answer reveals."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from tests.checker.history import Exchange
from tests.faults.operator_session import OperatorSession
from tests.harness.cluster import Cluster
from tests.harness.gateway import Gateway

# Name -> (role, pattern of one line in its log).
LOGGED_EVENTS = {
    "evictions": ("hot", r"evicted rows: segment_id="),
    "loads_from_deltas": ("hot", r"restored deltas: "),
    "builds_from_deltas": ("builder", r"merged deltas: "),
    "hot_splits": ("controller", r"hot partition_count=\d+ \(\+"),
    "hot_joins": ("controller", r"hot partition_count=\d+ \(-"),
    "cold_splits": ("controller", r"cold partition_count=\d+ \(\+"),
    "cold_joins": ("controller", r"cold partition_count=\d+ \(-"),
}
SAMPLES_PER_SECOND = 2
# (gateway URL, index of a sampling interval).
FilterTimes = set[tuple[str, int]]


def count_logged_events(cluster: Cluster) -> dict[str, int]:
    """Includes the logs of removed nodes. An import's commit counts as a split or join."""
    directory = cluster.get_log_path("any").parent
    return {
        name: sum(
            len(re.findall(pattern, path.read_text(errors="replace")))
            for path in directory.glob(f"{role}-*.log")
        )
        for name, (role, pattern) in LOGGED_EVENTS.items()
    }


def count_shared_hosts(session: OperatorSession) -> int:
    hot_hosts, cold_hosts = (
        {session.cluster.network.hosts[name] for name in session.cluster.get_node_names(role)}
        for role in ("hot", "cold")
    )
    return len(hot_hosts & cold_hosts)


@contextmanager
def sample_id_filters(gateways: Sequence[Gateway]) -> Iterator[FilterTimes]:
    """Collect the intervals in which a gateway has reported an ID filter for every segment."""
    filter_times: FilterTimes = set()
    stop_event = threading.Event()

    def sample_gateway(gateway: Gateway) -> None:
        while not stop_event.wait(1 / SAMPLES_PER_SECOND):
            with suppress(OSError):
                text = gateway.send_request("GET", "/metrics").text
                if "\nkestrel_gateway_missing_id_filters 0\n" in text:
                    filter_times.add((gateway.url, int(time.monotonic() * SAMPLES_PER_SECOND)))

    with ThreadPoolExecutor() as executor:
        results = executor.map(sample_gateway, gateways)
        try:
            yield filter_times
        finally:
            stop_event.set()
        list(results)


def count_filtered_reads(history: list[Exchange], filter_times: FilterTimes) -> Counter[str]:
    """Count the successful reads by ID that were sent in `filter_times`."""
    names = {"images": "filtered_lookups", "products": "filtered_product_lists"}
    return Counter(
        name
        for row in history
        if (row.method, row.status) == ("GET", 200)
        and (row.gateway_url, int(row.sent_at * SAMPLES_PER_SECOND)) in filter_times
        and (name := names.get(row.path.split("/")[2]))
    )
