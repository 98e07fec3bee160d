"""Limits processes that share one core to a fixed share of it, by stopping and continuing them."""

import multiprocessing
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.synchronize import Event

# Below the log's heartbeat interval.
PERIOD_S = 0.024


def run_duty_cycle(pids: list[int], share: float, core: int, is_stopped: Event) -> None:
    os.sched_setaffinity(0, [core])
    while not is_stopped.is_set():
        start_time = time.monotonic()
        time.sleep(share * PERIOD_S)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        # In proportion to the measured interval, so that a late wakeup does not raise the share.
        time.sleep((time.monotonic() - start_time) * (1 - share) / share)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def limit_cpu(pids: list[int], share: float, core: int) -> Iterator[None]:
    """Run the processes during `share` of the time. The limiter itself runs on `core`."""
    is_stopped = multiprocessing.Event()
    limiter = multiprocessing.Process(target=run_duty_cycle, args=(pids, share, core, is_stopped))
    if share < 1:
        limiter.start()
    try:
        yield
    finally:
        is_stopped.set()
        if share < 1:
            limiter.join()
