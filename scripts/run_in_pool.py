#!/usr/bin/python3 -IS
"""Runs a command once a core is free. Usage: run_in_pool.py COMMAND...

Concurrent builds, linters and checks of one checkout share one slot per core through this script.
A slot is a file lock that the command inherits, so it is released however the command ends.
"""

import fcntl
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

POOL_DIRECTORY = Path(__file__).resolve().parents[1] / "build/job_pool"
POLL_INTERVAL_S = 0.01


def open_lock_file(name: str) -> int:
    return os.open(POOL_DIRECTORY / name, os.O_CREAT | os.O_RDWR, 0o666)


def acquire_slot() -> int:
    """Returns the locked descriptor. Only the process at the head of the queue polls."""
    fcntl.flock(open_lock_file("queue"), fcntl.LOCK_EX)  # Closed, and so released, by exec.
    slots = [open_lock_file(f"slot-{core}") for core in os.sched_getaffinity(0)]
    while True:
        for slot in slots:
            with suppress(BlockingIOError):
                fcntl.flock(slot, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return slot
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    POOL_DIRECTORY.mkdir(parents=True, exist_ok=True)
    os.set_inheritable(acquire_slot(), True)
    os.execvp(sys.argv[1], sys.argv[1:])
