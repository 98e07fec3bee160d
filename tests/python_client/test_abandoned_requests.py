"""The client's kernel stops sending a request once its call has failed."""

import http.client
import multiprocessing
import select
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from kestrel_search import Client, UnavailableError
from tests.harness.processes import run_command

ATTEMPT_TIMEOUT_S = 1


def fork_idle_child(stack):
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
    child.start()
    stack.callback(child.join)
    stack.callback(child.kill)


def assert_request_incomplete(connection):
    request = b""
    with suppress(ConnectionResetError):
        while not request.endswith(b"}") and (part := connection.recv(1 << 16)):
            request += part
    assert not request.endswith(b"}"), "the whole request has arrived"


@pytest.mark.parametrize("has_forked", [False, True])
def test_failed_write_does_not_arrive_later(has_forked):
    """The server's full receive window holds the request in the client's socket, as loss would."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        listener.settimeout(60)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        client = Client(url, "key", attempt_timeout_s=ATTEMPT_TIMEOUT_S, retry_timeout_s=0)
        pool = stack.enter_context(ThreadPoolExecutor(1))
        write = pool.submit(client.relist_products, range(10**9, 10**9 + 1000))
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(60)
        if has_forked:
            # The child's copy of the descriptor keeps the socket open.
            fork_idle_child(stack)
        with pytest.raises(UnavailableError):
            write.result()
        if has_forked:
            time.sleep(2 * ATTEMPT_TIMEOUT_S)
        assert_request_incomplete(connection)


@pytest.mark.parametrize("has_forked", [False, True])
@pytest.mark.parametrize("ending", ["fin", "close", "keep-alive", "truncated"])
def test_write_does_not_arrive_after_an_early_reply(ending, has_forked):
    """A proxy with a full receive window ends the attempt before it has read the body."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        listener.settimeout(60)
        client = Client(f"http://127.0.0.1:{listener.getsockname()[1]}", "key", retry_timeout_s=0)
        pool = stack.enter_context(ThreadPoolExecutor(1))
        write = pool.submit(client.relist_products, range(10**9, 10**9 + 1000))
        connection = stack.enter_context(listener.accept()[0])
        connection.settimeout(60)
        connection.recv(1, socket.MSG_PEEK)
        if has_forked:
            fork_idle_child(stack)
        if ending != "fin":
            size, option = (9, "close") if ending == "truncated" else (4, ending)
            headers = f"Content-Length: {size}\r\nConnection: {option}"
            connection.sendall(f"HTTP/1.1 504 Timeout\r\n{headers}\r\n\r\nlate".encode())
        if ending in ("fin", "truncated"):
            connection.shutdown(socket.SHUT_WR)
        with pytest.raises(UnavailableError) as failure:
            write.result()
        assert ending in ("fin", "truncated") or "late" in str(failure.value)
        assert_request_incomplete(connection)


def accept_tls_connection(listener, directory):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "server.crt", directory / "server.key")
    return context.wrap_socket(listener.accept()[0], server_side=True)


@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("step", ["connect", "getresponse"])
def test_fork_during_a_failed_write_leaves_no_connection(monkeypatch, tmp_path, scheme, step):
    """On a slow link, a connection that stays open delivers its write after the error."""
    options = "-x509 -nodes -newkey ed25519 -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    paths = ["-out", tmp_path / "server.crt", "-keyout", tmp_path / "server.key"]
    run_command("openssl", "req", *options.split(), *paths)
    with ExitStack() as stack:
        owner = socket.socket if step == "connect" else http.client.HTTPConnection
        run_step = getattr(owner, step)

        def fork_and_run_step(*arguments):
            fork_idle_child(stack)
            return run_step(*arguments)

        monkeypatch.setattr(owner, step, fork_and_run_step)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(60)
        pool = stack.enter_context(ThreadPoolExecutor(1))
        url = f"{scheme}://127.0.0.1:{listener.getsockname()[1]}"
        timeouts_s = {"attempt_timeout_s": ATTEMPT_TIMEOUT_S, "retry_timeout_s": 0}
        client = Client(url, "key", ca_file=tmp_path / "server.crt", **timeouts_s)
        write = pool.submit(client.relist_products, [1])
        is_tls = scheme == "https"
        connection = accept_tls_connection(listener, tmp_path) if is_tls else listener.accept()[0]
        poller = select.poll()
        poller.register(stack.enter_context(connection), select.POLLHUP)
        with pytest.raises(UnavailableError):
            write.result()
        assert poller.poll(500), "the failed write's connection was not reset"


class KeepAliveHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    request_count = 0  # On this connection.

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.request_counts.append(self.request_count)
        self.request_count += 1
        self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 20\r\n\r\n{"log_position":"9"}')


def test_write_uses_no_connection_that_a_forked_child_holds():
    """The parent could not abort that connection, so a slow link would deliver a failed write."""
    with ExitStack() as stack:
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), KeepAliveHandler))
        server.request_counts = []
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        client = Client(f"http://127.0.0.1:{server.server_port}", "key", attempt_timeout_s=60)
        stack.callback(client.close)
        for index in range(4):
            if index == 2:
                fork_idle_child(stack)
            client.relist_products([1])
        assert server.request_counts == [0, 1, 0, 1]
