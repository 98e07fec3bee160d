"""Claims on stores that cannot create an object atomically, or only without a hard link."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier, BrokenBarrierError, Event

import pytest

from tests.harness.images import make_images
from tests.harness.minio import BUCKET
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.harness.s3_proxy import S3Proxy
from tests.integration.scenarios import fill_tiers
from tests.integration.test_backup import prepare_restored_cluster


@pytest.fixture(params=[400, 501, 200])
def proxy(request, minio):
    """Answers every conditional write itself. Status 200 is that of a server that ignores it."""
    with S3Proxy(minio.address) as server:
        server.choose_fault = lambda handler: "If-None-Match" in handler.headers and request.param
        yield server


@pytest.fixture
def settings(minio, proxy):
    url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}"
    return minio.get_settings() | {"store.url": url}


def create_cluster(directory, settings):
    options = [f"--set={key}={value}" for key, value in settings.items()]
    command = [KESTREL_BINARY, "local", "--init-only", "--data-dir", directory, *options]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_cluster_imports_and_archives_without_conditional_writes(start_cluster, minio, settings):
    cluster = start_cluster(settings | {"log.chunk_kb": 1})
    cluster.run_cli("import", "--synthetic=1000:1200")
    position = cluster.gateway.upload_images(make_images(range(100)))
    assert sum(cluster.gateway.count_images(position)) == 300
    wait_until(lambda: any(key.startswith("log/chunks/") for key in minio.list_keys()), "a chunk")


def test_one_of_two_simultaneous_claims_succeeds_without_conditional_writes(
    proxy, settings, tmp_path
):
    """Each command that writes the owner marker waits there for the other, and then runs alone."""
    barrier = Barrier(2)
    choose_fault = proxy.choose_fault

    def delay_owner_write(handler):
        fault = choose_fault(handler)
        if handler.command == "PUT" and handler.path.endswith("/log/owner") and not fault:
            with suppress(BrokenBarrierError):
                time.sleep(2 * barrier.wait(3))
        return fault

    proxy.choose_fault = delay_owner_write
    with ThreadPoolExecutor() as executor:
        runs = executor.map(lambda name: create_cluster(tmp_path / name, settings), "ab")
        results = sorted(runs, key=lambda result: result.returncode)
    assert [result.returncode for result in results] == [0, 1]
    assert "another cluster" in results[1].stderr


@pytest.mark.parametrize("probe_statuses", [[], [403], [400, 501, 200, 403]], ids=str)
@pytest.mark.parametrize("proxy", [None], indirect=True)
def test_one_of_two_claims_succeeds_after_errors_of_the_probe(
    proxy, settings, tmp_path, probe_statuses
):
    """The server has conditional writes. The second command runs while the first one's waits."""
    has_reached_owner_write, has_second_finished = Event(), Event()
    faults = iter(probe_statuses)

    def choose_fault(handler):
        if "If-None-Match" in handler.headers and ".proposal-" in handler.path:
            return None if has_reached_owner_write.is_set() else next(faults, None)
        is_owner_write = handler.command == "PUT" and handler.path.endswith("/log/owner")
        if is_owner_write and not has_reached_owner_write.is_set():
            has_reached_owner_write.set()
            has_second_finished.wait(15)
        return None

    proxy.choose_fault = choose_fault
    with ThreadPoolExecutor() as executor:
        first = executor.submit(create_cluster, tmp_path / "first", settings)
        wait_until(has_reached_owner_write.is_set, "the write of log/owner")
        second = create_cluster(tmp_path / "second", settings)
        has_second_finished.set()
        assert sorted([first.result().returncode, second.returncode]) == [0, 1]


@pytest.mark.parametrize(
    "faults",
    [["link,linkat:error=EOPNOTSUPP"], ["link,linkat:error=EPERM", "renameat2:error=EINVAL"]],
)
def test_backup_needs_no_hard_links(module_cluster, tmp_path, faults):
    fill_tiers(module_cluster, [], make_images(range(10)))
    output = tmp_path / "backup"
    tracer = ["strace", "-f", "-o", tmp_path / "trace", *(f"--inject={fault}" for fault in faults)]
    command = [KESTREL_BINARY, "backup", "--config", module_cluster.config_path, "--output", output]
    run_command(*tracer, *command)
    assert "INJECTED" in (tmp_path / "trace").read_text()
    assert [
        path for path in output.rglob("*") if "proposal" in path.name or path.suffix == ".tmp"
    ] == []
    with prepare_restored_cluster(tmp_path / "new", "--input", output) as restored:
        assert sum(restored.gateway.count_images()) == 10
