"""An import whose files have moved an image that a PUT with a lower version has saved."""

import signal
import subprocess
from contextlib import contextmanager

import pytest

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options
from tests.integration.test_versions import put_images

MOVED_ROW = make_image(7, product_id=2, merchant_id=2)


def write_files(directory, rows=(MOVED_ROW,), versioned_product_ids=(1, 2)):
    versions = [{"type": "images", "id": key, "version": key} for key in versioned_product_ids]
    return write_options(directory, jsonl=rows, versions=versions)


def assert_image_is_moved(gateway):
    """Deliver the move, and delete the previous product and merchant of the image."""
    assert put_images(gateway, 2, [7], merchant_id=2, version=2).status == 200
    gateway.write_items("/v1/products/delete", "product_ids", [1])
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [1])
    wait_for_writes(gateway)
    assert gateway.call_endpoint("GET", "/v1/images/7")["product_id"] == "2"


@pytest.fixture
def gateway(cluster):
    cluster.gateway.change_visibility([1, 2], mode="public")
    return cluster.gateway


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_import_is_refused_until_the_feed_has_moved_the_image(cluster, gateway, tmp_path, options):
    assert put_images(gateway, 1, [7], version=1).status == 200
    for product_ids in ([2], [1, 2]):
        arguments = [*write_files(tmp_path, versioned_product_ids=product_ids), *options]
        with pytest.raises(RuntimeError, match="saved image_id=7 in product_id=1 with version=1"):
            cluster.run_cli(*arguments)
    assert put_images(gateway, 2, [7], merchant_id=2, version=2).body["stale_ids"] == []
    cluster.run_cli(*arguments)
    assert_image_is_moved(gateway)


def test_put_with_a_staged_version_waits_for_the_commit(cluster, gateway, tmp_path):
    with hold_import(cluster, write_files(tmp_path)) as process:
        assert put_images(gateway, 1, [7], version=1).status == 409
    assert process.returncode == 0
    assert put_images(gateway, 1, [7], version=1).body["stale_ids"] == ["1"]
    assert_image_is_moved(gateway)


def test_uploads_move_the_image_of_a_put_between_two_writes_of_versions(cluster, gateway, tmp_path):
    rows = [MOVED_ROW, make_image(8, product_id=1, merchant_id=1)]
    # The only write of rows belongs to shard 0, so this stores one version and no row.
    cluster.run_cli(*write_files(tmp_path, rows, [2]), "--as-uploads", "--shard=1/2")
    assert put_images(gateway, 1, [7, 8], version=1).status == 200
    cluster.run_cli(*write_files(tmp_path, rows), "--as-uploads")
    wait_for_writes(gateway)
    assert gateway.call_endpoint("GET", "/v1/images/8")["product_id"] == "1"
    assert_image_is_moved(gateway)


def test_uploads_delete_an_image_that_has_moved_to_a_deleted_product(cluster, gateway, tmp_path):
    cluster.run_cli(*write_files(tmp_path, [MOVED_ROW], [2]), "--as-uploads", "--shard=1/2")
    assert put_images(gateway, 1, [7], version=1).status == 200
    gateway.call_endpoint("POST", "/v1/products/delete", {"product_ids": [2], "versions": [3]})
    cluster.run_cli(*write_files(tmp_path), "--as-uploads")
    assert sum(gateway.count_images(wait_for_writes(gateway))) == 0


@contextmanager
def pause_command_at_message(command, message, directory):
    """Yield the process, stopped where it has printed `message`. It ends after the block."""
    output_path, trace_path = directory / "stderr.log", directory / "trace.log"
    trace_path.touch()
    # strace stops the command after each of its writes to stderr.
    tracer = ["strace", "-D", "-o", trace_path, "-P", output_path, "-e", "inject=write:signal=STOP"]
    with output_path.open("w") as output:
        process = subprocess.Popen([*tracer, *command], stderr=output)
    resume_count = 0

    def has_stopped_at_message():
        nonlocal resume_count
        assert process.poll() is None, output_path.read_text()
        if trace_path.read_text().count("stopped by SIGSTOP") == resume_count:
            return False
        if message in output_path.read_text():
            return True
        resume_count += 1
        process.send_signal(signal.SIGCONT)
        return False

    def has_exited():
        process.send_signal(signal.SIGCONT)
        return process.poll() is not None

    with process:
        try:
            wait_until(has_stopped_at_message, f"the message {message!r}")
            yield process
            wait_until(has_exited, "the end of the command", timeout_s=300)
        finally:
            process.kill()


def test_put_while_delistings_are_sent_does_not_lose_the_move(cluster, gateway, tmp_path):
    delisted = [{"product_id": index} for index in range(100, 300_000)]
    arguments = write_files(tmp_path, versioned_product_ids=[2])
    arguments += [*write_options(tmp_path, delisted=delisted)[1:], "--as-uploads"]
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with pause_command_at_message(command, "Sending rules", tmp_path) as process:
        assert put_images(gateway, 1, [7], version=1).status == 200
        # The last delisting precedes the first version.
        position = gateway.upload_images([make_image(9, product_id=299_999, merchant_id=2)])
        assert gateway.call_endpoint("GET", f"/v1/images/9?min_log_position={position}")["listed"]
    assert process.returncode == 1
    assert_image_is_moved(gateway)
