"""deploy/alerts.yml, evaluated by Prometheus's own rule tester.

Each rule must be silent on healthy series, and on faulty ones until its duration has passed.
"""

import json
import re
import shutil

import pytest

from tests.harness.processes import REPOSITORY_ROOT, run_command

RULES_PATH = REPOSITORY_ROOT / "deploy/alerts.yml"
INTERVAL_S = 15
FAULT_START_S = 1800
SAMPLE_COUNT = FAULT_START_S // INTERVAL_S


def make_gauge(healthy, faulty):
    return f"{healthy}x{SAMPLE_COUNT - 1} {faulty}x{2 * SAMPLE_COUNT}"


def make_counter(healthy_step, faulty_step):
    """The steps are per sample."""
    start = healthy_step * (SAMPLE_COUNT - 1) + faulty_step
    return f"0+{healthy_step}x{SAMPLE_COUNT - 1} {start}+{faulty_step}x{2 * SAMPLE_COUNT}"


def make_latencies(tiers, limit_s):
    """With the fault, a fifth of the searches take longer than `limit_s`."""
    name = "kestrel_search_duration_seconds_bucket"
    return {
        f'{name}{{tiers="{tiers}",le="{limit_s}"}}': make_counter(995, 800),
        f'{name}{{tiers="{tiers}",le="0.4"}}': make_counter(1000, 1000),
        f'{name}{{tiers="{tiers}",le="+Inf"}}': make_counter(1000, 1000),
    }


def make_gateway_views(name, labels, healthy, faulty):
    """One gateway reports the fault from the start, which alone must not fire the alert."""
    return {
        f'{name}{{instance="a",{labels}}}': make_gauge(faulty, faulty),
        f'{name}{{instance="b",{labels}}}': make_gauge(healthy, faulty),
    }


# Alert -> (seconds from the fault to the alert, its labels besides the severity, the series).
CASES = {
    "GatewayDown": (
        60,
        'instance="a",job="kestrel"',
        {
            'up{job="kestrel",instance="a"}': make_gauge(1, 0),
            'up{job="other",instance="a"}': make_gauge(0, 0),
        },
    ),
    "LogUnavailable": (15, "", make_gateway_views("kestrel_log_reachable", "", 1, 0)),
    "LogWaitsForMember": (
        15,
        'node="log-1"',
        {
            'kestrel_log_awaited_member{node="log-1"}': f"_x{SAMPLE_COUNT} 1x{SAMPLE_COUNT}",
        },
    ),
    "RoleUnavailable": (
        60,
        'role="hot"',
        make_gateway_views("kestrel_role_ready_nodes", 'role="hot"', 2, 0),
    ),
    "StoreError": (120, "", {'kestrel_problems{code="store_error"}': make_gauge(0, 1)}),
    "DataCorrupt": (60, "", {'kestrel_problems{code="corruption"}': make_gauge(0, 1)}),
    "CorruptionDetected": (
        0,
        'node="cold-0"',
        {
            'kestrel_node_cold_corrupt_segments_total{node="cold-0"}': make_gauge(0, 1),
            'kestrel_node_hot_corrupt_segments_total{node="hot-0"}': make_gauge(3, 3),
        },
    ),
    "BuildFailing": (1800, "", {'kestrel_problems{code="build_failing"}': make_gauge(0, 1)}),
    "NodeNotReady": (
        120,
        'node="hot-0",role="hot"',
        make_gateway_views("kestrel_node_ready", 'node="hot-0",role="hot"', 1, 0),
    ),
    "VisibilityStateStale": (
        15,
        'instance="a"',
        {
            'kestrel_gateway_staleness_seconds{instance="a"}': make_gauge(0.5, 2.5),
        },
    ),
    "ReadsRefused": (60, "", {"kestrel_refused_reads_total": make_counter(0, 1)}),
    "NodeLagging": (
        60,
        'node="hot-0"',
        {
            'kestrel_node_lag_seconds{node="hot-0",role="hot"}': make_gauge(0.2, 1.5),
            'kestrel_node_lag_seconds{node="builder-0",role="builder"}': make_gauge(9, 9),
        },
    ),
    "PartialAnswers": (
        120,
        "",
        {
            "kestrel_partial_searches_total": make_counter(5, 1000),
            'kestrel_search_duration_seconds_count{tiers="hot"}': make_counter(8000, 8000),
            'kestrel_search_duration_seconds_count{tiers="all"}': make_counter(2000, 2000),
        },
    ),
    "HotSearchSlow": (300, "", make_latencies("hot", 0.05)),
    "ColdSearchSlow": (300, "", make_latencies("all", 0.15)),
    "ExtraAttemptsHigh": (
        600,
        "",
        {
            "kestrel_search_extra_attempts_total": make_counter(50, 500),
            "kestrel_search_attempts_total": make_counter(1000, 1000),
        },
    ),
    "RecallLow": (
        900,
        'tier="cold"',
        {
            f'kestrel_search_recall{suffix}{{tier="{tier}"}}': values
            for tier, sample_count in (("cold", 100), ("hot", 10))
            for suffix, values in (
                ("", make_gauge(0.94, 0.92)),
                ("_standard_error", make_gauge(0.01, 0.01)),
                ("_samples", make_gauge(sample_count, sample_count)),
            )
        },
    ),
    "HotHeadroomLow": (
        300,
        "",
        {
            "kestrel_hot_headroom_images": make_gauge(100, 40),
            "kestrel_hot_capacity_images": make_gauge(1000, 1000),
        },
    ),
    "BuildStalled": (300, "", {"kestrel_oldest_build_age_seconds": make_gauge(20_000, 22_000)}),
    "ReplicasMissing": (
        600,
        'tier="cold"',
        make_gateway_views("kestrel_missing_replicas", 'tier="cold"', 0, 1),
    ),
    "PartitionUnavailable": (
        30,
        'tier="hot"',
        make_gateway_views("kestrel_unavailable_partitions", 'tier="hot"', 0, 1),
    ),
    "DiskSpaceLow": (
        300,
        'node="log-0"',
        {
            'kestrel_node_disk_free_bytes{node="log-0"}': make_gauge(11 * 10**9, 9 * 10**9),
        },
    ),
}


def test_every_rule_has_a_case():
    assert set(re.findall(r"alert: Kestrel(\w+)", RULES_PATH.read_text())) == set(CASES)


@pytest.mark.skipif(not shutil.which("promtool"), reason="see scripts/install-promtool.sh")
@pytest.mark.parametrize("name", CASES)
def test_alert_fires_when_its_duration_has_passed(name, tmp_path):
    delay_s, labels, series = CASES[name]
    firing = f'ALERTS{{alertname="Kestrel{name}",alertstate="firing"}}'
    alert_time_s = FAULT_START_S + delay_s
    expression = f"sum without (alertname, alertstate, severity) ({firing})"
    checks = [
        {"expr": f"count_over_time({firing}[1d])", "eval_time": f"{alert_time_s - INTERVAL_S}s"},
        {
            "expr": expression,
            "eval_time": f"{alert_time_s}s",
            "exp_samples": [{"labels": f"{{{labels}}}", "value": 1}],
        },
    ]
    test = {
        "interval": f"{INTERVAL_S}s",
        "input_series": [{"series": key, "values": values} for key, values in series.items()],
        "promql_expr_test": checks,
    }
    document = {
        "rule_files": [str(RULES_PATH)],
        "evaluation_interval": f"{INTERVAL_S}s",
        "tests": [test],
    }
    (tmp_path / "test.yml").write_text(json.dumps(document))
    assert "SUCCESS" in run_command("promtool", "test", "rules", tmp_path / "test.yml")
