"""A query near a sparse cluster has a few later hits among the dense rows."""

from tests.integration.test_query_between_regions import measure_recall_between_regions
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="the walk finds the best match and a near bound, so no scan seeks all hits")
def test_hot_tier_finds_the_later_hits_in_a_second_region(cluster):
    recall = measure_recall_between_regions(cluster, dense_weight=0.8)
    check_promise(recall >= 0.96, f"recall={recall:.3f} is below 0.96")
