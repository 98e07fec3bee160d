"""A layer-4 load balancer forgets idle connections, and resets them at their next request."""

import os
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from kestrel_search import Client, UnavailableError
from tests.harness.polling import wait_until

IDLE_CONNECTION_COUNT = 3
REPLY = b'{"images": [], "log_position": "9"}'


class ForgetfulHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def setup(self):
        super().setup()
        self.server.known_handlers.add(self)

    def do_GET(self):
        self.server.request_count += 1
        if self not in self.server.known_handlers or self.server.is_down:
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())
            self.close_connection = True
            return
        if self.server.request_count <= IDLE_CONNECTION_COUNT:
            self.server.barrier.wait(60)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(REPLY), REPLY))

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), ForgetfulHandler) as server:
        server.known_handlers, server.request_count, server.is_down = set(), 0, False
        server.barrier = threading.Barrier(IDLE_CONNECTION_COUNT)
        server.handle_error = lambda *_: None  # The client closes with a reset.
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def client(server):
    """Has several idle connections that the server has forgotten."""
    with Client(f"http://127.0.0.1:{server.server_port}", "key", retry_timeout_s=0) as client:
        with ThreadPoolExecutor(IDLE_CONNECTION_COUNT) as pool:
            list(pool.map(list, map(client.list_images, range(IDLE_CONNECTION_COUNT))))
        server.known_handlers.clear()
        yield client


def test_read_is_repeated_on_a_new_connection(server, client):
    assert list(client.list_images(1)) == []
    assert server.request_count == IDLE_CONNECTION_COUNT + 2


def test_read_is_repeated_only_once_and_only_after_a_reused_connection(server, client):
    server.is_down = True
    for expected_count in (2, 3):
        with pytest.raises(UnavailableError):
            list(client.list_images(1))
        assert server.request_count == IDLE_CONNECTION_COUNT + expected_count


def test_write_is_left_to_its_own_retries(server, client):
    with pytest.raises(UnavailableError):
        client.delete_images([1])
    assert server.request_count == IDLE_CONNECTION_COUNT + 1


def test_both_ends_of_an_idle_connection_send_keepalives_within_a_minute(module_cluster):
    port = int(module_cluster.gateway.url.rpartition(":")[2])
    with Client(module_cluster.gateway.url, module_cluster.admin_key) as client:
        client.count_images()
        inodes = set()
        for path in Path("/proc/self/fd").iterdir():
            with suppress(OSError):
                inodes.add(str(path.stat().st_ino))

        def has_keepalive_timers():
            rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
            pairs = [
                row[1:3] for row in rows if row[9] in inodes and row[2].endswith(f":{port:04X}")
            ]
            return any(
                [is_keepalive_due(row[5]) for row in rows if set(row[1:3]) == set(pair)]
                == [True] * 2
                for pair in pairs
            )

        wait_until(has_keepalive_timers, "a keepalive timer at each end", 5)


def is_keepalive_due(timer):
    kind, remaining_ticks = timer.split(":")
    return kind == "02" and int(remaining_ticks, 16) <= 60 * os.sysconf("SC_CLK_TCK")
