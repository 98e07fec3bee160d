"""Runs clang-tidy on one translation unit per target, which parses its headers once.

Needs the compilation database and the generated sources of the `lint` preset.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RUN_IN_POOL = Path(__file__).resolve().with_name("run_in_pool.py")
# Omits the generated *.cxx files, whose #include lines bugprone-suspicious-include would report.
LINE_FILTER = json.dumps([{"name": suffix} for suffix in (".cc", ".h")])
# This check ignores included files, so it runs separately on each file with a using-declaration.
MAIN_FILE_CHECK = "misc-unused-using-decls"
USING_DECLARATION = re.compile(r"\busing\s+(?!namespace\b)[\w\s]*::[^;]*;")


def list_unit_sources(unit_path: Path) -> list[Path]:
    if unit_path.suffix != ".cxx":
        return [unit_path]
    return [Path(name) for name in re.findall(r'#include "(.+)"', unit_path.read_text())]


def get_compiler_flags(command: str) -> list[str]:
    arguments = shlex.split(command)
    return arguments[1 : arguments.index("-o")]


def list_invocations(database_directory: Path, sources: set[Path]) -> list[list[str]]:
    """Returns the clang-tidy arguments that cover `sources`, with the largest units first."""
    units, main_file_invocations = [], []
    uncovered_sources = set(sources)
    for entry in json.loads((database_directory / "compile_commands.json").read_text()):
        unit_path = Path(entry["file"])
        unit_sources = list_unit_sources(unit_path)
        if not (selected_sources := sources.intersection(unit_sources)):
            continue
        uncovered_sources -= selected_sources
        flags = ["--", *get_compiler_flags(entry["command"])]
        size = sum(path.stat().st_size for path in unit_sources)
        units.append((size, [f"--line-filter={LINE_FILTER}", str(unit_path), *flags]))
        main_file_invocations += [
            [f"--checks=-*,{MAIN_FILE_CHECK}", str(path), *flags]
            for path in sorted(selected_sources - {unit_path})
            if USING_DECLARATION.search(path.read_text())
        ]
    if uncovered_sources:
        sys.exit(f"no target compiles {', '.join(map(str, sorted(uncovered_sources)))}")
    return [arguments for _, arguments in sorted(units, reverse=True)] + main_file_invocations


def run_clang_tidy(arguments: list[str]) -> bool:
    result = subprocess.run(
        [RUN_IN_POOL, "clang-tidy", "--quiet", "--extra-arg=-fno-caret-diagnostics", *arguments],
        env=os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(result.stdout, end="", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="*", type=Path, help="*.cc files")
    parser.add_argument("--database-directory", type=Path, default=Path("build/lint"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    sources = {path.resolve() for path in arguments.sources}
    invocations = list_invocations(arguments.database_directory, sources)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(run_clang_tidy, invocations))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
