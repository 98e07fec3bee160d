"""The kinds of search whose recall is measured, each with its exact results.

match, no match        A new photo of a stored product, or of an absent one.
random vector          A random unit vector.
limit 100              The recall of 100 products.
small limit            `limit` is 1 to 3.
other background       A stored photo, moved by up to the difference of two categories' means.
time range             `uploaded_after` selects the last quarter of the images, at most 200,000.
sees a tenth           Nine of ten merchants are hidden.
named merchants        `merchant_ids` has 1 to 20 entries.
other categories       `category_ids` omits the best match's category, or names one other.
                       A category is a region of the vectors.
fifth page             The fifth page of 100, through `exclude_product_ids`.
hidden neighborhood    The merchants of the 100 nearest products block the buyer.
delisted neighborhood  The 100 nearest products are delisted, and 1,000 for every tenth query.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .corpus import DIMENSION, QUERY_COUNT, Corpus, Vectors, has_match, normalize_vectors
from .exact import Scores, Truth, compute_scores, find_nearest_products

Json = dict[str, Any]
RowMask = NDArray[np.bool_]
# Returns a search's fields and the rows that it must not return, given its index and scores.
Restriction = Callable[[int, Scores], tuple[Json, RowMask | None]]

BUYER = {"id": 0, "region": "DE"}
RESTRICTED_REGION = "XR"
NEIGHBORHOOD_SIZE = 100
PAGE_SIZE = 100
MAX_TIME_RANGE_ROWS = 200_000


@dataclass
class QueryClass:
    name: str
    requests: list[Json] = field(default_factory=list)
    truths: list[Truth] = field(default_factory=list)
    # Rules that affect no other class.
    visibility_changes: list[Json] = field(default_factory=list)
    # Delisted only while this class runs.
    delisted_product_ids: list[int] = field(default_factory=list)
    # Each page excludes the products of the earlier ones. Only the last page is graded.
    page_count: int = 1
    # If set, `uploaded_after` is the upload time of the row with this index.
    uploaded_after_row: int | None = None

    def add_searches(self, corpus: Corpus, queries: Vectors, restrict: Restriction) -> "QueryClass":
        for index, scores in enumerate(compute_scores(corpus, queries)):
            fields, is_hidden = restrict(index, scores)
            request = {"vector": queries[index].tolist(), "buyer": BUYER, "limit": 10} | fields
            if is_hidden is not None:
                scores[is_hidden] = -np.inf
            self.requests.append(request)
            self.truths.append(find_nearest_products(corpus, scores, request["limit"]))
        return self


def make_tenth_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """Nine in ten merchants exclude the buyer's region."""
    merchant_ids = np.unique(corpus.merchant_ids)
    hidden_ids = merchant_ids[np.arange(len(merchant_ids)) % 10 != 9]
    is_hidden = np.isin(corpus.merchant_ids, hidden_ids)
    changes = [
        {"merchant_id": merchant_id, "exclude_regions": [RESTRICTED_REGION]}
        for merchant_id in hidden_ids.tolist()
    ]
    fields = {"buyer": BUYER | {"region": RESTRICTED_REGION}}
    query_class = QueryClass("sees a tenth", visibility_changes=changes)
    return query_class.add_searches(corpus, queries, lambda *_: (fields, is_hidden))


def make_merchant_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """Each search names 1 to 20 merchants, large ones more often."""
    random = np.random.default_rng(0)

    def select_merchants(index: int, _: Scores) -> tuple[Json, RowMask]:
        merchant_ids = np.unique(random.choice(corpus.merchant_ids, 1 + index % 20))
        return {"merchant_ids": merchant_ids.tolist()}, ~np.isin(corpus.merchant_ids, merchant_ids)

    return QueryClass("named merchants").add_searches(corpus, queries, select_merchants)


def make_hidden_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """The merchants of the nearest products block the buyer."""
    query_class = QueryClass("hidden neighborhood")

    def block_buyer(index: int, scores: Scores) -> tuple[Json, RowMask]:
        rows = find_nearest_products(corpus, scores, NEIGHBORHOOD_SIZE).ranked_rows
        merchant_ids = np.unique(corpus.merchant_ids[rows])
        query_class.visibility_changes += [
            {"merchant_id": merchant_id, "block_buyers": [index + 1]}
            for merchant_id in merchant_ids.tolist()
        ]
        return {"buyer": BUYER | {"id": index + 1}}, np.isin(corpus.merchant_ids, merchant_ids)

    return query_class.add_searches(corpus, queries, block_buyer)


def make_delisted_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """The nearest 100 products of each query are delisted, and 1,000 of every tenth."""
    rows = [
        find_nearest_products(
            corpus, scores, NEIGHBORHOOD_SIZE * (10 if index % 10 == 9 else 1)
        ).ranked_rows
        for index, scores in enumerate(compute_scores(corpus, queries))
    ]
    product_ids = np.unique(corpus.product_ids[np.concatenate(rows)])
    is_delisted = np.isin(corpus.product_ids, product_ids)
    query_class = QueryClass("delisted neighborhood", delisted_product_ids=product_ids.tolist())
    return query_class.add_searches(corpus, queries, lambda *_: ({}, is_delisted))


def make_category_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """A search omits the category of its best match, or names one other category."""
    all_ids = np.unique(corpus.category_ids)

    def select_categories(index: int, scores: Scores) -> tuple[Json, RowMask]:
        category_ids = all_ids[all_ids != corpus.category_ids[np.argmax(scores)]]
        if index % 2 == 1:
            category_ids = category_ids[[index // 2 % len(category_ids)]]
        return {"category_ids": category_ids.tolist()}, ~np.isin(corpus.category_ids, category_ids)

    return QueryClass("other categories").add_searches(corpus, queries, select_categories)


def make_page_class(queries: Vectors) -> QueryClass:
    """The truths depend on the earlier pages, so the measurement computes them."""
    requests = [{"vector": query.tolist(), "buyer": BUYER, "limit": PAGE_SIZE} for query in queries]
    return QueryClass("fifth page", requests, page_count=5)


def make_time_class(corpus: Corpus, queries: Vectors) -> QueryClass:
    """The cluster assigns the upload times, so the measurement computes the truths."""
    requests = [{"vector": query.tolist(), "buyer": BUYER, "limit": 10} for query in queries]
    row_index = len(corpus.vectors) - min(len(corpus.vectors) // 4, MAX_TIME_RANGE_ROWS)
    return QueryClass("time range", requests, uploaded_after_row=row_index)


def make_background_class(corpus: Corpus, query_count: int) -> QueryClass:
    """A stored photo moves by up to the difference between the means of two categories."""
    random = np.random.default_rng(0)
    rows = random.integers(len(corpus.vectors), size=max(query_count, QUERY_COUNT))
    photos = corpus.vectors[rows]
    category_ids, categories = np.unique(corpus.category_ids[rows], return_inverse=True)
    means = np.array(
        [photos[categories == index].mean(axis=0) for index in range(len(category_ids))]
    )
    offsets = random.choice(means, query_count) - means[categories[:query_count]]
    weights = random.uniform(0.3, 1, (query_count, 1))
    queries = normalize_vectors(photos[:query_count] + weights * offsets)
    return QueryClass("other background").add_searches(corpus, queries, lambda *_: ({}, None))


def make_query_classes(corpus: Corpus, query_count: int) -> Iterator[QueryClass]:
    """Use the corpus's last queries, because indexes are tuned on its first."""
    is_stored = has_match(len(corpus.queries))
    stored = corpus.queries[is_stored][-query_count:]
    absent = corpus.queries[~is_stored][-query_count:]
    mixed = corpus.queries[-query_count // 2 :]
    random_vectors = np.random.default_rng(0).normal(size=(query_count // 2, DIMENSION))

    yield QueryClass("match").add_searches(corpus, stored, lambda *_: ({}, None))
    yield QueryClass("no match").add_searches(corpus, absent, lambda *_: ({}, None))
    yield QueryClass("random vector").add_searches(
        corpus, normalize_vectors(random_vectors), lambda *_: ({}, None)
    )
    yield QueryClass("limit 100").add_searches(corpus, mixed, lambda *_: ({"limit": 100}, None))
    yield QueryClass("small limit").add_searches(
        corpus, mixed, lambda index, _: ({"limit": 1 + index % 3}, None)
    )
    yield make_background_class(corpus, query_count // 2)
    yield make_time_class(corpus, mixed)
    yield make_tenth_class(corpus, mixed)
    yield make_merchant_class(corpus, mixed)
    yield make_category_class(corpus, mixed)
    yield make_page_class(mixed[: len(mixed) // 3])
    yield make_hidden_class(corpus, mixed)
    # At most about a fifth of the rows are delisted.
    yield make_delisted_class(corpus, mixed[: max(len(corpus.vectors) // 1000, 20)])
