"""API keys: scopes, rotation and secrecy."""

import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_vector
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY

FRESHNESS_BOUND_S = 4
REQUESTS_BY_SCOPE = {
    "search": [("POST", "/v1/search", {"vector": make_vector(1), "buyer": DEFAULT_BUYER})],
    "write": [
        ("POST", "/v1/images/delete", {"image_ids": [1]}),
        ("PUT", "/v1/merchants/1/visibility", {"mode": "public"}),
        ("POST", "/v1/products/delist", {"product_ids": [1]}),
    ],
    "read": [
        ("GET", "/v1/merchants/1/visibility"),
        ("GET", "/v1/products/1/images"),
        ("GET", "/v1/merchants/1/images"),
        ("POST", "/v1/count", {}),
    ],
    "admin": [("GET", "/v1/status"), ("GET", "/v1/admin/keys"), ("POST", "/v1/admin/rebuild", {})],
}


def wait_for_key_state(cluster, key, is_valid):
    clients = [Gateway(gateway.url, key) for gateway in cluster.gateways]
    wait_until(
        lambda: all(
            (c.send_request("GET", "/v1/status").status != 401) == is_valid for c in clients
        ),
        f"key has {is_valid=} on every gateway",
        timeout_s=5,
    )


@pytest.mark.parametrize("key", [None, "", "wrong"])
def test_only_health_and_metrics_need_no_key(module_cluster, key):
    client = Gateway(module_cluster.gateway.url, key)
    for requests in REQUESTS_BY_SCOPE.values():
        for request in requests:
            assert client.send_request(*request).error == (401, "unauthenticated")
    for path in ("/livez", "/readyz", "/metrics"):
        assert client.send_request("GET", path).status == 200


@pytest.mark.parametrize("scope", REQUESTS_BY_SCOPE)
def test_key_grants_only_its_scope(module_cluster, scope):
    body = {"name": f"{scope}-only", "scopes": [scope]}
    created = module_cluster.gateway.send_request("POST", "/v1/admin/keys", body)
    assert created.status == 201
    assert module_cluster.gateway.send_request("POST", "/v1/admin/keys", body).status == 409
    wait_for_key_state(module_cluster, created.body["key"], is_valid=True)
    client = Gateway(module_cluster.gateways[1].url, created.body["key"])
    for required_scope, requests in REQUESTS_BY_SCOPE.items():
        is_granted = scope in (required_scope, "admin") or (scope, required_scope) == (
            "write",
            "read",
        )
        expected_code = None if is_granted else "permission_denied"
        for request in requests:
            assert client.send_request(*request).error[1] == expected_code, request
    expected_status = 403 if scope == "search" else 404
    assert client.send_request("GET", "/v1/images/1").status == expected_status


def test_admin_key_is_rotated_online_and_stays_revoked_after_a_restart(cluster):
    assert cluster.gateway.send_request("DELETE", "/v1/admin/keys/admin").status == 409
    assert cluster.gateway.send_request("DELETE", "/v1/admin/keys/unknown").status == 404
    old_key = cluster.admin_key
    new_key = cluster.run_cli("key", "create", "second", "--scope", "admin").strip()
    wait_for_key_state(cluster, new_key, is_valid=True)
    cluster.run_cli("key", "revoke", "admin")
    wait_for_key_state(cluster, old_key, is_valid=False)

    (cluster.directory / "admin.key").write_text(new_key)
    cluster.stop_cluster()
    cluster.start_cluster()
    wait_for_key_state(cluster, old_key, is_valid=False)
    keys = cluster.gateway.call_endpoint("GET", "/v1/admin/keys")["keys"]
    assert [(key["name"], key["scopes"]) for key in keys] == [("second", ["admin"])]
    assert "second" in cluster.run_cli("key", "list")


def create_key(cluster, name):
    body = {"name": name, "scopes": ["admin"]}
    key = cluster.gateway.call_endpoint("POST", "/v1/admin/keys", body)["key"]
    wait_for_key_state(cluster, key, is_valid=True)
    return key


def test_resumed_gateway_does_nothing_for_a_revoked_key(cluster):
    client = Gateway(cluster.gateways[1].url, create_key(cluster, "leaked"))
    requests = [request for requests in REQUESTS_BY_SCOPE.values() for request in requests]
    requests += [
        ("POST", "/v1/admin/keys", {"name": "minted", "scopes": ["admin"]}),
        ("DELETE", "/v1/admin/keys/admin"),
    ]
    cluster.pause_nodes("gateway-1")
    cluster.gateway.call_endpoint("DELETE", "/v1/admin/keys/leaked")
    position = cluster.gateway.get_status()["commit_position"]
    with ThreadPoolExecutor(len(requests)) as pool:
        responses = [pool.submit(client.send_request, *request) for request in requests]
        time.sleep(FRESHNESS_BOUND_S + 0.5)
        cluster.resume_nodes("gateway-1")
    assert {response.result().status for response in responses} <= {401, 503}
    assert cluster.gateway.get_status()["commit_position"] == position


def test_waiting_search_fails_if_its_key_is_revoked_meanwhile(cluster):
    client = Gateway(cluster.gateway.url, create_key(cluster, "leaked"))
    position = int(cluster.gateway.get_status()["commit_position"])
    body = {"vector": make_vector(1), "buyer": DEFAULT_BUYER}
    body |= {"min_log_position": position + 500, "timeout_ms": 20_000}
    with ThreadPoolExecutor() as pool:
        response = pool.submit(client.send_request, "POST", "/v1/search", body)
        cluster.gateway.call_endpoint("DELETE", "/v1/admin/keys/leaked")
        cluster.gateway.delete_images(range(1000))
    assert response.result().error == (401, "unauthenticated")


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [(["create", "shop", "--scope=search"], b"Revoke name=shop"), (["list"], b"standard output")],
)
def test_command_fails_if_its_output_cannot_be_written(cluster, options, expected_message):
    arguments = ["key", *options, "--config", cluster.config_path]
    with Path("/dev/full").open("w") as output:
        result = subprocess.run([cluster.binary, *arguments], stdout=output, stderr=subprocess.PIPE)
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_command_reports_an_unwritable_output_above_its_buffer():
    command = [KESTREL_BINARY, "embed", *map(str, range(100))]
    with Path("/dev/full").open("w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE)
    assert result.returncode == 1
    assert b"No space left" in result.stderr


def test_secrets_are_only_in_private_files(cluster):
    created_key = cluster.run_cli("key", "create", "shop", "--scope", "search").strip()
    wait_for_key_state(cluster, created_key, is_valid=True)
    cluster.stop_cluster()
    files = [path for path in cluster.directory.parent.rglob("*") if path.is_file()]
    private_files = [path for path in files if path.suffix == ".key"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in private_files} == {0o600}
    for path in set(files) - set(private_files):
        content = path.read_bytes()
        for secret in (cluster.admin_key, created_key, "PRIVATE KEY"):
            assert secret.encode() not in content, path
