import sys

from tests.harness.processes import REPOSITORY_ROOT, run_command


def test_command_records_and_replays_with_only_the_standard_library(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(REPOSITORY_ROOT)
    history_path = tmp_path / "history.jsonl"
    command = (sys.executable, "-S", "-m", "tests.checker", "--only-writer")
    verdict = run_command(
        *command,
        *("--url", *(gateway.url for gateway in cluster.gateways)),
        *("--key-file", cluster.directory / "admin.key", "--output", history_path),
        *("--duration", 4, "--handoff-interval", 0.5),
    )
    assert verdict.startswith("verdict: PASS")
    assert "handoffs=0" not in verdict
    assert run_command(*command, "--replay", history_path) == verdict
