"""X-Request-Id, the search field `profile`, and the log of slow searches."""

import json
import time

import pytest

from kestrel_search import Buyer, Client
from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_images, make_vector
from tests.integration.scenarios import fill_tiers

SEARCH = {"vector": make_vector(1), "buyer": DEFAULT_BUYER}


def read_slow_searches(cluster):
    lines = cluster.get_log_path("gateway-0").read_text().splitlines()
    return [
        json.loads(line.partition("slow search: ")[2]) for line in lines if "slow search" in line
    ]


def test_every_reply_has_a_request_id(cluster):
    def get_reply_id(request, request_id=None, **headers):
        headers |= {} if request_id is None else {"X-Request-Id": request_id}
        return cluster.gateway.send_request(*request, headers=headers).headers["X-Request-Id"]

    requests = [
        ("POST", "/v1/search", SEARCH),
        ("POST", "/v1/search", "{"),
        ("GET", "/absent"),
        ("HEAD", "/livez"),
        ("GET", "/metrics"),
    ]
    for request_id in ("a", 'order 7/"x"{}%s', "z" * 128):
        assert {get_reply_id(request, request_id) for request in requests} == {request_id}
        assert get_reply_id(requests[0], request_id, Authorization="Bearer wrong") == request_id
    invalid_ids = [None, None, "", "z" * 129, "é", "a\tb"]
    generated_ids = {get_reply_id(requests[0], request_id) for request_id in invalid_ids}
    assert [len(request_id) for request_id in generated_ids] == [16] * len(invalid_ids)

    replies = [
        cluster.gateway.send_request(
            "POST",
            "/v1/images/delete",
            {"image_ids": [1]},
            {"Idempotency-Key": "key", "X-Request-Id": request_id},
        )
        for request_id in ("first", "second")
    ]
    assert replies[0].body == replies[1].body
    assert [reply.headers["X-Request-Id"] for reply in replies] == ["first", "second"]


def test_profile_and_log_name_the_node_that_delayed_a_search(start_cluster):
    cluster = start_cluster({"partition.replicas": 1, "gateway.slow_search_ms": 1000}, cold=1)
    fill_tiers(cluster, make_images(range(100)), make_images(range(100, 200)))
    gateway = cluster.gateway
    answer = gateway.search_until_complete(SEARCH["vector"], profile=True, timeout_ms=5000)
    assert len(answer["profile"]) == answer["stats"]["attempts"]
    outcomes = {(entry["tier"], entry["outcome"]) for entry in answer["profile"]}
    assert outcomes >= {("hot", "ok"), ("cold", "ok")}
    assert "profile" not in gateway.search_vector(SEARCH["vector"], profile=False)

    reply = gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "shop", "scopes": ["search"]})
    response = Gateway(gateway.url, reply["key"]).send_request(
        "POST", "/v1/search", SEARCH | {"profile": True}
    )
    assert response.error == (403, "permission_denied")

    cluster.pause_nodes("cold-0")
    result = Client(gateway.url, gateway.key).search(
        SEARCH["vector"], buyer=Buyer(7), timeout_ms=2000, profile=True, request_id='a "b"'
    )
    slowest = max(result.profile, key=lambda attempt: attempt.took_ms)
    assert (slowest.node, slowest.tier, slowest.partitions) == ("cold-0", "cold", 1)
    assert slowest.outcome == "timeout" and result.partial
    (line,) = (line for line in read_slow_searches(cluster) if line["request_id"] == 'a "b"')
    assert line["profile"] == [vars(attempt) for attempt in result.profile]


@pytest.mark.timed
def test_log_has_at_most_10_lines_a_second_and_counts_the_others(start_cluster):
    cluster = start_cluster({"gateway.slow_search_ms": 0})
    started_at = time.monotonic()
    for _ in range(100):
        cluster.gateway.search_vector(SEARCH["vector"])
    assert 10 <= len(read_slow_searches(cluster)) <= 10 * (1 + int(time.monotonic() - started_at))
    time.sleep(1)
    response = cluster.gateway.send_request("POST", "/v1/search", SEARCH)
    lines = read_slow_searches(cluster)
    assert lines[-1]["request_id"] == response.headers["X-Request-Id"]
    assert len(lines) + sum(line["omitted_searches"] for line in lines) == 101
