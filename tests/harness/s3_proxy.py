"""A proxy in front of MinIO that injects faults, and can add TLS."""

import http.client
import os
import socket
import ssl
import struct
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CONNECTION_RESET = -1


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "S3Proxy"

    def log_message(self, *_: object) -> None:
        pass

    def send_body(self, status: int, headers: dict[str, str], body: bytes) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status = self.server.choose_fault(self)
        if status == CONNECTION_RESET:
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.connection.detach())  # The server's own shutdown would send FIN first.
            self.close_connection = True
        elif status:
            self.send_body(status, {}, b"<Error><Code>Injected</Code></Error>")
        else:
            upstream = http.client.HTTPConnection(self.server.upstream_address)
            upstream.request(self.command, self.path, body, dict(self.headers))
            with upstream.getresponse() as response:
                headers = {"ETag": response.getheader("ETag", "")}
                self.send_body(response.status, headers, response.read())
            upstream.close()

    do_GET = do_PUT = do_POST = do_DELETE = handle_request  # noqa: N815


class S3Proxy(ThreadingHTTPServer):
    """`choose_fault` returns an HTTP status, CONNECTION_RESET, or None to forward a request."""

    def __init__(self, upstream_address: str, tls_context: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream_address = upstream_address
        self.choose_fault: Callable[[ProxyHandler], int | None] = lambda _: None
        self.tls_context = tls_context
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_request(self) -> tuple[socket.socket, object]:
        connection, address = super().get_request()
        if self.tls_context:
            connection = self.tls_context.wrap_socket(connection, server_side=True)
        return connection, address

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()
