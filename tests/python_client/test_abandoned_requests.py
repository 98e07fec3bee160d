"""The client's kernel stops sending a request once its call has failed."""

import multiprocessing
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from kestrel_search import Client, UnavailableError

ATTEMPT_TIMEOUT_S = 1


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
            child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
            child.start()
            stack.callback(child.join)
            stack.callback(child.kill)
        with pytest.raises(UnavailableError):
            write.result()
        if has_forked:
            time.sleep(2 * ATTEMPT_TIMEOUT_S)
        request = b""
        with suppress(ConnectionResetError):
            while not request.endswith(b"}") and (part := connection.recv(1 << 16)):
                request += part
        assert not request.endswith(b"}"), "the whole request has arrived"
