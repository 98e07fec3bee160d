"""The projection that is fitted on pairs of photos."""

import numpy as np
import pytest

from kestrel_search import Projection

FEATURE_COUNT = 200
PAIR_COUNT = 1000


def make_pairs(seed, pair_count=PAIR_COUNT):
    """The features that vary most describe the photo, and only the others the item."""
    random = np.random.default_rng(seed)
    items = random.normal(size=(pair_count, FEATURE_COUNT))
    deviations = np.repeat([5, 0.3], FEATURE_COUNT // 2)
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(FEATURE_COUNT,) * 2))[0]
    return [(items + deviations * random.normal(size=items.shape)) @ rotation + 3 for _ in range(2)]


def measure_accuracy(projection):
    catalog, queries = map(projection.project_features, make_pairs(seed=2))
    scores = queries @ (catalog / np.linalg.norm(catalog, axis=1, keepdims=True)).T
    return np.mean(scores.argmax(axis=1) == np.arange(PAIR_COUNT))


@pytest.mark.parametrize("pair_count", [300, PAIR_COUNT])
def test_pairs_find_other_items_that_principal_components_miss(pair_count):
    catalog, buyer = make_pairs(1, pair_count)
    components = np.linalg.eigh(np.cov(catalog.T))[1][:, -64:]
    assert measure_accuracy(Projection(catalog.mean(axis=0), components)) < 0.05
    assert measure_accuracy(Projection.fit_pairs(catalog, buyer)) > 0.9


def test_saved_projection_gives_the_same_vectors_and_fingerprint(tmp_path):
    catalog, buyer = make_pairs(1)
    projection = Projection.fit_pairs(catalog, buyer)
    projection.save_file(tmp_path / "projection")
    loaded = Projection.load_file(tmp_path / "projection")
    assert loaded.project_features(catalog[0].tolist()).shape == (64,)
    assert np.array_equal(loaded.project_features(buyer), projection.project_features(buyer))
    assert loaded.compute_fingerprint() == projection.compute_fingerprint()
    other = Projection.fit_pairs(catalog[1:], buyer[1:])
    assert other.compute_fingerprint() != projection.compute_fingerprint()
    with pytest.raises(ValueError, match="expected 200 columns"):
        projection.project_features(catalog[:, :1])


@pytest.mark.parametrize(
    ("select_pairs", "expected_message"),
    [
        (lambda catalog, buyer: (catalog, buyer[:1]), "equal shape"),
        (lambda catalog, buyer: (catalog[:99], buyer[:99]), "at least 100 pairs"),
        (lambda catalog, buyer: (catalog[:, :63], buyer[:, :63]), "64 features"),
        (lambda catalog, buyer: (catalog, catalog), "two photos"),
        (lambda catalog, buyer: (catalog, buyer * np.nan), "buyer_features must have only finite"),
    ],
)
def test_unusable_pairs_are_refused(select_pairs, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        Projection.fit_pairs(*select_pairs(*make_pairs(1)))
