"""The binary under test, port reservations and process state."""

import errno
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
KESTREL_BINARY = Path(
    os.environ.get("KESTREL_BINARY", REPOSITORY_ROOT / "build/release/bin/kestrel")
).resolve()
FIRST_PORTS = range(20_000, 30_000, 100)
ROOT_PREFIX = [] if os.geteuid() == 0 else ["sudo"]
CORE_COUNT = len(os.sched_getaffinity(0))


def run_command(*arguments: object, input_text: str = "", timeout_s: float | None = 300) -> str:
    """Return the standard output of a command that must succeed."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, input=input_text, capture_output=True, text=True, timeout=timeout_s
    )
    if result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)}: exit code {result.returncode}\n{result.stdout}{result.stderr}"
        )
    return result.stdout


@contextmanager
def reserve_ports() -> Iterator[int]:
    """Yield the first of 100 ports that no other test process on this machine has reserved."""
    with socket.socket(socket.AF_UNIX) as lock:
        for first_port in random.SystemRandom().sample(FIRST_PORTS, len(FIRST_PORTS)):
            try:
                lock.bind(f"\0kestrel-test-ports-{first_port}")
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                yield first_port
                return
    raise RuntimeError(f"every port block in {FIRST_PORTS} is reserved")


def is_process_running(pid: int) -> bool:
    """Return false once every thread has exited, even if the parent has not reaped `pid`."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


def read_start_ticks(pid: int) -> int | None:
    """Return the start time of `pid` in clock ticks since boot, or None if it does not exist."""
    try:
        stat = Path(f"/proc/{pid}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return int(stat.rpartition(") ")[2].split()[19])


def is_process_stopped(pid: int) -> bool:
    """Return whether every thread of `pid` has stopped or exited."""
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    return all(path.read_text().rpartition(") ")[2][0] in "TtZ" for path in paths)


def run_as_root(*arguments: object, input_text: str = "") -> str:
    return run_command(*ROOT_PREFIX, *arguments, input_text=input_text)


def list_file_sizes(directory: Path) -> dict[Path, int]:
    """Return the size of each file under `directory`, which a running node may be changing."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            with suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
    return sizes
