"""Procedures that revoke a key or an old secret while a gateway is paused or cut off."""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.checker.history import Exchange, Recorder
from tests.checker.key_checks import KEYS_PATH, get_secret_name
from tests.checker.model import DELETE_IMAGES_PATH, IDS_PER_MERCHANT
from tests.checker.operations import Request
from tests.checker.write_log import FRESHNESS_BOUND_S
from tests.faults.injectors import FAULTS
from tests.faults.operator_session import TIMEOUT_S, OperatorSession
from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_vector
from tests.harness.polling import wait_until

SEARCH = Request("POST", "/v1/search", {"vector": make_vector(0), "buyer": DEFAULT_BUYER})


def create_key(session: OperatorSession) -> str:
    """Return the name of a new admin key. Each attempt has its own name."""

    def try_create() -> str | None:
        name = session.make_name("key")
        body = {"name": name, "scopes": ["admin"]}
        reply = session.workload.recorder.send_request(
            session.cluster.gateway, "POST", KEYS_PATH, body
        )
        if reply.status != 201:
            return None
        session.api_keys[name] = reply.parse_response()["key"]
        return name

    return wait_until(try_create, "a new key", TIMEOUT_S)


def send_with_key(recorder: Recorder, client: Gateway, name: str, request: Request) -> Exchange:
    return recorder.send_request(client, *request, label="key", timeout_s=30, key_name=name)


def send_write_with_key(session: OperatorSession, name: str, write: Request, key: str) -> None:
    """Retry through any gateway. The checker requires one position for one idempotency key."""

    def try_write() -> bool:
        gateway = session.random.choice(session.cluster.gateways)
        client = Gateway(gateway.url, session.api_keys[name], gateway.ca_file)
        return (
            session.workload.recorder.send_request(client, *write, key, "key", key_name=name).status
            == 200
        )

    wait_until(try_write, f"a write with {name}", TIMEOUT_S)


def rotate_key(session: OperatorSession, name: str) -> tuple[str, str]:
    """Return the name and the ID of the new secret."""

    def try_rotate() -> Exchange | None:
        reply = session.workload.recorder.send_request(
            session.cluster.gateway, "POST", f"{KEYS_PATH}/{name}/rotate", {}
        )
        return reply if reply.status == 201 else None

    reply = wait_until(try_rotate, f"a new secret of {name}", TIMEOUT_S).parse_response()
    session.api_keys[get_secret_name(name, 1)] = reply["key"]
    return get_secret_name(name, 1), reply["secret_id"]


def revoke_key_during_fault(
    session: OperatorSession, kind: str, name: str, revocation: Request
) -> None:
    """`revocation` ends the first secret of the key."""
    cluster, recorder = session.cluster, session.workload.recorder
    client = Gateway(cluster.gateways[1].url, session.api_keys[name], cluster.gateway.ca_file)
    # If a gateway applied the delete, the history would show a lost write, whatever its reply.
    merchant_id = next(each.id for each in session.workload.merchants if each.is_probe)
    requests = [
        SEARCH,
        Request("GET", KEYS_PATH),
        Request("GET", f"/v1/merchants/{merchant_id}/visibility"),
        Request("POST", KEYS_PATH, {"name": f"{name}-child", "scopes": ["admin"]}),
        Request("POST", "/v1/merchants/delete", {"merchant_ids": [merchant_id]}),
    ]
    barrier = threading.Barrier(len(requests) + 1, timeout=TIMEOUT_S)

    def send_after_revocation(request: Request) -> None:
        # This opens the connection, so that a resumed gateway reads `request` before the log.
        wait_until(lambda: send_with_key(recorder, client, name, SEARCH).status == 200, name)
        barrier.wait()
        barrier.wait()
        for _ in range(5):
            send_with_key(recorder, client, name, request)
            time.sleep(0.2)

    def try_revoke() -> bool:
        reply = recorder.send_request(cluster.gateway, *revocation)
        return reply.status in (200, 404)

    with ThreadPoolExecutor(max_workers=len(requests)) as executor:
        results = executor.map(send_after_revocation, requests)
        barrier.wait()
        session.count_fault(f"key_revocation_during_{kind}", name)
        with FAULTS[kind](cluster, ["gateway-1"], session.random):
            wait_until(try_revoke, f"revocation of {name}", TIMEOUT_S)
            time.sleep(FRESHNESS_BOUND_S + 0.01)
            barrier.wait()
            time.sleep(0.5)
        list(results)


def revoke_keys(session: OperatorSession) -> None:
    with session.overlap_faults({"gateway-1"}):
        for kind in ("pause", session.random.choice(("partition", "drop_inbound"))):
            name = create_key(session)
            revoke_key_during_fault(session, kind, name, Request("DELETE", f"{KEYS_PATH}/{name}"))


def rotate_keys(session: OperatorSession) -> None:
    """The new secret repeats a write of the old one, before and after that is retired."""
    # No image has this ID, so the reads of a restored cluster do not depend on the write.
    image_id = session.workload.merchants[0].id + IDS_PER_MERCHANT - 1
    write = Request("POST", DELETE_IMAGES_PATH, {"image_ids": [image_id]})
    idempotency_key = uuid.uuid4().hex
    with session.overlap_faults({"gateway-1"}):
        name = create_key(session)
        send_write_with_key(session, name, write, idempotency_key)
        new_name, secret_id = rotate_key(session, name)
        send_write_with_key(session, new_name, write, idempotency_key)
        kind = session.random.choice(("pause", "partition", "drop_inbound"))
        revoke_key_during_fault(
            session, kind, name, Request("POST", f"{KEYS_PATH}/{name}/retire", {"keep": secret_id})
        )
        send_write_with_key(session, new_name, write, idempotency_key)
