"""api/openapi.yaml against a running cluster."""

import re
import subprocess
import sys
from pathlib import Path

from tests.harness.images import make_images
from tests.integration.test_metrics import scrape_metrics

SCHEMA_PATH = Path(__file__).parents[2] / "api/openapi.yaml"
CONFIGURATION = """
hooks = "{hooks_path}"
headers.Authorization = "Bearer {key}"
# A future min_log_position gets 503.
checks.not_a_server_error.expected-statuses = ["2xx", "4xx", "503"]
# A schema cannot exclude zero vectors or contradictory changes.
checks.positive_data_acceptance.enabled = false
"""


def test_generated_requests_get_responses_that_match_the_schema(cluster, tmp_path, monkeypatch):
    gateway = cluster.gateway
    gateway.change_visibility([0, 1], mode="public")
    gateway.declare_attribute("price_cents", "integer")
    gateway.declare_attribute("ship_from", "tags", "merchant")
    gateway.run_handoff(gateway.upload_images(make_images(range(100))) - 50)
    gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "rotated", "scopes": ["search"]})
    secret_id = gateway.call_endpoint("POST", "/v1/admin/keys/rotated/rotate", {})["secret_id"]
    monkeypatch.setenv("KEPT_SECRET_ID", secret_id)
    erasure = gateway.call_endpoint("POST", "/v1/admin/erasures", {"image_ids": [99]})
    monkeypatch.setenv("ERASURE_ID", erasure["id"])
    hooks_path = Path(__file__).with_name("schemathesis_hooks.py")
    (tmp_path / "schemathesis.toml").write_text(
        CONFIGURATION.format(hooks_path=hooks_path, key=gateway.key)
    )
    initial_metrics = scrape_metrics(gateway)
    command = [
        Path(sys.executable).with_name("schemathesis"),
        "run",
        SCHEMA_PATH,
        f"--url={gateway.url}",
        "--phases=examples,coverage,fuzzing",
        "--max-examples=25",
        "--generation-deterministic",
        "--no-shrink",
        "--suppress-health-check=all",
    ]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr

    successful_operations = {
        match[1]
        for series, count in scrape_metrics(gateway).items()
        if (match := re.search(r'endpoint="(\w+)",status="2', series))
        and count > initial_metrics.get(series, 0)
    }
    assert successful_operations == set(re.findall(r"operationId: (\w+)", SCHEMA_PATH.read_text()))
