"""A sharded or resumed import compares what each of its processes has read."""

import subprocess

import pytest

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.integration.test_clock_steps import restart_with_clock_offset
from tests.integration.test_import_files import write_json_lines
from tests.integration.test_import_forms import TIME
from tests.integration.test_import_state import read_rules, wait_for_writes, write_options

ROWS = [make_image(index, product_id=1, uploaded_at=TIME) for index in range(200)]


def run_first_scan(cluster, directory, first_rows, *options, last_fields=None):
    """Interrupt an import after it has read the first of two files. Return its arguments."""
    arguments = ["import", *options, "--merchant-mode=public", "--jsonl"]
    arguments.append(write_json_lines(directory / "first.jsonl", first_rows))
    last_rows = [row | (last_fields or {}) for row in ROWS[100:]]
    arguments.append(write_json_lines(directory / "second.jsonl", last_rows))
    command = [cluster.binary, *arguments, "--config", cluster.config_path, "--shard=0/2"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_waiting = any(line.startswith("Waiting for shard 1") for line in process.stderr)
        process.kill()
    assert is_waiting
    return arguments


def test_resumed_import_notices_an_edit_of_a_finished_file(cluster, tmp_path):
    arguments = run_first_scan(cluster, tmp_path, ROWS[:100])
    write_json_lines(arguments[-2], [*ROWS[:50], ROWS[50] | {"product_id": 2}, *ROWS[51:100]])
    with pytest.raises(RuntimeError, match="changed after an interrupted run"):
        cluster.run_cli(*arguments)
    cluster.run_cli(*arguments)
    wait_for_writes(cluster.gateway)
    assert cluster.gateway.call_endpoint("GET", "/v1/images/50")["product_id"] == "2"


def test_repeated_import_waits_until_its_images_are_searchable(cluster, tmp_path):
    arguments = [*write_options(tmp_path, jsonl=ROWS), "--merchant-mode=public"]
    cluster.run_cli(*arguments)
    node_names = [*cluster.get_node_names("hot"), *cluster.get_node_names("cold")]
    cluster.kill_nodes(*node_names)
    wait_until(lambda: "unavailable" in str(cluster.gateway.get_status()["problems"]), "the outage")
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_waiting = any("Waiting for search nodes" in line for line in process.stderr)
        cluster.start_nodes(*node_names)
        process.communicate()
    assert (is_waiting, process.returncode) == (True, 0)


def test_unknown_field_that_only_the_resuming_process_reads_is_refused(cluster, tmp_path):
    arguments = run_first_scan(cluster, tmp_path, ROWS[:100], last_fields={"x": 0})
    with pytest.raises(RuntimeError, match='unknown field "x"'):
        cluster.run_cli(*arguments)


def test_unknown_field_that_only_another_process_may_ignore_is_refused(cluster, tmp_path):
    rows = [row | {"published_at": TIME} for row in ROWS[:100]]
    arguments = run_first_scan(cluster, tmp_path, rows, "--ignore-other-fields")
    arguments.remove("--ignore-other-fields")
    with pytest.raises(RuntimeError, match='unknown field "published_at"'):
        cluster.run_cli(*arguments)


@pytest.mark.parametrize("clock_offsets", [(), ("+23h", "+0")])
def test_existing_rules_are_those_at_the_start_and_get_no_version(cluster, tmp_path, clock_offsets):
    gateway = cluster.gateway
    for offset in clock_offsets:  # Afterwards, log time stands still.
        restart_with_clock_offset(cluster, offset)
        wait_for_writes(gateway)
    gateway.call_endpoint("PUT", "/v1/merchants/1/visibility", {"mode": "public", "version": 3})
    equal_rules = {"merchant_id": 3, "mode": "public", "blocked_buyers": [7]}
    gateway.call_endpoint("PUT", "/v1/merchants/3/visibility", equal_rules)
    options = write_options(
        tmp_path,
        visibility=[{"merchant_id": index, "blocked_buyers": [7]} for index in (1, 2)]
        + [equal_rules],
        versions=[{"type": "rules", "id": index, "version": 7} for index in (1, 2, 3)],
    )[1:]
    arguments = run_first_scan(cluster, tmp_path, ROWS[:100], "--keep-existing-rules", *options)
    gateway.change_visibility([2], mode="public")
    cluster.run_cli(*arguments)
    wait_for_writes(gateway)
    assert [read_rules(gateway, index)["blocked_buyers"] for index in (1, 2)] == [[], ["7"]]
    for index, stale_ids in ((1, []), (2, ["2"]), (3, ["3"])):
        path, body = f"/v1/merchants/{index}/visibility", {"mode": "suspended", "version": 7}
        assert gateway.call_endpoint("PUT", path, body)["stale_ids"] == stale_ids


def test_import_as_uploads_waits_until_its_images_are_searchable(cluster, tmp_path):
    node_names = cluster.get_node_names("hot")
    cluster.kill_nodes(*node_names)
    arguments = [*write_options(tmp_path, jsonl=[make_image(1)]), "--merchant-mode=public"]
    command = [cluster.binary, *arguments, "--as-uploads", "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_waiting = any("Waiting for search nodes" in line for line in process.stderr)
        cluster.start_nodes(*node_names)
        process.communicate()
    assert process.returncode == 0
    assert is_waiting, "the command returned while every hot node was down"
