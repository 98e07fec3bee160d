"""Prints what `make check` covers for the changes since a base commit, uncommitted ones included.

A changed C++ file selects its own library, and not the libraries that depend on it.
"""

import argparse
import subprocess
from pathlib import Path

ALWAYS_RUN_TESTS = [
    "tests/faults/test_mutants.py",
    "tests/integration/test_main_job.py",
    "tests/tooling/test_documentation.py",
]
# The files of tests/integration that a change under each path selects.
INTEGRATION_TESTS = {
    "api": ["openapi"],
    "src/cluster/visibility": ["visibility"],
    "src/index": ["search", "filtered_search"],
    "src/io/http": ["invalid_requests"],
    "src/io/rpc": ["certificates"],
    "src/io/store": ["object_store"],
    "src/roles/builder": ["splits"],
    "src/roles/controller": ["splits", "health"],
    "src/roles/gateway": ["search", "writes", "invalid_requests"],
    "src/roles/log": ["writes", "versions", "log_membership"],
    "src/roles/search_node": ["search", "lookups"],
    "src/tools/admin": ["keys", "log_membership"],
    "src/tools/backup": ["backup"],
    "src/tools/export": ["export"],
    "src/tools/import": ["bulk_import", "import_files"],
    "src/tools/local": ["local_command"],
}


def list_changed_files(base: str) -> list[Path]:
    """Includes deleted and untracked files."""
    commands = (
        ["git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base],
        ["git", "ls-files", "-z", "--others", "--exclude-standard"],
    )
    output = "".join(subprocess.check_output(command, text=True) for command in commands)
    return [Path(name) for name in output.split("\0") if name]


def select_libraries(changed_files: list[Path]) -> list[str]:
    """Returns the nearest directory with a CMakeLists.txt of each changed C++ or CMake file."""
    libraries: set[str] = set()
    for path in changed_files:
        if path.suffix in (".cc", ".h") or path.name == "CMakeLists.txt":
            parents = [item for item in path.parents[:-1] if (item / "CMakeLists.txt").exists()]
            libraries.update(map(str, parents[:1]))
    return sorted(libraries)


def select_python_tests(changed_files: list[Path]) -> list[str]:
    tests = set(ALWAYS_RUN_TESTS)
    for path in changed_files:
        if path.match("test_*.py") and path.exists():
            tests.add(str(path))
        if path.is_relative_to("clients/python"):
            tests.add("tests/python_client")
        for prefix, names in INTEGRATION_TESTS.items():
            if path.is_relative_to(prefix):
                tests.update(f"tests/integration/test_{name}.py" for name in names)
    return sorted(tests)


def main() -> None:
    selectors = {"libraries": select_libraries, "python-tests": select_python_tests}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selection", choices=selectors)
    parser.add_argument("base", help="a commit; its common ancestor with HEAD is compared")
    arguments = parser.parse_args()
    print(*selectors[arguments.selection](list_changed_files(arguments.base)))


if __name__ == "__main__":
    main()
