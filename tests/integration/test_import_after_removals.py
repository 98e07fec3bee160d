"""No import restores what was erased, or what an expired record has deleted."""

import subprocess

import pytest

from tests.harness.images import make_image, make_images
from tests.harness.polling import wait_until
from tests.integration import erased_catalog as catalog
from tests.integration.scenarios import fill_tiers
from tests.integration.test_erasure import start_site
from tests.integration.test_import_append import (
    list_images,
    make_old_images,
    parse_counts,
    read_manifest,
    write_append,
)
from tests.integration.test_import_state import hold_import, write_options
from tests.integration.test_log_expiry import delete_record, start_expiring_cluster


@pytest.mark.parametrize("options", [("--append",), ("--as-uploads", "--overwrite")])
def test_export_from_before_an_erasure_restores_nothing(start_cluster, tmp_path, options):
    cluster = start_site(start_cluster, {"controller.gc_delay_s": 0})
    catalog.store_catalog(cluster.gateway)
    cluster.run_cli("export", "--output", tmp_path / "export")
    catalog.wait_until_done(cluster.gateway, catalog.request_erasure(cluster.gateway))
    cluster.run_cli("import", "--export", tmp_path / "export", *options)
    catalog.assert_rest_is_served(cluster)
    wait_until(
        lambda: not any((cluster.directory / "store/builds").glob("*-scan-*")),
        "the deletion of the import's sample of its input",
    )
    catalog.assert_erased(cluster.directory)


def test_erasure_during_an_append_removes_its_rows_from_every_file(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    gateway = cluster.gateway
    catalog.store_catalog(gateway)
    rows = [
        {name: value for name, value in image.items() if name != "attributes"}
        | {"image_id": 50_000 + index, "price": catalog.ERASED_PRICE}
        for index, image in enumerate(catalog.MERCHANT_IMAGES)
    ]
    with hold_import(cluster, write_append(tmp_path, [*rows, make_image(60_000)])) as process:
        erasure_id = catalog.request_erasure(gateway)
        catalog.wait_for_remaining(gateway, erasure_id, "import")
    assert process.returncode == 0
    catalog.wait_until_done(gateway, erasure_id)
    catalog.assert_rest_is_served(cluster, extra_image_count=1)
    catalog.assert_erased(cluster.directory)


def test_import_needs_a_retained_base_position(start_cluster, tmp_path):
    cluster = start_expiring_cluster(start_cluster)
    gateway = cluster.gateway
    fill_tiers(cluster, make_images([1]), make_images([2]))
    old_position = gateway.delist_products([3])
    delete_record(cluster, old_position)
    arguments = write_options(tmp_path, jsonl=make_old_images(range(1, 6)))
    for options in ((), ("--append",), ("--as-uploads",), ("--append", "--base-position=5")):
        with pytest.raises(RuntimeError, match="the log has expired through position"):
            cluster.run_cli(*arguments, *options)

    # Without a controller, no further record expires before the import has started.
    cluster.kill_nodes("controller-0")
    base_position = gateway.delete_images([4])
    gateway.delete_images([5])
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    command += ["--append", f"--base-position={base_position}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        wait_until(lambda: "import_preparation" in read_manifest(cluster), "the import's start")
        cluster.start_nodes("controller-0")
        assert parse_counts(process.communicate()[0]) == (2, 2, 1)
    delete_record(cluster, gateway.delete_images([6]))
    gateway.run_rebuild()
    listing = {key: image["listed"] for key, image in list_images(gateway).items()}
    assert listing == {1: True, 2: True, 3: False, 4: True}
