"""One pass through the main job, without time bounds, for builds other than the default one."""

import json
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.integration.scenarios import assert_absent, assert_found, find_ids

SETTINGS = {"partition.max_rows": 2000}
IMPORTED_COUNT = 3000
CLIENT_COUNT = 4
IMAGES_PER_CLIENT = 200
MERCHANT_ID = 50_000


def import_and_search(cluster: Cluster) -> None:
    cluster.run_cli("import", f"--synthetic=0:{IMPORTED_COUNT}")
    for image_id in (0, IMPORTED_COUNT - 1):  # One image of each tier.
        image = json.loads(run_command(cluster.binary, "embed", image_id))
        path = f"/v1/merchants/{image['merchant_id']}/visibility"
        reply = cluster.gateway.call_endpoint("PUT", path, {"mode": "public"})
        assert find_ids(cluster.gateway, image, int(reply["log_position"]))[0] == image_id


def upload_and_delete(cluster: Cluster, client_index: int) -> None:
    """Upload images, delete a quarter of them in each tier, and search after each step."""
    gateway = cluster.gateways[client_index % len(cluster.gateways)]
    first_id = 10**6 * (client_index + 1)
    images = make_images(range(first_id, first_id + IMAGES_PER_CLIENT), merchant_id=MERCHANT_ID)
    assert_found(gateway, images[::10], gateway.upload_images(images))
    position = gateway.delete_images(image["image_id"] for image in images[::4])
    assert_absent(gateway, images[::20], position)

    def search_during_handoff() -> bool:
        assert_found(gateway, images[1::20], position)
        return int(gateway.get_status()["watermark"]) >= position

    gateway.request_handoff(position)
    wait_until(search_during_handoff, f"watermark >= {position}", timeout_s=300)
    position = gateway.delete_images(image["image_id"] for image in images[2::4])
    assert_absent(gateway, images[::10], position)
    assert_found(gateway, images[1::10], position)


def run_main_job(cluster: Cluster) -> None:
    """Import, then upload, search, hand off and delete from concurrent clients, then rebuild."""
    import_and_search(cluster)
    gateway = cluster.gateway
    gateway.change_visibility([MERCHANT_ID], mode="public")
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(lambda index: upload_and_delete(cluster, index), range(CLIENT_COUNT)))
    gateway.run_rebuild()
    assert gateway.count_images() == (0, IMPORTED_COUNT + CLIENT_COUNT * IMAGES_PER_CLIENT // 2)
    assert not cluster.get_exited_nodes()
