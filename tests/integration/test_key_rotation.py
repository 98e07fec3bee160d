"""A rotated API key has several secrets, which share its idempotency keys."""

import hashlib

import pytest

from tests.harness.gateway import Gateway
from tests.harness.polling import wait_until
from tests.integration.test_write_retries import WRITES, create_writer

KEYS_PATH = "/v1/admin/keys"


def get_secret_id(secret):
    return hashlib.sha256(secret.encode()).hexdigest()[:8]


def retire_secrets(gateway, name, kept_writer):
    body = {"keep": get_secret_id(kept_writer.key)}
    return gateway.send_request("POST", f"{KEYS_PATH}/{name}/retire", body).status


def rotate_key(gateway, name):
    response = gateway.send_request("POST", f"{KEYS_PATH}/{name}/rotate", {})
    assert (response.status, response.body["name"]) == (201, name)
    assert response.body["secret_id"] == get_secret_id(response.body["key"])
    return Gateway(gateway.url, response.body["key"])


def get_write_status(writer):
    return writer.send_request("POST", "/v1/images/delete", {"image_ids": [99]}).status


def list_keys(gateway, name):
    return [key for key in gateway.call_endpoint("GET", KEYS_PATH)["keys"] if key["name"] == name]


def send_writes(writer):
    responses = [
        writer.send_request(*write, {"Idempotency-Key": str(index)})
        for index, write in enumerate(WRITES)
    ]
    assert {response.status for response in responses} == {200}
    return [response.body for response in responses]


def test_retry_with_a_new_secret_applies_once(cluster):
    gateway = cluster.gateway
    first = create_writer(gateway, "feed")
    replies = send_writes(first)
    second = rotate_key(gateway, "feed")
    assert send_writes(second) == replies
    assert send_writes(first) == replies

    third = Gateway(gateway.url, cluster.run_cli("key", "rotate", "feed").strip())
    cluster.run_cli("key", "retire", "feed", "--keep", get_secret_id(third.key))
    cluster.restart_nodes(*cluster.get_node_names("log"))
    wait_until(lambda: get_write_status(third) == 200, "the new secret")
    wait_until(lambda: get_write_status(second) == 401, "the retirement")
    assert get_write_status(first) == 401
    assert send_writes(third) == replies
    assert third.send_request(*WRITES[4], {"Idempotency-Key": "0"}).status == 409


@pytest.mark.parametrize("name", ["unrelated", "revoked"])
def test_equal_write_of_another_key_takes_effect_after_a_revocation(cluster, name):
    gateway = cluster.gateway
    replies = send_writes(create_writer(gateway, "revoked"))
    gateway.call_endpoint("DELETE", f"{KEYS_PATH}/revoked")
    positions = [int(reply["log_position"]) for reply in send_writes(create_writer(gateway, name))]
    assert positions == sorted(set(positions))
    assert positions[0] > int(replies[-1]["log_position"])


def test_secrets_share_one_name_and_its_scopes(module_cluster):
    gateway = module_cluster.gateway
    writers = [create_writer(gateway, "shop")]
    other = create_writer(gateway, "other")
    (created,) = list_keys(gateway, "shop")
    assert "rotated_at" not in created
    writers += [rotate_key(gateway, "shop") for _ in range(9)]
    (rotated,) = list_keys(gateway, "shop")
    assert rotated.pop("rotated_at") >= created["created_at"]
    secret_ids = [get_secret_id(writer.key) for writer in writers]
    assert rotated == created | {"secret_ids": secret_ids}
    rows = [line.split() for line in module_cluster.run_cli("key", "list").splitlines()]
    assert [(row[1], row[-1]) for row in rows if row[0] == "shop"] == [
        ("write", ",".join(secret_ids))
    ]
    assert writers[-1].send_request("POST", f"{KEYS_PATH}/shop/rotate", {}).status == 403
    assert gateway.send_request("POST", f"{KEYS_PATH}/shop/rotate", {}).status == 409
    assert [get_write_status(writer) for writer in writers] == [200] * 10

    # The newest secret can be that of an attempt that timed out, and committed after its retry.
    assert gateway.send_request("POST", f"{KEYS_PATH}/shop/retire", {}).status == 400
    assert retire_secrets(gateway, "shop", other) == 409
    for _ in range(2):
        assert retire_secrets(gateway, "shop", writers[8]) == 200
        assert [get_write_status(writer) for writer in writers] == [401] * 8 + [200, 401]
    writers.append(rotate_key(gateway, "shop"))
    gateway.call_endpoint("DELETE", f"{KEYS_PATH}/shop")
    assert [get_write_status(writer) for writer in [*writers, other]] == [401] * 11 + [200]
    assert gateway.send_request("POST", f"{KEYS_PATH}/shop/rotate", {}).status == 404
    assert retire_secrets(gateway, "shop", writers[-1]) == 404


def test_last_admin_key_can_be_rotated_but_not_revoked(cluster):
    successor = rotate_key(cluster.gateway, "admin")
    assert successor.send_request("DELETE", f"{KEYS_PATH}/admin").status == 409
    assert retire_secrets(successor, "admin", successor) == 200
    assert cluster.gateway.send_request("GET", KEYS_PATH).status == 401
    successor.call_endpoint("POST", "/v1/admin/rebuild", {})
