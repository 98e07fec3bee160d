"""A query between a sparse cluster and the dense rows, but nearer to those, loses later hits."""

from tests.integration.test_query_between_regions import measure_recall_between_regions
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="the search for the later hits does not cover both regions")
def test_hot_tier_finds_the_later_hits_in_a_second_region(cluster):
    recall = measure_recall_between_regions(cluster, dense_weight=1.15)
    check_promise(recall >= 0.96, f"recall={recall:.3f} is below 0.96")
