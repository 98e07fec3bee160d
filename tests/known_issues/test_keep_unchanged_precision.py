"""keep_unchanged, and a vector that differs in its float16 form but not in its 12-bit code."""

import numpy as np
import pytest

from tests.harness.images import make_image, make_vector
from tests.integration.scenarios import fill_tiers
from tests.integration.test_keep_unchanged import keep_images
from tests.known_issues.expectation import check_promise, known_issue

PRECISION_ISSUE = known_issue(reason="a hot index stores only the 12-bit code of a vector")


def normalize_vector(vector):
    return (np.array(vector) / np.linalg.norm(vector)).astype(np.float16)


@pytest.mark.parametrize("tier", ["cold", pytest.param("hot", marks=PRECISION_ISSUE)])
def test_smallest_change_replaces_the_vector(cluster, tmp_path, tier):
    old_vector = normalize_vector([0, *make_vector(1)[1:]])
    new_vector = old_vector.copy()
    new_vector[0] = np.finfo(np.float16).smallest_subnormal
    images = [make_image(1, vector=old_vector.tolist())]
    fill_tiers(cluster, *((images, []) if tier == "cold" else ([], images)))
    keep_images(cluster.gateway, 1, [make_image(1, vector=new_vector.tolist())])

    cluster.run_cli("export", "--output", tmp_path / "export")
    (exported,) = np.concatenate([np.load(path) for path in tmp_path.glob("export/*.npy")])
    assert exported.tolist() in (old_vector.tolist(), new_vector.tolist())
    check_promise(exported.tolist() == new_vector.tolist(), "the export has the old vector")
