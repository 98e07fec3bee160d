"""Exact float32 search by product."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .corpus import Corpus, Ids, Vectors

TIE_TOLERANCE = 1e-5
# The precision of stored vectors: no search can order two scores that differ by less.
BEST_MATCH_TOLERANCE = 1e-4
SCORE_BLOCK_BYTES = 1 << 30

Scores = NDArray[np.float32]


@dataclass
class Truth:
    """The nearest products of one query."""

    ranked_rows: NDArray[np.int64]  # The best row of each, nearest first.
    tied_product_ids: Ids  # Those products, and all that tie with the last.
    best_product_ids: Ids  # All that tie with the first.

    def lacks_best_match(self, product_ids: Ids) -> bool:
        return len(self.ranked_rows) > 0 and not np.isin(product_ids, self.best_product_ids).any()

    def compute_recall(self, product_ids: Ids) -> float:
        if len(self.ranked_rows) == 0:
            return float(len(product_ids) == 0)
        correct_count = np.isin(np.unique(product_ids), self.tied_product_ids).sum()
        return float(correct_count / len(self.ranked_rows))


def compute_scores(corpus: Corpus, queries: Vectors) -> Iterator[Scores]:
    """Yield each query's score for every row."""
    block_size = max(SCORE_BLOCK_BYTES // (4 * len(corpus.vectors)), 1)
    for start in range(0, len(queries), block_size):
        yield from queries[start : start + block_size] @ corpus.vectors.T


def find_nearest_products(corpus: Corpus, scores: Scores, limit: int) -> Truth:
    """A row with the score -inf is invisible."""
    sample = np.sort(scores[:: max(len(scores) // 4096, 1)])[::-1]
    rank = 1
    while True:
        is_exhaustive = rank >= len(sample) or sample[rank] == -np.inf
        rows = np.flatnonzero(scores > -np.inf if is_exhaustive else scores >= sample[rank])
        rows = rows[np.argsort(-scores[rows], kind="stable")]
        first_indexes = np.unique(corpus.product_ids[rows], return_index=True)[1]
        ranked_rows = rows[np.sort(first_indexes)[:limit]]
        if len(ranked_rows) == limit or is_exhaustive:
            break
        rank *= 4

    def find_tied_products(rank: int, tolerance: float) -> Ids:
        bound = scores[ranked_rows[rank]] - tolerance if len(ranked_rows) else np.inf
        return np.unique(corpus.product_ids[scores >= bound])

    return Truth(
        ranked_rows,
        find_tied_products(-1, TIE_TOLERANCE),
        find_tied_products(0, BEST_MATCH_TOLERANCE),
    )
