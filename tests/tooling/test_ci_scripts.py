"""The scripts behind `make test` and `make check`."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from scripts.select_checks import (
    ALWAYS_RUN_TESTS,
    INTEGRATION_TESTS,
    select_libraries,
    select_python_tests,
)
from tests.harness.processes import REPOSITORY_ROOT
from tests.harness.scheduling import TIMED_TEST_PREFIXES, TIMING_FUNCTIONS, find_timing_functions

SCRIPTS = REPOSITORY_ROOT / "scripts"
SHARED_HEADER = "#pragma once\nnamespace library {\nint get_value();\n}\n"
# Uses the name, which hides an unused declaration of it earlier in the unit.
LAST_SOURCE = '#include "shared.h"\nusing library::get_value;\nint add() { return get_value(); }\n'


def lint_unit(directory, code, listed_names=("first.cc", "last.cc")):
    """Run clang-tidy on a unit like CMake's, whose first file holds `code`."""
    shutil.copy(REPOSITORY_ROOT / ".clang-tidy", directory)
    source_directory = directory / "src"
    source_directory.mkdir()
    (source_directory / "shared.h").write_text(SHARED_HEADER)
    (source_directory / "included.cc").touch()
    sources = [source_directory / "first.cc", source_directory / "last.cc"]
    sources[0].write_text(f'#include "shared.h"\n{code}\n')
    sources[1].write_text(LAST_SOURCE)
    unit = directory / "unity_0_cxx.cxx"
    unit.write_text("".join(f'#include "{source_directory / name}"\n' for name in listed_names))
    entry = {"file": str(unit), "command": f"c++ -std=c++20 -o unit.o -c {unit}"}
    (directory / "compile_commands.json").write_text(json.dumps([entry]))
    command = [sys.executable, SCRIPTS / "run_clang_tidy.py", "--database-directory", directory]
    return subprocess.run([*command, *sources], capture_output=True, text=True)


def test_clang_tidy_accepts_a_clean_unit(tmp_path):
    result = lint_unit(tmp_path, "")
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize(
    ("check", "code"),
    [
        ("misc-unused-using-decls", "using library::get_value;"),
        ("misc-redundant-expression", "bool compare(int a) { return a == a; }"),
        ("bugprone-suspicious-include", '#include "included.cc"'),
        ("bugprone-integer-division", "double halve(int a) { return 1.0 + a / 2; }"),
        ("performance-trivially-destructible", "struct A { ~A(); };\nA::~A() = default;"),
        ("modernize-use-nullptr", "int* pointer = 0;"),
        ("readability-identifier-naming", "void BadName() {}"),
        ("clang-diagnostic-reserved-identifier", "int __value;"),
        ("clang-diagnostic-reserved-macro-identifier", "#define __VALUE 1"),
        (
            "clang-diagnostic-thread-safety-analysis",
            'struct [[clang::capability("mutex")]] Lock {} lock;\n'
            "int count __attribute__((guarded_by(lock)));\nvoid reset() { count = 0; }",
        ),
    ],
)
def test_clang_tidy_reports_a_violation_in_an_included_source(tmp_path, check, code):
    result = lint_unit(tmp_path, code)
    assert result.returncode == 1
    assert any("first.cc" in line and f"[{check}" in line for line in result.stdout.splitlines())


def test_clang_tidy_refuses_a_source_outside_every_target(tmp_path):
    result = lint_unit(tmp_path, "", listed_names=["last.cc"])
    assert result.returncode == 1
    assert "no target compiles" in result.stderr


def test_pool_runs_one_command_per_core_and_keeps_the_exit_code(tmp_path):
    core = str(min(os.sched_getaffinity(0)))
    script = "mkdir running && sleep 0.1 && rmdir running && exit 7"
    command = ["taskset", "-c", core, SCRIPTS / "run_in_pool.py", "sh", "-c", script]
    processes = [subprocess.Popen(command, cwd=tmp_path) for _ in range(4)]
    assert [process.wait() for process in processes] == [7] * 4


def test_failed_stage_fails_the_run_and_is_repeated_in_the_summary(tmp_path):
    stage = SCRIPTS / "run-stage.sh"
    stages = f"{stage} first true && {stage} second sh -c 'echo reason >&2; exit 3'"
    command = [SCRIPTS / "summarize-stages.sh", "sh", "-c", stages]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 3
    output, summary = result.stdout.split("The end of build/stages/second.log:\nreason\n\n")
    assert "[second] reason" in output
    verdicts = [line.split()[:2] for line in summary.splitlines()]
    assert verdicts == [["passed", "first"], ["FAILED", "second"], ["FAILED", "after"]]


def test_changed_files_select_their_library_and_tests(monkeypatch):
    monkeypatch.chdir(REPOSITORY_ROOT)
    names = ["src/tools/backup/new.cc", "tests/upgrade/test_refusal.py", "tests/test_deleted.py"]
    paths = [Path(name) for name in [*names, "CMakeLists.txt"]]
    assert select_libraries(paths) == ["src/tools/backup"]
    added_tests = set(select_python_tests(paths)) - set(ALWAYS_RUN_TESTS)
    assert added_tests == {"tests/integration/test_backup.py", "tests/upgrade/test_refusal.py"}


def test_listed_test_files_exist():
    selected_tests = select_python_tests([Path(prefix) for prefix in INTEGRATION_TESTS])
    names = [*INTEGRATION_TESTS, *selected_tests, *TIMED_TEST_PREFIXES]
    assert [name for name in names if not (REPOSITORY_ROOT / name).exists()] == []


def test_timing_through_a_fixture_and_a_helper_is_found(tmp_path):
    path = tmp_path / "test_example.py"
    path.write_text(
        "def test_timed(checked): pass\n"
        "def test_functional(cluster): pass\n"
        "def checked(cluster): check(cluster)\n"
        "def check(cluster): assert_promises(cluster)\n"
    )
    assert find_timing_functions(path) - TIMING_FUNCTIONS == {"test_timed", "checked", "check"}
