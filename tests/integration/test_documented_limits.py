"""Behavior that the manual states as a limit of a promise."""

from functools import partial

from tests.harness.polling import wait_until
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_of_moved_images import write_files
from tests.integration.test_import_state import wait_for_writes
from tests.integration.test_versions import put_images


def test_retry_of_an_unsaved_event_undoes_a_deletion_without_a_version(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 1, [1], version=10).status == 200
    gateway.delete_images([1])
    assert put_images(gateway, 1, [1], version=11).status == 200
    wait_for_writes(gateway)
    assert gateway.send_request("GET", "/v1/images/1").status == 200


def test_rules_beyond_their_share_of_memory_are_refused(start_cluster):
    gateway = start_cluster({"cold:node.memory_mb": 40}).gateway
    rules = {"mode": "approved_only", "approved_buyers": list(range(150_000))}

    def try_write(merchant_id):
        status = gateway.send_request(
            "PUT", f"/v1/merchants/{merchant_id}/visibility", rules
        ).status
        return status if status != 429 else None

    statuses = {wait_until(partial(try_write, index), "a final reply") for index in range(10)}
    assert statuses == {200, 507}


def test_feed_replay_after_a_restore_undoes_a_suspension_without_a_version(cluster, tmp_path):
    rules_path = "/v1/merchants/3/visibility"
    event = {"mode": "public", "version": 5}
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.gateway.call_endpoint("PUT", rules_path, event)
    cluster.gateway.change_visibility([3], mode="suspended")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        gateway = restored.gateway
        gateway.change_visibility([3], mode="suspended")
        position = gateway.call_endpoint("PUT", rules_path, event)["log_position"]
        rules = gateway.call_endpoint("GET", f"{rules_path}?min_log_position={position}")
    assert rules["mode"] == "public"


def test_versions_do_not_order_a_move_between_products(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1, 2], mode="public")
    cluster.run_cli(*write_files(tmp_path, versioned_product_ids=[2]), "--as-uploads")
    assert put_images(gateway, 1, [7], version=1).status == 200
    assert put_images(gateway, 2, [7], merchant_id=2, version=2).status == 200
    wait_for_writes(gateway)
    assert gateway.call_endpoint("GET", "/v1/images/7")["product_id"] == "1"
