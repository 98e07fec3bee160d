"""A bulk import races live writes, which always win."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.integration.scenarios import assert_absent, assert_found, find_ids

IMAGE_COUNT = 40_000
IMPORT = ("import", f"--synthetic=0:{IMAGE_COUNT}")
SETTINGS = {"partition.max_rows": 8000}
LIVE_MERCHANT_ID = 50_000


def embed_image(cluster, image_id):
    image = json.loads(run_command(cluster.binary, "embed", image_id))
    return image | {name: int(image[name]) for name in ("image_id", "product_id", "merchant_id")}


def wait_for_pending_import(gateway):
    def get_reasons():
        ranges = gateway.call_endpoint("POST", "/v1/count", {})["coverage"]["ranges"]
        return [entry.get("reason") for entry in ranges]

    wait_until(lambda: "import_pending" in get_reasons(), "reserved import range")


def test_live_writes_win_over_imported_history(start_cluster):
    cluster = start_cluster(SETTINGS)
    gateway = cluster.gateway
    deleted, delisted, replaced = (
        [embed_image(cluster, image_id) for image_id in (offset, IMAGE_COUNT - offset)]
        for offset in (100, 200, 300)
    )
    live_images = [
        make_image(image_id, merchant_id=LIVE_MERCHANT_ID, product_id=10**9 + image_id)
        for image_id in (10**6, *(image["image_id"] for image in replaced))
    ]
    cluster.pause_nodes("builder-0")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_cli, *IMPORT, timeout_s=120)
        wait_for_pending_import(gateway)
        gateway.change_visibility([LIVE_MERCHANT_ID], mode="public")
        gateway.delete_images(image["image_id"] for image in deleted)
        gateway.delist_products(image["product_id"] for image in delisted)
        position = gateway.upload_images(live_images)
        answer = gateway.search_vector(live_images[0]["vector"], min_log_position=position)
        assert answer["partial"]
        assert answer["hits"][0]["image_id"] == str(10**6)
        assert gateway.send_request("GET", "/v1/images/5").status == 503
        cluster.resume_nodes("builder-0")
        result.result()

    for image in deleted + delisted + replaced:
        path = f"/v1/merchants/{image['merchant_id']}/visibility"
        position = int(gateway.call_endpoint("PUT", path, {"mode": "public"})["log_position"])
    for change_cluster in (lambda: None, gateway.run_rebuild):
        change_cluster()
        hot_count, cold_count = gateway.count_images(position)
        assert hot_count + cold_count == IMAGE_COUNT - 1
        assert abs(hot_count - IMAGE_COUNT / 4) < 100
        assert_absent(gateway, deleted + delisted + replaced)
        assert_found(gateway, live_images)
    position = gateway.relist_products(image["product_id"] for image in delisted)
    for image in delisted:
        hit_ids = find_ids(gateway, image, position, merchant_ids=[image["merchant_id"]])
        assert image["image_id"] in hit_ids


def test_import_resumes_after_every_process_is_killed(start_cluster):
    cluster = start_cluster(SETTINGS)
    cluster.pause_nodes("builder-0")
    with subprocess.Popen([cluster.binary, *IMPORT, "--config", cluster.config_path]) as process:
        try:
            wait_for_pending_import(cluster.gateway)
        finally:
            process.kill()
    cluster.restart_nodes(*cluster.nodes)
    cluster.run_cli(*IMPORT)
    assert sum(cluster.gateway.count_images()) == IMAGE_COUNT


def test_shards_import_in_parallel(start_cluster):
    cluster = start_cluster(SETTINGS, builder=2)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda index: cluster.run_cli(*IMPORT, f"--shard={index}/3"), range(3)))
    assert sum(cluster.gateway.count_images()) == IMAGE_COUNT
