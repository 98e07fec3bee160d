"""A history is the list of HTTP exchanges of all clients, timed on one monotonic clock."""

import json
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from tests.checker.model import ERASURES_PATH
from tests.harness.transport import HttpClient, Json

NO_RESPONSE = 0
# The method of an exchange that stands for an operator command. Its path is the command's name.
COMMAND = "COMMAND"


@dataclass(frozen=True, slots=True)
class Exchange:
    method: str
    path: str
    request_text: str
    sent_at: float
    received_at: float
    status: int  # NO_RESPONSE after a timeout or connection error.
    response_text: str
    gateway_url: str = ""
    idempotency_key: str = ""  # Set on every write; equal on all attempts of one write.
    label: str = ""  # "probe" and "audit" mark the exchanges of those parts of the workload.
    key_name: str = ""  # The API key that the request used, unless it is the admin key.

    def parse_request(self) -> Json:
        request: Json = json.loads(self.request_text or "{}")
        return request

    def parse_response(self) -> Json:
        response: Json = json.loads(self.response_text)
        return response


def get_image_records(exchange: Exchange) -> list[Json]:
    """Return the images in the reply to a lookup or a list request."""
    if exchange.method != "GET" or exchange.status != 200 or "/images" not in exchange.path:
        return []
    body = exchange.parse_response()
    records: list[Json] = body.get("images", [body])
    return records


class Recorder:
    """Sends requests and appends each exchange to `history`. Thread-safe."""

    def __init__(self) -> None:
        self.history: list[Exchange] = []

    def send_request(
        self,
        gateway: HttpClient,
        method: str,
        path: str,
        body: Json | None = None,
        idempotency_key: str = "",
        label: str = "",
        timeout_s: float = 3,
        key_name: str = "",
    ) -> Exchange:
        text = "" if body is None else json.dumps(body, separators=(",", ":"))
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else {}
        sent_at = time.monotonic()
        try:
            response = gateway.send_request(method, path, text or None, headers, timeout_s)
            # An erasure is the only write that 202 acknowledges.
            is_acknowledged = (path, response.status) == (ERASURES_PATH, 202)
            outcome = (200 if is_acknowledged else response.status, response.text)
        except OSError as error:
            outcome = (NO_RESPONSE, str(error))
        times = (sent_at, time.monotonic())
        exchange = Exchange(
            method, path, text, *times, *outcome, gateway.url, idempotency_key, label, key_name
        )
        self.history.append(exchange)
        return exchange

    def add_command(self, name: str, started_at: float, arguments: Json, result: Json) -> Exchange:
        """Record an operator command that has just succeeded."""
        times = (started_at, time.monotonic())
        exchange = Exchange(COMMAND, name, json.dumps(arguments), *times, 200, json.dumps(result))
        self.history.append(exchange)
        return exchange


def save_history(history: list[Exchange], path: Path) -> None:
    with path.open("w") as output:
        output.writelines(json.dumps(asdict(exchange)) + "\n" for exchange in history)


def load_history(path: Path) -> list[Exchange]:
    with path.open() as lines:
        return [Exchange(**json.loads(line)) for line in lines]
