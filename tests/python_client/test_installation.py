"""The installed package runs the documented example outside the checkout."""

import re
import shutil
import sys

import pytest

from tests.harness.processes import REPOSITORY_ROOT, run_command

PIP_OPTIONS = ("--no-deps", "--no-index", "--no-build-isolation")
MANUAL = "docs/python-client.md"


def build_wheel(directory):
    run_command(
        sys.executable, "-m", "pip", "wheel", *PIP_OPTIONS, "-w", directory, REPOSITORY_ROOT
    )
    return next(directory.glob("*.whl"))


def create_git_url(directory):
    shutil.copytree(REPOSITORY_ROOT / "clients", directory / "clients")
    (directory / "docs").mkdir()
    for name in ("pyproject.toml", ".gitignore", MANUAL):
        shutil.copy(REPOSITORY_ROOT / name, directory / name)
    git = ("git", "-C", directory, "-c", "user.name=test", "-c", "user.email=test@example.com")
    for arguments in (["init"], ["add", "."], ["commit", "-m", "Add the client"]):
        run_command(*git, *arguments)
    return f"git+{directory.as_uri()}"


@pytest.mark.parametrize("create_source", [build_wheel, create_git_url])
def test_installed_package_runs_the_example(module_cluster, tmp_path, monkeypatch, create_source):
    source, target = create_source(tmp_path / "source"), tmp_path / "site-packages"
    run_command(sys.executable, "-m", "pip", "install", *PIP_OPTIONS, "--target", target, source)
    assert (target / "kestrel_search/py.typed").exists()
    example = re.search("```python\n(.*?)```", (REPOSITORY_ROOT / MANUAL).read_text(), re.DOTALL)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(target))
    monkeypatch.setenv("KESTREL_URL", module_cluster.gateway.url)
    monkeypatch.setenv("KESTREL_KEY", module_cluster.admin_key)
    assert run_command(sys.executable, "-c", example[1]) == "1000000000042 False\n"
