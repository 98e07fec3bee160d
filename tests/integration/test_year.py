"""A short run of the simulated year, bench/lifecycle/year.py."""

from bench.lifecycle.year import Scale, list_violations, run_months


def test_resources_stay_bounded_while_the_hot_tier_turns_over(tmp_path):
    scale = Scale(
        monthly_image_count=10_000,
        partition_max_rows=95_000,  # Each of two cold partitions grows from 75,000 to 99,000.
        handoffs_per_month=1,
        recall_timeout_s=2,
    )

    months = list(run_months(tmp_path / "cluster", scale, month_count=5))

    assert [violation for month in months for violation in list_violations(month)] == []
    assert months[-1].cold_partitions > months[0].cold_partitions
