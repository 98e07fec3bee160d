"""Compares the hot index with the in-memory peers, on one thread each."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from peers.hot_peers import PEERS
from peers.measure_peer import Measurement
from peers.workload import MIN_POINT_SECONDS, TARGET_RECALLS, Workload

KESTREL = "kestrel"
# The suffixes of the result keys for TARGET_RECALLS, and for the quality of the default settings.
QUALITY_SUFFIXES = ("", "_at_recall_98", "_at_default")

# By the name of an index and its settings.
Round = dict[str, Measurement]


@dataclass(frozen=True)
class PeerBuild:
    name: str
    degree: int
    interpreter: Path


def run_kestrel(workload: Workload, *options: str) -> list[dict[str, float]]:
    command = [
        str(workload.binary_directory / "hot_benchmark"),
        f"--snapshot={workload.directory / 'kestrel.snapshot'}",
        f"--threads={workload.thread_count}",
        *workload.get_dataset_options(),
        *options,
    ]
    return list(map(json.loads, subprocess.check_output(command).splitlines()))


def build_kestrel(workload: Workload) -> None:
    (workload.directory / "kestrel.snapshot").unlink(missing_ok=True)
    build = run_kestrel(workload, "--queries=1", "--efforts=1")[0]
    (workload.directory / "kestrel.build_time").write_text(str(build["build_core_us_per_row"]))


def measure_kestrel(workload: Workload, instruction_sets: list[str]) -> Round:
    options = [
        f"--queries={len(workload.queries)}",
        f"--instruction-set={','.join(instruction_sets)}",
        f"--min-seconds={MIN_POINT_SECONDS}",
    ]
    recalls = ",".join(map(str, TARGET_RECALLS))
    load, *points = run_kestrel(workload, *options, f"--target-recalls={recalls}")
    _, *defaults = run_kestrel(workload, *options, "--efforts=1")
    quality = [defaults[0]["recall"], defaults[0]["missing_best_share"]]
    workload.default_quality_path.write_text(json.dumps(quality))
    return {
        f"{KESTREL} {instruction_set}": {
            "cpu_us": [
                *(
                    point["cpu_us"] if point["recall"] >= recall else None
                    for recall, point in zip(
                        TARGET_RECALLS, points[rank * len(TARGET_RECALLS) :], strict=False
                    )
                ),
                defaults[rank]["cpu_us"],
            ],
            "memory_bytes_per_row": load["memory_bytes_per_row"],
            "build_core_us_per_row": float((workload.directory / "kestrel.build_time").read_text()),
        }
        for rank, instruction_set in enumerate(instruction_sets)
    }


def run_peer_process(workload: Workload, peer: PeerBuild, option: str) -> None:
    environment = {
        "PYTHONPATH": str(Path(__file__).parents[1]),
        "OPENBLAS_NUM_THREADS": "1",
        # Kestrel requests transparent huge pages, so the peers' malloc does too.
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    }
    arguments = [str(workload.directory), peer.name, str(peer.degree), option]
    command = [str(peer.interpreter), "-m", "peers.measure_peer", *arguments]
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)


def build_peers(workload: Workload, peers: list[PeerBuild]) -> dict[str, str]:
    """Build each index unless it is cached, and return the error of each peer that fails."""
    errors = {}
    for peer in peers:
        print(f"building {peer.name} with degree {peer.degree}", file=sys.stderr)
        try:
            run_peer_process(workload, peer, f"--threads={workload.thread_count}")
        except (OSError, subprocess.CalledProcessError) as error:
            errors[peer.name] = str(error)
    return errors


def measure_round(workload: Workload, peers: list[PeerBuild], instruction_sets: list[str]) -> Round:
    measurements = measure_kestrel(workload, instruction_sets)
    for peer in peers:
        for encoding in PEERS[peer.name].encodings:
            label = f"{peer.name} {peer.degree} {encoding}"
            print(f"measuring {label}", file=sys.stderr)
            run_peer_process(workload, peer, f"--encoding={encoding}")
            result_path = workload.directory / f"{peer.name}.result.json"
            measurements[label] = json.loads(result_path.read_text())
    return measurements


def summarize_rounds(rounds: list[Round]) -> dict[str, object]:
    """Return each round's times, and its ratio to the peer setting with the lowest median time."""
    summary: dict[str, object] = {}
    for rank, suffix in enumerate(QUALITY_SUFFIXES):
        times = {
            label: [round(result[label]["cpu_us"][rank] or 0, 1) for result in rounds]
            for label, measurement in rounds[0].items()
            if measurement["cpu_us"][rank] is not None
        }
        summary[f"hot_cpu_us{suffix}"] = times
        peer_labels = [label for label in times if not label.startswith(KESTREL)]
        if not peer_labels:
            continue
        fastest = min(peer_labels, key=lambda label: median(times[label]))
        summary[f"hot_fastest_peer{suffix}"] = fastest
        summary[f"hot_speedup{suffix}"] = {
            label: [round(peer / own, 2) for peer, own in zip(times[fastest], values, strict=True)]
            for label, values in times.items()
            if label.startswith(KESTREL)
        }
    summary["hot_memory_bytes_per_row"] = {
        label: round(item["memory_bytes_per_row"]) for label, item in rounds[0].items()
    }
    summary["hot_build_core_us_per_row"] = {
        label: round(item["build_core_us_per_row"], 1) for label, item in rounds[0].items()
    }
    return summary
