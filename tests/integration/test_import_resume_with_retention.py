"""A first import with --versions keeps the log's records until its command has succeeded."""

import pytest

from tests.integration.test_import_append import list_images, make_old_images
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options
from tests.integration.test_log_expiry import SETTINGS, wait_for_expiry
from tests.integration.test_site_loss import wait_for_metric
from tests.integration.test_versions import put_images


def kill_import_over_lower_version(cluster, directory):
    """Return the command's arguments."""
    cluster.gateway.change_visibility([1], mode="public")
    assert put_images(cluster.gateway, 5, [1], version=4).status == 200
    arguments = write_options(
        directory,
        jsonl=make_old_images([2], product_id=5),
        versions=[{"type": "images", "id": 5, "version": 10}],
    )
    with hold_import(cluster, arguments) as process:
        process.kill()
    return arguments


@pytest.mark.parametrize("has_retention", [False, True])
def test_repeated_import_supersedes_the_lower_version(cluster, tmp_path, has_retention):
    arguments = kill_import_over_lower_version(cluster, tmp_path)
    cluster.gateway.wait_for_builds()
    if has_retention:
        position = wait_for_writes(cluster.gateway)
        cluster.stop_cluster()
        cluster.settings = {**cluster.settings, **SETTINGS}
        cluster.start_cluster()
        # Without the pin, this checkpoint lets the records expire.
        wait_for_metric(cluster, "log_checkpoint_position", position)
    cluster.run_cli(*arguments)
    assert set(list_images(cluster.gateway)) == {2}
    if has_retention:
        wait_for_expiry(cluster, position)
        with pytest.raises(RuntimeError, match="the log has expired through position"):
            cluster.run_cli(*arguments)
        assert set(list_images(cluster.gateway)) == {2}
