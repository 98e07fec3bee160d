"""Batching, validation, failover and retries, against scripted loopback servers."""

import json
import multiprocessing
import random
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest

from kestrel_search import ApiError, Buyer, Client, UnavailableError, VisibilityChange

DISCONNECT, STALL, TRUNCATE = "disconnect", "stall", "truncate"
IN_PROGRESS = "deletion_in_progress"


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.requests.append((self.headers["Idempotency-Key"], body))
        action = self.server.script.pop(0) if self.server.script else 200
        if action == STALL:
            self.rfile.read()
        if action == TRUNCATE:
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Ty")
        if action in (DISCONNECT, STALL, TRUNCATE):
            return
        self.send_response(503 if action == IN_PROGRESS else action)
        if action == 429:
            self.send_header("Retry-After", "1")
        self.end_headers()
        error = {"code": action if action == IN_PROGRESS else "c", "message": "m"}
        reply = {"log_position": "9"} if action == 200 else {"error": error}
        self.wfile.write(b"<html>" if action == 502 else json.dumps(reply).encode())


@pytest.fixture
def start_server(request, monkeypatch):
    monkeypatch.setattr(random, "randrange", lambda count: 0)

    def start_scripted_server(*script):
        server = ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler)
        server.script, server.requests = list(script), []
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        request.addfinalizer(server.server_close)
        request.addfinalizer(server.shutdown)
        return server

    return start_scripted_server


def test_large_write_is_split_into_batches_with_distinct_keys(start_server):
    server = start_server()
    ids = np.arange(2**64 - 2501, 2**64 - 1, dtype=np.uint64)
    assert Client(server.url, "key").delete_images(ids) == 9
    batches = [body["image_ids"] for _, body in server.requests]
    assert [len(batch) for batch in batches] == [1000, 1000, 500]
    assert [int(value) for batch in batches for value in batch] == ids.tolist()
    assert len({key for key, _ in server.requests}) == 3


@pytest.mark.parametrize("failure", [DISCONNECT, STALL, TRUNCATE, 429, 502, 503])
def test_write_fails_over_with_the_same_key_and_keeps_the_new_gateway(start_server, failure):
    first, second = start_server(failure), start_server()
    client = Client([first.url, second.url], "key", attempt_timeout_s=1)
    client.delist_products([1])
    assert first.requests == second.requests
    client.delist_products([2])
    assert (len(first.requests), len(second.requests)) == (1, 2)


def test_deletion_that_makes_progress_outlasts_the_retry_timeout(start_server):
    server = start_server(*[IN_PROGRESS] * 20)
    client = Client(server.url, "key", retry_timeout_s=0.5)
    assert client.delete_merchant_images([1], versions=[2]) == 9
    assert server.requests == [server.requests[0]] * 21


def test_write_waits_for_retry_after(start_server):
    started_at = time.monotonic()
    assert Client(start_server(429).url, "key").delete_images([1]) == 9
    assert time.monotonic() - started_at >= 1


@pytest.mark.parametrize(("statuses", "expected_s"), [((429, 503), 1), ((503, 503), None)])
def test_error_exposes_retry_after(start_server, statuses, expected_s):
    client = Client([start_server(status).url for status in statuses], "key")
    with pytest.raises(UnavailableError) as raised:
        client.search(np.ones(64), buyer=Buyer(1))
    assert raised.value.retry_after_s == expected_s


@pytest.mark.parametrize("failure", [STALL, 503])
def test_throttled_writes_wait_only_once_for_a_stalled_gateway(start_server, failure):
    stalled, throttling = start_server(*[failure] * 3), start_server(*[429] * 3)
    client = Client([stalled.url, throttling.url], "key", attempt_timeout_s=1, retry_timeout_s=0)
    for _ in range(3):
        with pytest.raises(UnavailableError):
            client.delete_images([1])
    assert (len(stalled.requests), len(throttling.requests)) == (1, 3)


def test_change_beyond_the_body_limit_is_refused_before_any_request(start_server):
    server = start_server()
    changes = [
        VisibilityChange(1, mode="public"),
        VisibilityChange(1, block_buyers=range(2**63, 2**63 + 400_000)),
    ]
    with pytest.raises(ValueError, match="divide its lists"):
        Client(server.url, "key").change_visibility(changes)
    assert server.requests == []


@pytest.mark.parametrize("failure", [DISCONNECT, 503])
def test_cause_is_a_reply_if_any_gateway_sent_one(start_server, failure):
    urls = [start_server(429).url, start_server(failure).url]
    with pytest.raises(UnavailableError) as raised:
        Client(urls, "key", retry_timeout_s=0).delete_images([1])
    assert raised.value.__cause__.status == 429


def test_search_tries_each_gateway_once(start_server):
    servers = [start_server(503), start_server(503)]
    with pytest.raises(UnavailableError):
        Client([server.url for server in servers], "key").search(np.ones(64), buyer=Buyer(1))
    assert [len(server.requests) for server in servers] == [1, 1]


def test_rejection_is_not_retried(start_server):
    server = start_server(409)
    with pytest.raises(ApiError) as raised:
        Client(server.url, "key").delete_images([1])
    assert (raised.value.status, raised.value.code, len(server.requests)) == (409, "c", 1)


@pytest.mark.parametrize(
    ("first_reply", "error_type"),
    [
        (DISCONNECT, UnavailableError),
        (500, UnavailableError),
        (503, UnavailableError),
        (408, ApiError),
    ],
)
def test_write_is_rejected_only_if_no_attempt_can_apply(start_server, first_reply, error_type):
    with pytest.raises(error_type):
        Client(start_server(first_reply, 409).url, "key").delete_images([1])


class IteratorWrapper:
    """Like a progress bar, it is no Iterator, but yields its items only once."""

    def __init__(self, items):
        self.iterator = iter(items)

    def __iter__(self):
        return self.iterator


@pytest.mark.parametrize("wrap_items", [iter, IteratorWrapper])
def test_repetition_with_an_exhausted_iterator_is_refused(start_server, wrap_items):
    client = Client(start_server(503).url, "key", retry_timeout_s=0)
    product_ids = wrap_items([1, 2])
    with pytest.raises(UnavailableError) as raised:
        client.delist_products(product_ids)
    with pytest.raises(ValueError, match="exhausted"):
        client.delist_products(product_ids, idempotency_key=raised.value.idempotency_key)


@pytest.mark.parametrize("wrap_items", [iter, IteratorWrapper])
def test_repeated_change_sends_the_items_of_its_iterator_again(start_server, wrap_items):
    server = start_server()
    change = VisibilityChange(1, block_buyers=wrap_items([7]))
    for _ in range(2):
        Client(server.url, "key").change_visibility([change])
    assert [body["changes"][0]["block_buyers"] for _, body in server.requests] == [["7"], ["7"]]


def test_sets_are_sent_in_the_same_order_by_every_process(start_server):
    server = start_server()
    client, ids = Client(server.url, "key"), {str(value) for value in range(100, 200)}
    client.delist_products(ids, versions=list(ids))
    client.change_visibility([VisibilityChange(1, block_buyers=ids, exclude_regions=ids)])
    assert server.requests[0][1] == {"product_ids": sorted(ids), "versions": sorted(ids)}
    change = server.requests[1][1]["changes"][0]
    assert change["block_buyers"] == change["exclude_regions"] == sorted(ids)
    client.change_visibility({VisibilityChange(value, "suspended") for value in ids})
    assert [change["merchant_id"] for change in server.requests[2][1]["changes"]] == sorted(ids)


@pytest.mark.parametrize(
    ("lists", "expected_sizes"),
    [
        ({"approve_buyers": range(4000)}, [37, 3]),
        ({"exclude_regions": list(map(str, range(1000)))}, [30, 10]),
    ],
)
def test_long_rule_lists_end_a_batch(start_server, lists, expected_sizes):
    server = start_server()
    Client(server.url, "key").change_visibility([VisibilityChange(1, **lists)] * 40)
    assert [len(body["changes"]) for _, body in server.requests] == expected_sizes


def test_forked_process_opens_its_own_connection(start_server):
    class PortHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps({"log_position": self.client_address[1]}).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    server = start_server()
    server.RequestHandlerClass = PortHandler
    with Client(server.url, "key") as client:
        parent_port = client.delete_images([1])
        context = multiprocessing.get_context("fork")
        ports = context.Queue()
        child = context.Process(target=lambda: ports.put(int(client.delete_images([1]))))
        child.start()
        assert ports.get(timeout=60) != parent_port
        child.join()
        # The parent has left the shared connection too, and keeps its next one.
        assert len({int(client.delete_images([1])) for _ in range(3)}) == 1


@pytest.mark.parametrize("id_type", [int, str])
def test_saved_item_count_follows_the_order_of_a_set(start_server, id_type):
    server, ids = start_server(200, 503), set(map(id_type, range(3000)))
    with pytest.raises(UnavailableError) as raised:
        Client(server.url, "key", retry_timeout_s=0).delete_images(ids)
    is_saved = [str(value) in server.requests[0][1]["image_ids"] for value in ids]
    assert raised.value.saved_item_count == is_saved.index(False)


def test_failed_write_resumes_with_the_same_keys(start_server):
    server = start_server(200, 503)
    client = Client(server.url, "key", retry_timeout_s=0)
    with pytest.raises(UnavailableError) as raised:
        client.delete_images(range(1500))
    assert raised.value.saved_item_count == 1000
    client.delete_images(range(1500), idempotency_key=raised.value.idempotency_key)
    assert server.requests[:2] == server.requests[2:]


def make_vectors(last_value):
    return np.vstack([np.ones((1499, 64)), np.full(64, last_value)])


@pytest.mark.parametrize(
    ("method", "arguments", "message"),
    [
        ("upload_images", (range(1500), 1, 1, make_vectors(np.nan)), r"vectors\[1499\]"),
        ("upload_images", (range(1500), 1, 1, make_vectors(1e39)), r"vectors\[1499\]"),
        ("upload_images", (range(1500), 1, 1, make_vectors(0)), r"vectors\[1499\]"),
        ("upload_images", (range(1500), [1], 1, make_vectors(1)), "product_ids has 1 values"),
        ("upload_images", ([1], 1, 1, np.ones((1, 63))), r"shape \(1, 63\)"),
        ("delete_images", (np.array([2.0**53]),), r"image_ids\[0\]"),
        ("delete_images", ([*range(1200), -1],), r"image_ids\[1200\]"),
        ("delete_images", ([2**64],), r"image_ids\[0\]"),
        ("delete_images", ([True, False],), r"image_ids\[0\]"),
        *(("delete_images", ([text],), "image_ids") for text in ("1_2", "+1", " 1", "\u0661")),
        ("upload_images", ([1], {1: 2}, 1, np.ones((1, 64))), "product_ids"),
        ("change_visibility", ([VisibilityChange(1, mode="hidden")],), "mode"),
        ("change_visibility", ([VisibilityChange(1, exclude_regions=[b"DE"])],), "exclude_regions"),
        ("change_visibility", ([VisibilityChange(1, None, [7], [7])],), "both contain"),
        ("delete_images", ("42",), "must be a collection"),
        ("change_visibility", ([VisibilityChange(1, exclude_regions="DE")],), "exclude_regions"),
    ],
)
def test_invalid_argument_sends_nothing(start_server, method, arguments, message):
    server = start_server()
    with pytest.raises((TypeError, ValueError), match=message):
        getattr(Client(server.url, "key"), method)(*arguments)
    assert server.requests == []


def test_time_without_zone_is_rejected(start_server):
    client = Client(start_server().url, "key")
    with pytest.raises(ValueError, match="uploaded_after"):
        client.search(np.ones(64), buyer=Buyer(1), uploaded_after=datetime(2027, 1, 1))


def test_batch_of_unit_vectors_fits_the_default_limit_of_nginx(start_server):
    server = start_server()
    vectors = np.random.default_rng(0).normal(scale=1 / 8, size=(1000, 64)).astype(np.float32)
    ids = [2**64 - 1] * len(vectors)
    Client(server.url, "key").upload_images(ids, ids, ids, vectors, category_ids=65_535)
    [(_, body)] = server.requests
    assert len(json.dumps(body, separators=(",", ":"))) < 1 << 20
    assert np.array_equal(np.float32([image["vector"] for image in body["images"]]), vectors)
