"""/metrics and the alert rules that use it."""

import re
from pathlib import Path
from urllib.request import urlopen

from tests.harness.images import make_images, make_vector
from tests.harness.polling import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def scrape_metrics(gateway):
    with urlopen(f"{gateway.url}/metrics") as response:
        samples = re.findall(r"^kestrel_(\S+) (\S+)$", response.read().decode(), re.MULTILINE)
    return {series: float(value) for series, value in samples}


def wait_for_metric(gateway, series, expected):
    wait_until(lambda: scrape_metrics(gateway).get(series) == expected, f"{series} == {expected}")


def test_alert_rules_and_dashboard_use_only_exported_metrics(cluster):
    cluster.gateway.change_visibility([1], mode="public")
    cluster.gateway.upload_images(make_images(range(5)))
    wait_for_metric(cluster.gateway, 'search_recall{tier="hot"}', 1)
    exported_names = {series.partition("{")[0] for series in scrape_metrics(cluster.gateway)}
    text = "".join((DEPLOY_DIRECTORY / name).read_text() for name in ("alerts.yml", "grafana.json"))
    used_names = set(re.findall(r"kestrel_(\w+)", text))
    # test_health.py covers the metric that exists only while the log has no leader.
    assert used_names - exported_names == {"log_awaited_member"}


def test_cold_outage_shows_as_partial_answers_and_unavailable_partitions(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.run_handoff(gateway.upload_images(make_images(range(50))))
    cluster.pause_nodes("cold-0", "cold-1")
    gateway.search_vector(make_vector(1))
    wait_for_metric(gateway, 'unavailable_partitions{tier="cold"}', 1)
    cluster.resume_nodes("cold-0", "cold-1")
    metrics = scrape_metrics(gateway)
    assert metrics["partial_searches_total"] == 1
    assert metrics["uploaded_images_total"] == 50
    wait_for_metric(gateway, 'missing_replicas{tier="cold"}', 0)


def test_log_outage_shows_as_staleness_and_refusals(cluster):
    gateway = cluster.gateway
    refused_count = scrape_metrics(gateway)["refused_reads_total"]
    cluster.pause_nodes("log-0", "log-1")
    wait_for_metric(gateway, "gateway_ready", 0)
    assert gateway.send_request("GET", "/v1/images/1").status == 503
    metrics = scrape_metrics(gateway)
    cluster.resume_nodes("log-0", "log-1")
    assert metrics["log_reachable"] == 0
    assert metrics["gateway_staleness_seconds"] >= 4
    assert metrics["refused_reads_total"] == refused_count + 1
