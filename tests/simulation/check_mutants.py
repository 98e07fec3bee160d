"""Shows that the simulations detect each weakened rule in mutants.toml.

A mutant is one source file, compiled from an edited copy and linked ahead of the libraries. The
checkout is not changed. The seed or test that detections.json records for a mutant is tried first,
and the others only if it no longer detects the mutant. `make record-schedule` updates that file.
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
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build/release"
RUN_IN_POOL = REPOSITORY / "scripts/run_in_pool.py"
DETECTIONS_PATH = Path(__file__).with_name("detections.json")
MAX_SEED_COUNT = 30_000
THREAD_COUNT = 8  # The mutant with the rarest violation needs thousands of seeds.
TEST_TARGETS = {
    "scenarios": "simulation_test",
    "raft": "raft_test",
    "builder": "builder_test",
    "log_state": "log_state_test",
    "log_archive": "log_archive_test",
    "backup": "backup_test",
    "manifest": "manifest_test",
    "planner": "planner_test",
    "controller": "controller_test",
    "replica": "replica_test",
}
VIOLATION_PATTERN = re.compile(r"violation: ([^;\n]{0,90}).*?--first-seed (\d+)", re.S)
FAILED_TEST_PATTERN = re.compile(r"FAILED  \] (\w+\.[\w/]+)")

Detection = int | str  # A seed of a simulation, or the name of a test.


def replace_output(command: list[str], output_path: Path) -> list[str]:
    index = command.index("-o")
    return [*command[: index + 1], str(output_path), *command[index + 2 :]]


def list_mismatches(mutants: dict[str, dict[str, str]]) -> list[str]:
    return [
        f"{name}: {mutant['file']} must contain {mutant['original']!r} exactly once"
        for name, mutant in mutants.items()
        if (REPOSITORY / mutant["file"]).read_text().count(mutant["original"]) != 1
    ]


def build_mutant(mutant: dict[str, str], target: str, directory: Path) -> Path:
    original_path = REPOSITORY / mutant["file"]
    source = original_path.read_text()
    source_path, object_path, program = (directory / f"mutant{end}" for end in (".cc", ".o", ""))
    source_path.write_text(source.replace(mutant["original"], mutant["replacement"]))

    units = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    command = shlex.split(next(u["command"] for u in units if u["file"] == str(original_path)))
    command = replace_output([*command[:-1], str(source_path), "-w"], object_path)
    subprocess.run([RUN_IN_POOL, *command], cwd=BUILD_DIRECTORY, check=True)

    link_line = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", f"bin/{target}"], cwd=BUILD_DIRECTORY, text=True
    )
    linker, *arguments = shlex.split(link_line.split("&&")[1])
    command = replace_output([linker, str(object_path), *arguments], program)
    subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)
    return program


def run_program(*command: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([RUN_IN_POOL, *command], capture_output=True, text=True, check=False)


def run_detector(
    program: Path, detector: str, recorded_detection: Detection | None
) -> Iterator[subprocess.CompletedProcess[str]]:
    """Yields the result of each attempt to detect the mutant, from the cheapest one on."""
    if detector in TEST_TARGETS:
        if isinstance(recorded_detection, str):
            yield run_program(program, f"--gtest_filter={recorded_detection}")
        yield run_program(program, "--gtest_fail_fast")
        return
    if isinstance(recorded_detection, int):
        yield run_program(program, detector, f"--first-seed={recorded_detection}", "--seeds=1")
    command = [str(program), detector, f"--seeds={MAX_SEED_COUNT}"]
    yield (result := run_program(*command, f"--threads={THREAD_COUNT}"))
    # A later seed can crash a mutant before an earlier one reports. One thread keeps their order.
    if result.returncode < 0:
        yield run_program(*command, "--threads=1")


def check_mutant(
    name: str, mutant: dict[str, str], recorded_detection: Detection | None
) -> Detection | None:
    """Returns what detects the mutant, if anything does. A crash does not count."""
    with tempfile.TemporaryDirectory() as directory:
        target = TEST_TARGETS.get(mutant["detector"], "simulate")
        program = build_mutant(mutant, target, Path(directory))
        for result in run_detector(program, mutant["detector"], recorded_detection):
            if match := VIOLATION_PATTERN.search(result.stdout):
                print(f"{name}: detected at seed {match[2]}: {match[1]}", flush=True)
                return int(match[2])
            if match := FAILED_TEST_PATTERN.search(result.stdout):
                print(f"{name}: detected by {match[1]}", flush=True)
                return match[1]
    print(f"{name}: NOT DETECTED (exit code {result.returncode}) {result.stderr}", flush=True)
    return None


def main() -> int:
    mutants = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(mutants), help="default: all mutants")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--dry-run", action="store_true", help="only match the mutants' lines")
    arguments = parser.parse_args()
    if mismatches := list_mismatches({name: mutants[name] for name in arguments.names}):
        sys.exit("\n".join(mismatches))
    if arguments.dry_run:
        return 0
    recorded = json.loads(DETECTIONS_PATH.read_text())
    # Seeds go stale when the simulated code changes, so their searches start first.
    names = sorted(arguments.names, key=lambda name: mutants[name]["detector"] in TEST_TARGETS)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(
            lambda name: check_mutant(name, mutants[name], recorded.get(name)), names
        )
        detections = dict(zip(names, results, strict=True))
    updated = {name: (recorded | detections).get(name) for name in mutants}
    (BUILD_DIRECTORY / DETECTIONS_PATH.name).write_text(json.dumps(updated, indent=2) + "\n")
    return 1 if None in detections.values() else 0


if __name__ == "__main__":
    sys.exit(main())
