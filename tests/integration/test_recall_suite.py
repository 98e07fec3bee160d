"""A small run of the recall suite, bench/recall."""

from contextlib import closing

import numpy as np
import pytest

from bench.recall.query_classes import make_category_class, make_page_class, make_query_classes
from bench.recall.sources import GENERATED_SHAPES
from bench.recall.suite import (
    MAX_LOW_RECALL_SHARE,
    MAX_MISSING_BEST_SHARE,
    MIN_RECALL,
    measure_corpus,
)

# One stage of a class has as few as 40 queries, so only the mean of the stages meets MIN_RECALL.
MIN_STAGE_RECALL = 0.93


@pytest.mark.parametrize("name", GENERATED_SHAPES)
def test_recall_holds_in_every_class_and_stage(name, tmp_path):
    corpus = GENERATED_SHAPES[name](np.random.default_rng(2), 40_000)

    query_classes = list(make_query_classes(corpus, 200))

    measurements = list(measure_corpus(corpus, tmp_path / "cluster", query_classes, 3))

    assert len(measurements) == 4 * 13
    assert [row for row in measurements if row.recall < MIN_STAGE_RECALL] == []
    for query_class in {row.query_class for row in measurements}:
        stages = [row for row in measurements if row.query_class == query_class]
        assert np.mean([row.recall for row in stages]) >= MIN_RECALL, stages
        # One query can exceed the target by itself.
        max_share = MAX_MISSING_BEST_SHARE + 1 / stages[0].query_count
        built_shares = [row.missing_best_share for row in stages if row.stage != "hot, uploaded"]
        assert np.mean(built_shares) < max_share, stages
        assert np.mean([row.missing_best_share for row in stages]) < max_share, stages
    assert np.mean([row.missing_best_share for row in measurements]) < MAX_MISSING_BEST_SHARE
    assert np.mean([row.low_recall_share for row in measurements]) < MAX_LOW_RECALL_SHARE


def measure_first_stage(corpus, query_class, directory):
    with closing(measure_corpus(corpus, directory, [query_class], partition_count=32)) as stages:
        return next(stages)


def test_later_pages_keep_their_best_match_in_many_partitions(tmp_path):
    corpus = GENERATED_SHAPES["one-photo"](np.random.default_rng(2), 100_000)
    query_class = make_page_class(corpus.queries[:200])

    measurement = measure_first_stage(corpus, query_class, tmp_path / "cluster")

    assert measurement.recall >= 0.99
    assert measurement.missing_best_share <= 0.01


def test_category_filters_keep_their_recall_in_many_partitions(tmp_path):
    corpus = GENERATED_SHAPES["drift"](np.random.default_rng(2), 100_000)
    query_class = make_category_class(corpus, corpus.queries[:600])

    measurement = measure_first_stage(corpus, query_class, tmp_path / "cluster")

    assert measurement.recall >= 0.985
