"""keep_unchanged after an append, and during a first import."""

import numpy as np

from tests.harness.images import make_images, make_vector
from tests.integration.scenarios import assert_found, fill_tiers
from tests.integration.test_import_append import append_rows, make_old_images
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options
from tests.integration.test_keep_unchanged import get_uploads, keep_images


def test_keeping_an_appended_image_does_not_restore_its_removed_copy(cluster, tmp_path):
    gateway = cluster.gateway
    rows = make_old_images([1, 2], product_id=5)
    # The first import's row files reflect no record, so each reader replays both replacements.
    other_rows = make_old_images(range(10, 100))  # They keep the append below the merge ratio.
    cluster.run_cli(*write_options(tmp_path, jsonl=rows + other_rows), "--merchant-mode=public")
    base_position = keep_images(gateway, 5, rows[:1])
    appended = make_old_images([2], product_id=5, vector=make_vector(999))
    assert append_rows(cluster, tmp_path, appended, "--base-position", base_position) == (1, 0, 0)
    position = keep_images(gateway, 5, [rows[0], *appended])
    cluster.run_cli("export", "--output", tmp_path / "export")
    assert sum(len(np.load(path)) for path in (tmp_path / "export").glob("*.npy")) == 92
    gateway.run_rebuild()
    assert gateway.count_images(position) == (0, 92)
    assert_found(gateway, appended, position, min_score=0.99)
    assert gateway.search_until_complete(rows[1]["vector"], min_score=0.99)["hits"] == []


def test_replacement_applies_during_a_first_import(cluster, tmp_path):
    gateway = cluster.gateway
    before = get_uploads(gateway, 5, fill_tiers(cluster, [], make_images([1, 2], product_id=5)))
    rows = [*make_old_images([3, 4], product_id=5), *make_old_images([9])]
    with hold_import(cluster, write_options(tmp_path, jsonl=rows)) as process:
        wait_for_writes(gateway)
        position = keep_images(gateway, 5, make_images([1, 3]))
    assert process.returncode == 0
    last_position = wait_for_writes(gateway)
    after = get_uploads(gateway, 5, last_position)
    assert (after.keys(), after[1], after[3][1]) == ({1, 3}, before[1], position - 1)
    assert gateway.count_images(last_position) == (2, 1)
