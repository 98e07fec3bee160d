"""Replaces generated values that would make a valid request wait or conflict with another."""

import os
import uuid
from typing import Any

import schemathesis


def before_call(context: Any, case: Any, kwargs: Any) -> None:
    timeout_ms = case.body.get("timeout_ms") if isinstance(case.body, dict) else None
    if timeout_ms in range(200, 60_001):
        case.body["timeout_ms"] = 200
    position = (case.query or {}).get("min_log_position")
    if isinstance(position, str) and position.isascii() and position.isdigit():
        case.query["min_log_position"] = "1"
    if "Idempotency-Key" in (case.headers or {}) and case.meta.generation.mode.is_positive:
        case.headers["Idempotency-Key"] = uuid.uuid4().hex
    if (case.path_parameters or {}).get("name") == "admin":
        case.path_parameters["name"] = "storefront"  # Keeps the key that the test uses.
    if case.path.startswith("/v1/admin/erasures") and case.meta.generation.mode.is_positive:
        if case.method == "GET":
            case.path_parameters["id"] = os.environ["ERASURE_ID"]
        else:
            case.body = {"image_ids": [99]}  # Keeps the images that other requests read.
    if case.path.endswith(("/rotate", "/retire")) and case.meta.generation.mode.is_positive:
        case.path_parameters["name"] = "rotated"
        if case.path.endswith("/retire"):
            case.body["keep"] = os.environ["KEPT_SECRET_ID"]


schemathesis.hook(before_call)
