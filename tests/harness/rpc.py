"""A minimal client of the RPC protocol between nodes."""

import socket
import ssl
import struct
from pathlib import Path

from tests.harness.cluster import Node

FRAME_HEADER = struct.Struct("<IIQ")
FEATURE_LEVEL = 4
OK, PERMISSION_DENIED, FAILED_PRECONDITION, UNAUTHENTICATED = 0, 7, 9, 16


def connect_to_node(
    node: Node, tls_directory: Path, identity_name: str, feature_level: int | None = FEATURE_LEVEL
) -> ssl.SSLSocket:
    """Releases before 0.3.0 offer no `feature_level`."""
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(
        tls_directory / f"{identity_name}.crt", tls_directory / f"{identity_name}.key"
    )
    if feature_level is not None:
        context.set_alpn_protocols([f"kestrel/{feature_level}"])
    host, port = node.address.split(":")
    connection = socket.create_connection((host, int(port)), 60)
    return context.wrap_socket(connection, server_hostname=host)


def call_method(connection: ssl.SSLSocket, method_name: str, request: bytes = b"") -> int:
    """Return the response's status code."""
    method_id = 2166136261
    for byte in method_name.encode():
        method_id = (method_id ^ byte) * 16777619 % 2**32
    connection.sendall(FRAME_HEADER.pack(len(request), method_id, 1) + request)
    with connection.makefile("rb") as reader:
        payload_size, code, _ = FRAME_HEADER.unpack(reader.read(FRAME_HEADER.size))
        reader.read(payload_size)
    return int(code)
