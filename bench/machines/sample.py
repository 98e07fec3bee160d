"""Print this machine's cumulative resource counters as JSON Lines until it is terminated.

Needs only the standard library, so that it runs on every machine of a cluster:

    python3 sample.py hot='serve.*-hot' cold='serve.*-cold' store='minio server' >samples.jsonl

Each argument names the processes whose command line matches a regular expression.
"""

import argparse
import json
import os
import re
import time
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SECTOR_BYTES = 512

Counters = dict[str, float]


def read_cpu_counters() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]
    return {
        f"cpu.{state}_s": int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks, strict=True)
    }


def read_network_counters() -> Counters:
    counters: Counters = {}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        if interface != "lo" and fields[8] != "0":
            counters[f"{interface}.received_bytes"] = int(fields[0])
            counters[f"{interface}.sent_bytes"] = int(fields[8])
            counters[f"{interface}.sent_packets"] = int(fields[9])
    return counters


def read_disk_counters() -> Counters:
    counters: Counters = {}
    for device in Path("/sys/block").glob("*/device"):
        name = device.parent.name
        fields = [int(field) for field in (device.parent / "stat").read_text().split()]
        counters[f"{name}.reads"] = fields[0]
        counters[f"{name}.read_bytes"] = fields[2] * SECTOR_BYTES
        counters[f"{name}.read_wait_s"] = fields[3] / 1000
        counters[f"{name}.written_bytes"] = fields[6] * SECTOR_BYTES
        counters[f"{name}.busy_s"] = fields[9] / 1000
    return counters


def read_available_bytes() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024


class ProcessSampler:
    """Adds up the CPU time of each group of processes, those that have exited included."""

    def __init__(self, patterns: dict[str, str]) -> None:
        self._patterns = patterns
        self._cpu_seconds: dict[str, dict[int, float]] = {name: {} for name in patterns}

    def read_counters(self) -> Counters:
        resident_bytes = dict.fromkeys(self._patterns, 0)
        for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
            with suppress(FileNotFoundError, ProcessLookupError):
                if (name := self._find_group(pid)) is None:
                    continue
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                ticks = int(fields[11]) + int(fields[12])
                self._cpu_seconds[name][pid] = ticks / TICKS_PER_SECOND
                resident_bytes[name] += int(fields[21]) * PAGE_BYTES
        counters: Counters = {}
        for name, cpu_seconds in self._cpu_seconds.items():
            if cpu_seconds:
                counters[f"{name}.cpu_s"] = round(sum(cpu_seconds.values()), 2)
                counters[f"{name}.resident_level"] = resident_bytes[name]
        return counters

    def _find_group(self, pid: int) -> str | None:
        if pid == os.getpid():
            return None
        command = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").replace("\0", " ")
        return next(
            (name for name, text in self._patterns.items() if re.search(text, command)), None
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="NAME=PATTERN")
    parser.add_argument("--interval-s", type=float, default=2)
    arguments = parser.parse_args()
    processes = ProcessSampler(dict(group.split("=", 1) for group in arguments.groups))
    while True:
        sample = {
            "time_s": round(time.time(), 2),
            "memory.available_level": read_available_bytes(),
            **read_cpu_counters(),
            **read_network_counters(),
            **read_disk_counters(),
            **processes.read_counters(),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(arguments.interval_s - time.time() % arguments.interval_s)


if __name__ == "__main__":
    main()
