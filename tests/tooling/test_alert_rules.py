"""deploy/alerts.yml and the dashboard's queries, evaluated by Prometheus's own rule tester.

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


def make_replies(endpoint, status, healthy_percent):
    """With the fault, every reply has `status`. Another endpoint is busy and healthy throughout."""
    name = "kestrel_http_responses_total"
    return {
        f'{name}{{endpoint="{endpoint}",status="200"}}': make_counter(100 - healthy_percent, 0),
        f'{name}{{endpoint="{endpoint}",status="{status}"}}': make_counter(healthy_percent, 100),
        f'{name}{{endpoint="get_image",status="200"}}': make_counter(10**6, 10**6),
        f'{name}{{endpoint="get_readiness",status="503"}}': make_counter(1, 1),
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
    "AllGatewaysDown": (30, "", make_gateway_views("up", 'job="kestrel"', 1, 0)),
    "SearchesRejected": (120, 'endpoint="search"', make_replies("search", 429, 0.5)),
    "SearchesFailing": (120, 'endpoint="search"', make_replies("search", 503, 0.5)),
    "RequestsRejected": (600, 'endpoint="upload_images"', make_replies("upload_images", 429, 9)),
    "RequestsFailing": (360, 'endpoint="upload_images"', make_replies("upload_images", 507, 0.5)),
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
    "BackupOld": (300, "", {"kestrel_last_backup_age_seconds": make_gauge(86400, 3 * 86400)}),
    "ErasureOverdue": (
        300,
        "",
        {
            "kestrel_oldest_erasure_age_seconds": make_gauge(170_000, 175_000),
            "kestrel_erasure_batch_interval_seconds": make_gauge(86_000, 86_000),
        },
    ),
    "StoreError": (120, "", {'kestrel_problems{code="store_error"}': make_gauge(0, 1)}),
    "DataCorrupt": (60, "", {'kestrel_problems{code="corruption"}': make_gauge(0, 1)}),
    "ZoneImbalance": (1800, "", {'kestrel_problems{code="zone_imbalance"}': make_gauge(0, 1)}),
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
    "BestMatchMissing": (
        900,
        'tier="hot"',
        {
            f'kestrel_search_{name}{{tier="{tier}"}}': values
            for tier, sample_count in (("hot", 1000), ("cold", 10))
            for name, values in (
                ("best_match_miss_ratio_high", make_gauge(0, 1)),
                ("recall_samples", make_gauge(sample_count, sample_count)),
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
    "VersionTableNearlyFull": (
        300,
        "",
        {
            'kestrel_node_log_log_versions{node="log-0"}': make_gauge(35_400_000, 39_000_000),
            'kestrel_node_log_log_versions{node="log-1"}': make_gauge(35_400_000, 0),
        },
    ),
    "DiskSpaceLow": (
        300,
        'node="log-0"',
        {
            'kestrel_node_disk_free_bytes{node="log-0"}': make_gauge(11 * 10**9, 9 * 10**9),
        },
    ),
}


def evaluate_checks(series, checks, directory):
    if not shutil.which("promtool"):
        pytest.skip("promtool is not on PATH; see scripts/install-promtool.sh")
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
    (directory / "test.yml").write_text(json.dumps(document))
    return run_command("promtool", "test", "rules", directory / "test.yml")


def make_check(expression, time_s, values_by_labels):
    samples = [{"labels": f"{{{key}}}", "value": value} for key, value in values_by_labels.items()]
    return {"expr": expression, "eval_time": f"{time_s}s", "exp_samples": samples}


def get_panel_query(title, target_index=0):
    panels = json.loads((REPOSITORY_ROOT / "deploy/grafana.json").read_text())["panels"]
    (panel,) = (panel for panel in panels if panel["title"] == title)
    return panel["targets"][target_index]["expr"].replace("$__rate_interval", "1m")


def test_every_rule_has_a_case():
    assert set(re.findall(r"alert: Kestrel(\w+)", RULES_PATH.read_text())) == set(CASES)


@pytest.mark.parametrize("name", CASES)
def test_alert_fires_when_its_duration_has_passed(name, tmp_path):
    delay_s, labels, series = CASES[name]
    firing = f'ALERTS{{alertname="Kestrel{name}",alertstate="firing"}}'
    alert_time_s = FAULT_START_S + delay_s
    expression = f"sum without (alertname, alertstate, severity) ({firing})"
    checks = [
        make_check(f"count_over_time({firing}[1d])", alert_time_s - INTERVAL_S, {}),
        make_check(expression, alert_time_s, {labels: 1}),
    ]
    assert "SUCCESS" in evaluate_checks(series, checks, tmp_path)


GATEWAY_UP = 'up{job="kestrel",instance="a"}'
ENDING_SERIES = f"1x{SAMPLE_COUNT - 1} stale"
# Outage -> (its critical alert, the series, the index and labels of its availability query).
OUTAGES = {
    "gateway": ("AllGatewaysDown", {GATEWAY_UP: make_gauge(1, 0)}, 0, ""),
    "scrape target": ("AllGatewaysDown", {GATEWAY_UP: ENDING_SERIES}, 0, ""),
    "log": ("LogUnavailable", {"kestrel_log_reachable": make_gauge(1, 0)}, 1, ""),
} | {
    role: (
        "RoleUnavailable",
        {f'kestrel_role_ready_nodes{{role="{role}"}}': make_gauge(1, 0)},
        2,
        f'role="{role}"',
    )
    for role in ("hot", "cold", "controller", "builder")
}


@pytest.mark.parametrize("outage", OUTAGES)
def test_total_outage_is_critical_and_shows_on_the_dashboard(outage, tmp_path):
    name, series, target_index, labels = OUTAGES[outage]
    series = {GATEWAY_UP: make_gauge(1, 1), "kestrel_healthy": ENDING_SERIES} | series
    critical = 'count by (alertname) (ALERTS{alertstate="firing",severity="critical"})'
    availability = get_panel_query("Availability by role", target_index)
    before_s, after_s = FAULT_START_S - INTERVAL_S, FAULT_START_S + 60
    checks = [
        make_check(critical, before_s, {}),
        make_check(critical, after_s, {f'alertname="Kestrel{name}"': 1}),
        make_check(availability, before_s, {labels: 1}),
        make_check(availability, after_s, {labels: 0}),
        make_check(get_panel_query("Health"), before_s, {"": 1}),
        make_check(get_panel_query("Health"), after_s, {"": 0}),
    ]
    assert "SUCCESS" in evaluate_checks(series, checks, tmp_path)


def test_dashboard_shows_the_shares_of_429_and_5xx_replies(tmp_path):
    series = {
        f'kestrel_http_responses_total{{endpoint="search",status="{status}"}}': f"0+{step}x20"
        for status, step in ((200, 15), (400, 15), (429, 60), (500, 15), (503, 15))
    }
    checks = [
        make_check(get_panel_query("Share of 429 replies"), 300, {'endpoint="search"': 0.5}),
        make_check(get_panel_query("Share of 5xx replies"), 300, {'endpoint="search"': 0.25}),
    ]
    assert "SUCCESS" in evaluate_checks(series, checks, tmp_path)
