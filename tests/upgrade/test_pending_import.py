"""An import that release 0.2.0 left unfinished commits, and its cluster starts no other."""

import re
from pathlib import Path

import pytest

from tests.harness.local_cluster import LocalCluster
from tests.harness.processes import run_command
from tests.integration.scenarios import assert_absent, assert_found
from tests.upgrade.pending_import import DELETED_ID, ROWS, UPLOAD


class AbortingCluster(LocalCluster):
    def wait_until_ready(self, *arguments):
        """No count is complete while the import is pending."""
        self.run_cli("import", "--abort")
        super().wait_until_ready(*arguments)


@pytest.fixture
def directory(tmp_path):
    archive_path = Path(__file__).parents[1] / "data/cluster-0.2.0-pending-import.tar.xz"
    run_command("tar", "--extract", "--file", archive_path, "--directory", tmp_path)
    return tmp_path


def test_import_commits_and_keeps_the_writes_around_it(directory):
    with LocalCluster(directory / "cluster") as cluster:
        cluster.run_cli("import", "--jsonl", directory / "rows.jsonl")
        gateway = cluster.gateway
        for change_cluster in (lambda: None, gateway.run_rebuild):
            change_cluster()
            position = gateway.delete_images([10**9])
            assert sum(gateway.count_images(position)) == len(ROWS) - 1
            assert_found(gateway, [UPLOAD, *ROWS[3:]], position)
            assert_absent(gateway, [ROWS[DELETED_ID]], position)


def test_import_after_an_abort_is_refused_and_names_the_alternatives(directory):
    config_path = directory / "cluster/cluster.toml"
    config_path.write_text(re.sub(r"\[nodes\.builder-0\][^[]*", "", config_path.read_text()))
    command = ("import", "--jsonl", directory / "rows.jsonl")
    with AbortingCluster(directory / "cluster") as cluster:
        gateway = cluster.gateway
        with pytest.raises(RuntimeError, match=r"Create a new cluster.*--as-uploads"):
            cluster.run_cli(*command)
        assert gateway.count_images(gateway.delete_images([10**9])) == (1, 0)
        cluster.run_cli(*command, "--as-uploads")
        assert gateway.count_images(gateway.delete_images([10**9])) == (len(ROWS) - 1, 0)
        cluster.run_cli(*command, "--as-uploads", "--overwrite")
        assert gateway.count_images(gateway.delete_images([10**9])) == (len(ROWS), 0)
