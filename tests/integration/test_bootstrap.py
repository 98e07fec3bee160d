"""Only `kestrel bootstrap`, `restore` and `local` on a new directory permit a new log."""

import shutil

import pytest

from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers


class UnpermittedCluster(ServedCluster):
    """Starts its nodes without a permit, and does not wait for them."""

    def bootstrap_cluster(self):
        pass

    def wait_until_ready(self):
        pass


class CopiedStoreCluster(ServedCluster):
    """Copies the store before the first start."""

    def bootstrap_cluster(self):
        super().bootstrap_cluster()
        shutil.copytree(self.directory / "store", self.directory / "copy")


def wait_for_log_text(cluster, text):
    paths = [cluster.get_log_path(name) for name in cluster.get_node_names("log")]
    wait_until(lambda: any(text in path.read_text() for path in paths), f"the message '{text}'")


def test_new_cluster_waits_for_bootstrap_which_works_once(start_cluster):
    cluster = start_cluster(cluster_type=UnpermittedCluster)
    wait_for_log_text(cluster, "run `kestrel bootstrap`")
    with pytest.raises(RuntimeError, match="run `kestrel bootstrap`"):
        cluster.run_cli("status")
    assert not (cluster.directory / "store").exists()
    cluster.run_cli("bootstrap")
    ServedCluster.wait_until_ready(cluster)
    with pytest.raises(RuntimeError, match="already held"):
        cluster.run_cli("bootstrap")


def test_only_the_original_configuration_creates_no_second_log(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, [], make_images(range(10)))
    cluster.stop_cluster()
    volume_names = ("nodes", "store")
    for name in volume_names:
        (cluster.directory / name).rename(tmp_path / name)
        (cluster.directory / name).mkdir()
    shutil.rmtree(cluster.directory / "state", ignore_errors=True)  # Release 0.4.0 wrote it.
    cluster.start_nodes(*cluster.nodes)
    wait_for_log_text(cluster, "every log replica is empty")
    assert not cluster.gateway.is_ready()
    assert list((cluster.directory / "store").iterdir()) == []

    cluster.stop_cluster()
    for name in volume_names:
        shutil.rmtree(cluster.directory / name)
        (tmp_path / name).rename(cluster.directory / name)
    cluster.start_cluster()
    assert cluster.gateway.count_images() == (10, 0)


def test_log_refuses_a_copy_of_the_store_that_holds_the_permit(start_cluster):
    cluster = start_cluster(cluster_type=CopiedStoreCluster)
    cluster.stop_cluster()
    shutil.rmtree(cluster.directory / "store")
    (cluster.directory / "copy").rename(cluster.directory / "store")
    cluster.start_nodes(*cluster.get_node_names("log"))
    wait_for_log_text(cluster, "outdated copy")
    assert not (cluster.directory / "store/log/id").exists()


def test_local_repeats_only_a_failed_bootstrap(cluster, tmp_path):
    new = LocalCluster(tmp_path / "new")
    command = [new.binary, "local", "--init-only", "--data-dir", new.directory]
    with pytest.raises(RuntimeError, match="another cluster"):
        run_command(*command, f"--set=store.url={cluster.directory}/store")
    run_command(*command, f"--set=store.url={tmp_path}/store")
    (tmp_path / "store/log/permit").unlink()
    run_command(*command)
    assert not (tmp_path / "store/log/permit").exists()
