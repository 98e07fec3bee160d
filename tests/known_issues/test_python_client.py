"""Open bugs of the Python client."""

import http.client
import select
import socket
from contextlib import ExitStack

import pytest

from kestrel_search import Client, UnavailableError
from tests.known_issues.expectation import check_promise, known_issue
from tests.python_client.test_abandoned_requests import fork_idle_child


@known_issue(reason="close() resets no connection whose descriptor a forked child holds")
def test_fork_during_a_failed_write_leaves_no_connection(monkeypatch):
    """On a slow link, a connection that stays open delivers its write after the error."""
    with ExitStack() as stack:
        get_response = http.client.HTTPConnection.getresponse

        def fork_and_get_response(connection):
            fork_idle_child(stack)
            return get_response(connection)

        monkeypatch.setattr(http.client.HTTPConnection, "getresponse", fork_and_get_response)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(UnavailableError):
            Client(url, "key", attempt_timeout_s=1, retry_timeout_s=0).relist_products([1])
        poller = select.poll()
        poller.register(stack.enter_context(listener.accept()[0]), select.POLLHUP)
        check_promise(bool(poller.poll(500)), "the failed write's connection was not reset")
