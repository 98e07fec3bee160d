"""A small run of the recall suite, bench/recall."""

import numpy as np
import pytest

from bench.recall.sources import GENERATED_SHAPES
from bench.recall.suite import MAX_LOW_RECALL_SHARE, MIN_RECALL, measure_corpus

# One stage of a class has as few as 40 queries, so only the mean of the stages meets MIN_RECALL.
MIN_STAGE_RECALL = 0.93


@pytest.mark.parametrize("name", GENERATED_SHAPES)
def test_recall_holds_in_every_class_and_stage(name, tmp_path):
    corpus = GENERATED_SHAPES[name](np.random.default_rng(2), 40_000)

    measurements = list(measure_corpus(corpus, tmp_path / "cluster", 200, partition_count=3))

    assert len(measurements) == 4 * 8
    assert [row for row in measurements if row.recall < MIN_STAGE_RECALL] == []
    for query_class in {row.query_class for row in measurements}:
        stages = [row for row in measurements if row.query_class == query_class]
        assert np.mean([row.recall for row in stages]) >= MIN_RECALL, stages
    assert np.mean([row.low_recall_share for row in measurements]) < MAX_LOW_RECALL_SHARE
