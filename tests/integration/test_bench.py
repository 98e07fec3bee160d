"""`kestrel bench` against a real cluster: its history across runs, and that it detects faults."""

import json
import subprocess

import pytest

from tests.faults.peak_load import import_images
from tests.harness.polling import wait_until
from tests.harness.processes import reserve_ports

IMAGE_COUNT = 20_000


@pytest.fixture
def cluster(start_cluster):
    started_cluster = start_cluster()
    import_images(started_cluster, IMAGE_COUNT)
    return started_cluster


def make_command(cluster, duration_s=2, state_name="bench.state", image_count=IMAGE_COUNT):
    return [
        *(str(cluster.binary), "bench", "--json", "--search-rate=300", "--upload-rate=200"),
        *("--warmup-s=0", f"--duration-s={duration_s}", f"--images={image_count}"),
        "--gateway=" + ",".join(gateway.url for gateway in cluster.gateways),
        f"--key-file={cluster.directory / 'admin.key'}",
        f"--state-file={cluster.directory / state_name}",
    ]


def run_bench(cluster, **options):
    command = make_command(cluster, **options)
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)


def test_run_after_a_killed_run_is_exact_and_avoids_a_dead_gateway(cluster):
    state_path = cluster.directory / "bench.state"
    with subprocess.Popen(make_command(cluster, duration_s=300)) as process:
        try:
            wait_until(lambda: state_path.exists() and state_path.stat().st_size > 20_000, "writes")
        finally:
            process.kill()
    cluster.kill_nodes("gateway-0")

    result = run_bench(cluster)

    report = json.loads(result.stdout)
    assert report["violations"]["total"] == 0, report["violation_examples"]
    assert report["writes"]["acknowledged"] == report["writes"]["scheduled"] > 0
    for searches in (report["searches"]["hot"], report["searches"]["all"]):
        assert searches["failed"] == 0, result.stderr
        assert searches["recall"] >= 0.95


def test_mixed_peak_checks_every_class(cluster):
    command = [*make_command(cluster, duration_s=6), "--mixed", "--search-rate=800"]
    command.remove("--search-rate=300")
    result = subprocess.run([*command, "--cold-share=0.5"], capture_output=True, timeout=300)

    report = json.loads(result.stdout)
    assert report["violations"]["total"] == 0, report["violation_examples"]
    searches = report["searches"]
    assert len(searches) == 13
    for name, results in searches.items():
        assert results["failed"] == 0, f"{name}: {result.stderr.decode()}"
        assert results["recall"] >= 0.9, name
    total_count = sum(searches[name]["scheduled"] for name in ("hot", "all", "random"))
    restricted_count = sum(searches[f"{tiers}_restricted"]["scheduled"] for tiers in ("hot", "all"))
    assert restricted_count / total_count == pytest.approx(0.047, abs=0.02)


def test_mixed_peak_with_attributes_checks_prices_and_filters(start_cluster):
    cluster = start_cluster()
    cluster.run_cli("import", "--synthetic", f"0:{IMAGE_COUNT}", "--with-attributes")
    command = [*make_command(cluster, duration_s=5), "--mixed", "--with-attributes"]

    def run_peak():
        result = subprocess.run([*command, "--cold-share=0.5"], capture_output=True, timeout=300)
        return json.loads(result.stdout)

    report = run_peak()
    assert report["violations"]["total"] == 0, report["violation_examples"]
    assert report["writes"]["rejected"] == 0
    for name in ("hot_filtered", "all_filtered"):
        assert report["searches"][name]["recall"] >= 0.9, name

    cluster.gateway.change_attributes("product", range(0, 4000, 7), set={"price_cents": 1})
    assert run_peak()["violations"]["wrong_hit"] > 0


def test_items_that_the_model_hides_fail_the_run(cluster):
    changes = [{"merchant_id": merchant_id, "mode": "public"} for merchant_id in range(1, 1001)]
    cluster.gateway.send_request("POST", "/v1/merchants/visibility", {"changes": changes})

    result = run_bench(cluster)

    assert result.returncode == 1
    assert json.loads(result.stdout)["violations"]["hidden"] > 0


def run_bench_with_worker(cluster, worker_cluster):
    """Return the report of a run whose worker sends its searches to `worker_cluster`."""
    with reserve_ports() as port:
        address = f"127.0.0.1:{port}"
        worker_command = [
            *(str(cluster.binary), "bench-worker", f"--connect={address}"),
            f"--gateway={worker_cluster.gateway.url}",
            f"--key-file={worker_cluster.directory / 'admin.key'}",
        ]
        with subprocess.Popen(worker_command) as worker:
            try:
                command = [*make_command(cluster, 4), "--workers=1", f"--listen={address}"]
                result = subprocess.run(command, capture_output=True, timeout=300, check=False)
                assert worker.wait(timeout=60) == 0, result.stderr
            finally:
                worker.kill()
    return json.loads(result.stdout)


def test_worker_sends_and_checks_its_share_of_the_searches(cluster):
    run_bench(cluster)

    report = run_bench_with_worker(cluster, cluster)

    assert report["violations"]["total"] == 0, report["violation_examples"]
    scheduled_count = sum(report["searches"][tiers]["scheduled"] for tiers in ("hot", "all"))
    assert scheduled_count == pytest.approx(300 * 4, rel=0.2)


def test_violations_that_only_a_worker_sees_fail_the_run(cluster, start_cluster):
    cluster_without_writes = start_cluster()
    import_images(cluster_without_writes, IMAGE_COUNT)
    run_bench(cluster)

    report = run_bench_with_worker(cluster, cluster_without_writes)

    assert report["violations"]["stale"] > 0
    assert not report["passed"]


def test_trained_corpus_is_checked_against_its_own_vectors(start_cluster):
    cluster = start_cluster()
    cluster.run_cli("import", f"--synthetic=0:{IMAGE_COUNT}", "--corpus=trained")
    assert "pass the import's --corpus" in run_bench(cluster).stderr

    command = [*make_command(cluster), "--corpus=trained"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)

    report = json.loads(result.stdout)
    assert report["violations"]["total"] == 0, report["violation_examples"]
    assert report["writes"]["acknowledged"] > 0
    assert report["searches"]["all"]["recall"] > 0.95


def test_wrong_description_of_the_cluster_is_refused(cluster):
    larger_run = run_bench(cluster, state_name="larger.state", image_count=IMAGE_COUNT + 100)
    assert "is not imported" in larger_run.stderr
    run_bench(cluster)

    result = run_bench(cluster, state_name="new.state")

    assert result.returncode == 1
    assert "state file of earlier runs" in result.stderr
