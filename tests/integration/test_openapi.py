"""api/openapi.yaml against a running cluster."""

import subprocess
import sys
from pathlib import Path

from tests.harness.images import make_images

SCHEMA_PATH = Path(__file__).parents[2] / "api/openapi.yaml"


def test_generated_requests_get_responses_that_match_the_schema(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([0, 1], mode="public")
    gateway.run_handoff(gateway.upload_images(make_images(range(100))) - 50)
    (tmp_path / "schemathesis.toml").write_text(
        f'headers = {{ Authorization = "Bearer {gateway.key}" }}\n'
    )
    command = [
        Path(sys.executable).with_name("schemathesis"),
        "run",
        SCHEMA_PATH,
        f"--url={gateway.url}",
        "--checks=all",
        # A schema cannot exclude zero vectors, contradictory changes or future positions.
        "--exclude-checks=positive_data_acceptance,not_a_server_error",
        "--phases=coverage,fuzzing",
        "--max-examples=25",
        "--generation-deterministic",
        "--suppress-health-check=all",
    ]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
