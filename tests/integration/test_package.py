"""The tarball works outside the checkout, with no library from the machine except glibc."""

import re
import sys
from pathlib import Path

import pytest

from tests.harness.local_cluster import LocalCluster
from tests.harness.markdown import find_broken_links
from tests.harness.processes import KESTREL_BINARY, REPOSITORY_ROOT, run_command
from tests.integration.main_job import SETTINGS, run_main_job
from tests.python_client.test_installation import PIP_OPTIONS


def list_mapped_libraries(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    return {Path(path) for path in re.findall(r"/.*\.so[.\d]*$", maps, re.MULTILINE)}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("package")
    script = REPOSITORY_ROOT / "scripts/package.sh"
    tarball = run_command(script, KESTREL_BINARY, tmp_path / "dist").strip()
    install_directory = tmp_path / "install directory"
    install_directory.mkdir()
    run_command("tar", "--extract", "--file", tarball, "--directory", install_directory)
    (package_directory,) = install_directory.iterdir()
    return package_directory


def test_every_link_resolves_inside_the_package(root):
    assert find_broken_links(root.rglob("*.md")) == []


def test_client_installs_and_the_example_is_complete(root, tmp_path):
    run_command(sys.executable, "-m", "pip", "install", *PIP_OPTIONS, "--target", tmp_path, root)
    code = "import kestrel_search; print(kestrel_search.__file__)"
    module_path = run_command("env", f"PYTHONPATH={tmp_path}", sys.executable, "-c", code)
    assert module_path == f"{tmp_path}/kestrel_search/__init__.py\n"
    example = "clients/python/examples/photo_search"
    expected_names = {path.name for path in (REPOSITORY_ROOT / example).glob("*.py")}
    assert {path.name for path in (root / example).iterdir()} == expected_names


def test_tarball_runs_the_main_job_with_its_own_libraries(root, tmp_path):
    glibc_files = {Path(path).resolve() for path in run_command("dpkg", "-L", "libc6").splitlines()}

    with LocalCluster(tmp_path / "cluster", SETTINGS, binary=root / "bin/kestrel") as cluster:
        run_main_job(cluster)
        for node in cluster.nodes.values():
            libraries = list_mapped_libraries(node.pid) - glibc_files
            assert {path.parent for path in libraries} == {root / "lib"}, libraries
