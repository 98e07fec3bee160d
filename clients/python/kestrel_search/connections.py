"""Connections that stay usable while idle, and send nothing more once an attempt has failed."""

import ctypes
import socket
import ssl
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

if sys.platform == "linux":
    import fcntl
    import termios

CONNECTIONS_PER_GATEWAY = 32
# Below the time after which load balancers and NAT devices forget an idle connection.
KEEPALIVE_IDLE_S = 30


class StaleConnectionError(BrokenPipeError):
    """A reused connection ended before the reply. urllib3 still reads a reply after this base."""


class _Connection(HTTPConnection):
    _answered_socket: object = None

    def request(self, *arguments: Any, **options: Any) -> None:
        try:
            with self._detect_stale_connection():
                super().request(*arguments, **options)
        except ConnectionError:
            raise  # urllib3 may still call getresponse(), and a reset would discard the reply.
        except BaseException:
            if self.sock is not None:
                _reset_connection(self.sock.fileno())
            raise

    def getresponse(self) -> urllib3.HTTPResponse:  # type: ignore[override]
        """Read the whole reply. A proxy may send it before the whole request has arrived."""
        descriptor = socket.dup(self.sock.fileno())  # http.client may close self.sock.
        try:
            with self._detect_stale_connection():
                response = super().getresponse()
            if _count_unacknowledged_bytes(descriptor) > 0:
                _reset_connection(descriptor)
                self.close()
        except BaseException:
            _reset_connection(descriptor)
            raise
        finally:
            socket.close(descriptor)
        self._answered_socket = self.sock
        return response

    @contextmanager
    def _detect_stale_connection(self) -> Iterator[None]:
        is_reused = self.sock is not None and self.sock is self._answered_socket
        try:
            yield
        except (ConnectionError, ssl.SSLEOFError) as error:
            if is_reused:
                raise StaleConnectionError(*error.args) from error
            raise


class _TlsConnection(_Connection, HTTPSConnection):
    pass


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Connection


class _TlsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _TlsConnection


def create_pool_manager(
    gateway_count: int, ca_file: str | None, send_timeout_s: float
) -> urllib3.PoolManager:
    manager = urllib3.PoolManager(
        num_pools=gateway_count,
        maxsize=CONNECTIONS_PER_GATEWAY,
        ca_certs=ca_file,
        retries=False,
        socket_options=_make_socket_options(send_timeout_s),
    )
    manager.pool_classes_by_scheme = {"http": _Pool, "https": _TlsPool}
    return manager


def _count_unacknowledged_bytes(descriptor: int) -> int:
    """Return 0 on systems other than Linux."""
    byte_count = ctypes.c_int()
    if sys.platform == "linux":
        fcntl.ioctl(descriptor, termios.TIOCOUTQ, byte_count)
    return byte_count.value


def _reset_connection(descriptor: int) -> None:
    """Drop unsent bytes. close() does not, while a forked child holds the descriptor.

    Linux dissolves a connection that is connected to AF_UNSPEC, which Python cannot express.
    """
    if sys.platform == "linux":
        unspecified_address = bytes(16)
        ctypes.CDLL(None).connect(descriptor, unspecified_address, len(unspecified_address))


def _make_socket_options(send_timeout_s: float) -> list[tuple[int, int, int | bytes]]:
    zero_linger = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)
    tcp_options = {
        "TCP_NODELAY": 1,
        "TCP_KEEPIDLE": KEEPALIVE_IDLE_S,
        "TCP_KEEPALIVE": KEEPALIVE_IDLE_S,  # The name on macOS.
        "TCP_KEEPINTVL": KEEPALIVE_IDLE_S // 3,
        # Covers a process that is killed while a forked child holds its descriptor.
        "TCP_USER_TIMEOUT": int(min(max(1000 * send_timeout_s, 1000), 2**31 - 1)),
    }
    return [
        # Without this, the kernel retransmits a request for minutes after close().
        (socket.SOL_SOCKET, socket.SO_LINGER, zero_linger),
        (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
        *(
            (socket.IPPROTO_TCP, getattr(socket, name), value)
            for name, value in tcp_options.items()
            if hasattr(socket, name)
        ),
    ]
