"""A bulk import races live writes, which always win."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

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
        assert answer["hits"], answer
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


def test_shards_import_and_builders_hand_off_in_parallel(start_cluster):
    cluster = start_cluster(SETTINGS, builder=2)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda index: cluster.run_cli(*IMPORT, f"--shard={index}/3"), range(3)))
    assert cluster.gateway.count_images() == (IMAGE_COUNT // 4, IMAGE_COUNT * 3 // 4)

    # Both builders shuffle the imported rows, and a third task the logged ones.
    images = [make_image(10**6 + index, merchant_id=LIVE_MERCHANT_ID) for index in range(100)]
    cluster.gateway.change_visibility([LIVE_MERCHANT_ID], mode="public")
    cluster.gateway.run_handoff(cluster.gateway.upload_images(images) - 10)
    assert cluster.gateway.count_images() == (10, IMAGE_COUNT + 90)
    assert_found(cluster.gateway, images)


def get_ranges(gateway, position):
    answer = gateway.call_endpoint("POST", "/v1/count", {"min_log_position": str(position)})
    return answer["coverage"]["ranges"]


def assert_in_its_range(gateway, image_id, position):
    record = gateway.call_endpoint("GET", f"/v1/images/{image_id}")
    (entry,) = (
        entry
        for entry in get_ranges(gateway, position)
        if int(entry["from_position"]) <= int(record["log_position"]) <= int(entry["to_position"])
    )
    assert entry["tier"] == record["tier"]
    assert entry["from_time"] <= record["uploaded_at"] <= entry["to_time"], (record, entry)
    return record


@pytest.mark.parametrize(("span_days", "has_handoff"), [(600, False), (100, False), (600, True)])
def test_import_after_uploads_and_an_abort_undoes_no_write(start_cluster, span_days, has_handoff):
    cluster = start_cluster(SETTINGS)
    gateway = cluster.gateway
    command = (*IMPORT, f"--span-days={span_days}")
    copied_ids = (7, IMAGE_COUNT - 7)
    copies = [embed_image(cluster, image_id) for image_id in copied_ids]
    # Live images: replacements of imported IDs, and other IDs with imported vectors.
    live_images = [
        make_image(image_id, merchant_id=LIVE_MERCHANT_ID, product_id=10**9 + image_id)
        for image_id in (1, 10**6, IMAGE_COUNT - 1, 10**6 + 1, 2)
    ]
    for index, image in zip((1, 3), copies, strict=True):
        live_images[index]["vector"] = image["vector"]
    gateway.change_visibility([LIVE_MERCHANT_ID], mode="public")
    gateway.change_visibility([image["merchant_id"] for image in copies], mode="public")
    position = gateway.upload_images(live_images[:2])
    if has_handoff:
        gateway.run_handoff(position)
    gateway.upload_images(live_images[2:4])

    cluster.pause_nodes("builder-0")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_cli, *command, timeout_s=120)
        wait_for_pending_import(gateway)
        gateway.delete_images([100, IMAGE_COUNT - 100])
        cluster.run_cli("import", "--abort")
        with pytest.raises(RuntimeError, match="aborted"):
            result.result()
    cluster.resume_nodes("builder-0")
    gateway.upload_images(live_images[4:])
    assert "Imported 40000 images" in cluster.run_cli(*command)

    def check_images():
        position = gateway.delete_images([10**7])
        assert sum(gateway.count_images(position)) == IMAGE_COUNT
        for image_id in (100, IMAGE_COUNT - 100):
            assert gateway.send_request("GET", f"/v1/images/{image_id}").status == 404
        oldest, newest = (assert_in_its_range(gateway, i, position) for i in copied_ids)
        age = datetime.now(UTC) - datetime.fromisoformat(oldest["uploaded_at"])
        assert round(age / timedelta(days=1)) == span_days
        for index, image in enumerate(live_images):
            record = assert_in_its_range(gateway, image["image_id"], position)
            assert record["tier"] == ("cold" if has_handoff and index < 2 else "hot")
            assert record["merchant_id"] == str(LIVE_MERCHANT_ID)
            hit_ids = find_ids(gateway, image, position, uploaded_after=newest["uploaded_at"])
            assert hit_ids[0] == image["image_id"]
        for image, live_id in zip(copies, (10**6, 10**6 + 1), strict=True):
            hits = gateway.search_vector(image["vector"], min_log_position=position)["hits"]
            assert {int(hit["image_id"]) for hit in hits[:2]} == {live_id, image["image_id"]}
            if hits[0]["score"] == hits[1]["score"]:
                assert hits[0]["image_id"] == str(live_id)

    check_images()
    before_time = datetime.now(UTC) - timedelta(days=span_days / 8)
    gateway.call_endpoint("POST", "/v1/admin/handoff", {"before_time": before_time.isoformat()})
    gateway.run_rebuild()
    assert abs(gateway.count_images()[0] - (3 if has_handoff else IMAGE_COUNT / 8)) < 10
    check_images()


def test_watermark_inside_the_uploads_before_an_import_divides_their_times(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([LIVE_MERCHANT_ID], mode="public")
    image_ids = range(10**6, 10**6 + 4)
    positions, times = [], []
    for image_id in image_ids:
        image = make_image(image_id, merchant_id=LIVE_MERCHANT_ID)

        def upload_at_later_time(image=image):
            position = gateway.upload_images([image])
            gateway.count_images(position)
            time = gateway.call_endpoint("GET", f"/v1/images/{image['image_id']}")["uploaded_at"]
            return time not in times and (position, time)

        position, time = wait_until(upload_at_later_time, "a distinct upload time")
        positions.append(position)
        times.append(time)
    gateway.run_handoff(positions[1])
    cluster.run_cli("import", "--synthetic=0:2000", "--span-days=100")
    for index in (1, 2):
        gateway.run_handoff(positions[index])
        cold, hot = get_ranges(gateway, gateway.delete_images([10**7]))
        assert (cold["tier"], hot["tier"]) == ("cold", "hot")
        assert cold["to_time"] == hot["from_time"] == times[index]
        assert hot["to_time"] >= times[-1]


def test_later_import_needs_as_uploads(cluster):
    cluster.run_cli("import", "--synthetic=0:2000")
    cluster.gateway.delete_images([5])
    assert "already imported" in cluster.run_cli("import", "--synthetic=0:2000")
    with pytest.raises(RuntimeError, match="--as-uploads"):
        cluster.run_cli("import", "--synthetic=0:3000")
    assert sum(cluster.gateway.count_images(cluster.gateway.delete_images([10**7]))) == 1999
    cluster.run_cli("import", "--synthetic=0:3000", "--as-uploads")
    assert sum(cluster.gateway.count_images(cluster.gateway.delete_images([10**7]))) == 2999
    cluster.run_cli("import", "--synthetic=0:3000", "--as-uploads", "--overwrite")
    assert sum(cluster.gateway.count_images(cluster.gateway.delete_images([10**7]))) == 3000
