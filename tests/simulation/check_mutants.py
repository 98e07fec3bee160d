"""Shows that the simulations detect each weakened rule in mutants.toml.

A mutant is one source file, compiled from an edited copy and linked ahead of the libraries. The
checkout is not changed.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build/release"
MAX_SEED_COUNT = 30_000
THREAD_COUNT = 8  # The mutant with the rarest violation needs thousands of seeds.
TEST_TARGETS = {
    "scenarios": "simulation_test",
    "raft": "raft_test",
    "builder": "builder_test",
    "log_state": "log_state_test",
    "log_archive": "log_archive_test",
}


def replace_output(command: list[str], output_path: Path) -> list[str]:
    index = command.index("-o")
    return [*command[: index + 1], str(output_path), *command[index + 2 :]]


def build_mutant(mutant: dict[str, str], target: str, directory: Path) -> Path:
    original_path = REPOSITORY / mutant["file"]
    source = original_path.read_text()
    if source.count(mutant["original"]) != 1:
        raise ValueError(f"{mutant['file']} must contain {mutant['original']!r} exactly once")
    source_path, object_path, program = (directory / f"mutant{end}" for end in (".cc", ".o", ""))
    source_path.write_text(source.replace(mutant["original"], mutant["replacement"]))

    units = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    command = shlex.split(next(u["command"] for u in units if u["file"] == str(original_path)))
    command = replace_output([*command[:-1], str(source_path), "-w"], object_path)
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)

    link_line = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", f"bin/{target}"], cwd=BUILD_DIRECTORY, text=True
    )
    linker, *arguments = shlex.split(link_line.split("&&")[1])
    command = replace_output([linker, str(object_path), *arguments], program)
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)
    return program


def run_detector(program: Path, detector: str) -> subprocess.CompletedProcess[str]:
    if detector in TEST_TARGETS:
        return subprocess.run([program], capture_output=True, text=True, check=False)
    # A later seed can crash a mutant before an earlier one reports. One thread keeps their order.
    for thread_count in (THREAD_COUNT, 1):
        command = [str(program), detector, f"--threads={thread_count}", f"--seeds={MAX_SEED_COUNT}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode >= 0 or "violation: " in result.stdout:
            break
    return result


def check_mutant(name: str, mutant: dict[str, str]) -> bool:
    """Returns whether the mutant's detector reports it. A crash does not count."""
    with tempfile.TemporaryDirectory() as directory:
        target = TEST_TARGETS.get(mutant["detector"], "simulate")
        program = build_mutant(mutant, target, Path(directory))
        result = run_detector(program, mutant["detector"])
    if match := re.search(r"violation: ([^;\n]{0,90}).*?--first-seed (\d+)", result.stdout, re.S):
        verdict = f"detected at seed {match[2]}: {match[1]}"
    elif match := re.search(r"FAILED  \] (\w+\.\w+)", result.stdout):
        verdict = f"detected by {match[1]}"
    else:
        verdict = f"NOT DETECTED (exit code {result.returncode}) {result.stderr}"
    print(f"{name}: {verdict}", flush=True)
    return match is not None


def main() -> int:
    mutants = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(mutants), help="default: all mutants")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = [executor.submit(check_mutant, name, mutants[name]) for name in arguments.names]
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
