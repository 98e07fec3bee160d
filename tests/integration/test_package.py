"""The tarball works outside the checkout, with no library from the machine except glibc."""

import re
from pathlib import Path

from tests.harness.local_cluster import LocalCluster
from tests.harness.processes import KESTREL_BINARY, REPOSITORY_ROOT, run_command
from tests.integration.main_job import SETTINGS, run_main_job


def list_mapped_libraries(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    return {Path(path) for path in re.findall(r"/.*\.so[.\d]*$", maps, re.MULTILINE)}


def test_tarball_runs_the_main_job_with_its_own_libraries(tmp_path):
    script = REPOSITORY_ROOT / "scripts/package.sh"
    tarball = run_command(script, KESTREL_BINARY, tmp_path / "dist").strip()
    install_directory = tmp_path / "install directory"
    install_directory.mkdir()
    run_command("tar", "--extract", "--file", tarball, "--directory", install_directory)
    (root,) = install_directory.iterdir()
    glibc_files = {Path(path).resolve() for path in run_command("dpkg", "-L", "libc6").splitlines()}

    with LocalCluster(tmp_path / "cluster", SETTINGS, binary=root / "bin/kestrel") as cluster:
        run_main_job(cluster)
        for node in cluster.nodes.values():
            libraries = list_mapped_libraries(node.pid) - glibc_files
            assert {path.parent for path in libraries} == {root / "lib"}, libraries
