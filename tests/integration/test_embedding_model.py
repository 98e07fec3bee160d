"""The setting embedding.model keeps the vectors of another encoder out."""

import pytest

from kestrel_search import ApiError, Buyer, Client, Rules
from tests.harness.images import make_images, make_vector
from tests.harness.local_cluster import LocalCluster
from tests.harness.processes import run_command
from tests.integration.scenarios import fill_tiers
from tests.integration.test_site_loss import lose_site, start_site

VECTORS = [make_vector(1)]
BOTH_NAMES = '"first".*"second"'


def send_requests(client):
    """Yield the error of each kind of request with vectors, or None."""
    for send in (
        lambda: client.upload_images([1], 1, 1, VECTORS),
        lambda: client.replace_product_images(2, 1, [2], VECTORS),
        lambda: client.search(VECTORS[0], buyer=Buyer(7)),
    ):
        try:
            send()
            yield None
        except ApiError as error:
            yield error


def test_requests_exports_and_backups_of_another_model_are_refused(start_cluster, tmp_path):
    source = start_cluster({"embedding.model": "first"})
    clients = {
        model: Client(source.gateway.url, source.admin_key, model=model)
        for model in (None, "first", "second")
    }
    position = clients["second"].replace_rules(1, Rules("public"))
    for error in send_requests(clients["second"]):
        assert error.status == 409 and '"first"' in error.message and '"second"' in error.message
    assert source.gateway.count_images(position) == (0, 0)
    assert not any([*send_requests(clients[None]), *send_requests(clients["first"])])
    source.run_cli("export", "--output", tmp_path / "export")
    source.run_cli("backup", "--output", tmp_path / "backup")
    source.stop_cluster()

    target = start_cluster({"embedding.model": "second"})
    with pytest.raises(RuntimeError, match=BOTH_NAMES):
        target.run_cli("import", "--export", tmp_path / "export")
    target.run_cli("import", "--export", tmp_path / "export", "--allow-other-model")
    assert sum(target.gateway.count_images(target.gateway.delete_images([9]))) == 2
    target.stop_cluster()

    restored = LocalCluster(tmp_path / "restored")
    options = ("--data-dir", restored.directory, "--set=embedding.model=second")
    run_command(restored.binary, "local", "--init-only", *options)
    with pytest.raises(RuntimeError, match=BOTH_NAMES):
        restored.run_cli("restore", "--input", tmp_path / "backup")
    restored.run_cli("restore", "--input", tmp_path / "backup", "--allow-other-model")
    with restored:
        assert sum(restored.gateway.count_images()) == 2


def test_lost_store_of_another_model_is_refused(start_cluster, tmp_path):
    source = start_site(start_cluster, **{"embedding.model": "first"})
    store = lose_site(source, fill_tiers(source, [], make_images(range(5))))
    restored = LocalCluster(tmp_path / "restored")
    options = ("--data-dir", restored.directory, "--set=embedding.model=second")
    run_command(restored.binary, "local", "--init-only", *options)
    with pytest.raises(RuntimeError, match=BOTH_NAMES):
        restored.run_cli("restore", "--input", store)
    restored.run_cli("restore", "--input", store, "--allow-other-model")
    with restored:
        assert restored.gateway.count_images() == (5, 0)


def test_cluster_without_the_setting_accepts_any_model(cluster):
    client = Client(cluster.gateway.url, cluster.admin_key, model="first")
    client.replace_rules(1, Rules("public"))
    assert not any(send_requests(client))
