"""HTTP requests without retries, so that tests observe every failure."""

import http.client
import json
import select
import ssl
import threading
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    @cached_property
    def body(self) -> Json:
        parsed: Json = json.loads(self.text)
        return parsed

    @property
    def error(self) -> tuple[int, str | None]:
        """The HTTP status and the error code, which is None on success."""
        return self.status, self.body.get("error", {}).get("code")


class ApiError(Exception):
    def __init__(self, path: str, response: Response) -> None:
        super().__init__(f"{path}: HTTP {response.status}: {response.text}")
        self.response = response


class HttpClient:
    """A client of one server. Thread-safe: each thread has its own persistent connection."""

    def __init__(self, url: str, key: str | None, ca_file: Path | None = None) -> None:
        self.url = url
        self.key = key
        self.ca_file = ca_file
        is_https = urlsplit(url).scheme == "https"
        self._tls_context = ssl.create_default_context(cafile=ca_file) if is_https else None
        self._thread_state = threading.local()

    def send_request(
        self,
        method: str,
        path: str,
        body: Json | str | bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = 30,
    ) -> Response:
        """Return the response, whatever its status. Raise OSError if there is none."""
        all_headers = {"Content-Type": "application/json"}
        if self.key is not None:
            all_headers["Authorization"] = f"Bearer {self.key}"
        all_headers.update(headers or {})
        text = json.dumps(body) if isinstance(body, dict) else body
        payload = text.encode() if isinstance(text, str) else text
        connection = self._get_connection(timeout_s)
        try:
            connection.request(method, path, payload, all_headers)
            reply = connection.getresponse()
            return Response(reply.status, reply.headers, reply.read().decode())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise ConnectionError(f"{method} {self.url}{path}: {error!r}") from error

    def call_endpoint(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Json:
        """Return the JSON body of a 2xx response. Raise ApiError for any other status."""
        response = self.send_request(method, path, body, headers)
        if response.status >= 300:
            raise ApiError(path, response)
        return response.body

    def _get_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        connection: http.client.HTTPConnection | None
        connection = getattr(self._thread_state, "connection", None)
        if connection is None:
            address = urlsplit(self.url).netloc
            if self._tls_context:
                connection = http.client.HTTPSConnection(address, context=self._tls_context)
            else:
                connection = http.client.HTTPConnection(address)
            self._thread_state.connection = connection
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            if poller.poll(0):  # The server closed the idle connection.
                connection.close()
        return connection
