"""A bulk import follows the controller's settings, and needs no local disk."""

from tests.integration.test_import_state import wait_for_writes


def test_import_uses_the_age_limit_of_the_controller(start_cluster):
    cluster = start_cluster({"controller:handoff.age_days": 700})
    cluster.run_cli("import", "--synthetic=0:1000")
    assert cluster.gateway.count_images(wait_for_writes(cluster.gateway)) == (1000, 0)


def test_import_with_several_hot_partitions_needs_no_tmpdir(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster({"partition.max_rows": 8000})
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    cluster.run_cli("import", "--synthetic=0:12000", "--span-days=1")
    assert cluster.gateway.count_images(wait_for_writes(cluster.gateway)) == (12000, 0)
