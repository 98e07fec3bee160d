"""Cluster fixtures for all Python tests."""

import itertools
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.harness.cluster import Cluster, Settings
from tests.harness.local_cluster import LocalCluster
from tests.harness.minio import MinioServer
from tests.harness.processes import CORE_COUNT, reserve_ports
from tests.harness.scheduling import is_timed_test, order_tests

pytest.register_assert_rewrite("tests.integration.main_job", "tests.integration.scenarios")

# With autogroup scheduling, Linux divides the CPUs among sessions. In pytest's session, all other
# clusters together would have the share of one node of a concurrent IsolatedCluster.
Cluster.starts_new_sessions = True


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """A function that starts a cluster for this test: `start_cluster({KEY: VALUE}, hot=3)`."""
    indexes = itertools.count()
    with ExitStack() as stack:

        def start_next_cluster(
            settings: Settings | None = None,
            cluster_type: type[Cluster] = LocalCluster,
            **node_counts: int,
        ) -> Cluster:
            directory = tmp_path / f"cluster-{next(indexes)}"
            return stack.enter_context(cluster_type(directory, settings, node_counts))

        yield start_next_cluster


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """An empty cluster with default settings for this test alone."""
    return start_cluster()


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster shared by the tests of one module."""
    with LocalCluster(tmp_path_factory.mktemp("module") / "cluster") as shared_cluster:
        yield shared_cluster


@pytest.fixture
def minio(tmp_path: Path) -> Iterator[MinioServer]:
    """A running S3 server with one empty bucket."""
    if not shutil.which("minio"):
        pytest.skip("minio is not on PATH; see scripts/install-minio.sh")
    with reserve_ports() as port:
        server = MinioServer(tmp_path / "minio", port)
        try:
            server.start_server()
            yield server
        finally:
            server.kill_server()


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(
    config: pytest.Config, items: list[pytest.Function]
) -> Iterator[None]:
    """Run the tests that share a module_cluster in one pytest-xdist worker, and long ones first."""
    for item in items:
        if "module_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        if is_timed_test(item):
            item.add_marker(pytest.mark.timed)
    yield  # Deselects the tests that -m and -k exclude.
    if hasattr(config, "workerinput"):
        items[:] = order_tests(items, config.workerinput["workercount"])


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """Name a failed test at once. pytest prints its traceback only after the last test."""
    if report.failed:
        print(f"\nFAILED {report.nodeid}", flush=True)


def pytest_xdist_auto_num_workers() -> int:
    """With `-n auto`, leave each cluster four cores, because tests assert time bounds."""
    return max(CORE_COUNT // 4, 1)
