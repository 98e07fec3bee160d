"""Times the operator's commands on a local cluster with the synthetic corpus.

Prints one line per command. Commands' output goes to commands.log in --directory, with its times.
KESTREL_BINARY selects another release. Each append, and the change between the two backups, has 1%
of the corpus's size. The disk needs about 1.3 kB per image.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, REPOSITORY_ROOT, run_command

from . import command_inputs
from .command_inputs import FIRST_FOREIGN_ID, MERCHANT_IDS
from .handoff import ROLES
from .usage import read_usage, sum_file_sizes

TIMEOUT_S = 3600
CHANGE_DIVISOR = 100


class CommandTimer:
    def __init__(self, arguments: argparse.Namespace) -> None:
        directory: Path = arguments.directory.resolve()
        self.directory = directory
        self.image_count: int = arguments.images
        self.peak_duration_s: int = arguments.peak_duration_s
        self.cluster_directory = directory / "cluster"
        self.backup_directory: Path = arguments.backup_directory or directory / "backup"
        self.vectors_path = directory / "sample.npy"
        self.running_cluster = ExitStack()

    @cached_property
    def cluster(self) -> LocalCluster:
        """Start or reopen the cluster on first use."""
        cluster = LocalCluster(self.cluster_directory)
        cluster.settings = {}  # The defaults of `kestrel local`, instead of those of the tests.
        self.running_cluster.enter_context(cluster)
        return cluster

    def stop_cluster(self) -> None:
        self.running_cluster.close()
        vars(self).pop("cluster", None)

    def read_cpu_s(self) -> float:
        """Return the CPU time of the finished commands and of the running nodes."""
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        roles = ROLES if "cluster" in vars(self) else ()
        node_cpu_s = sum(read_usage(self.cluster, role).cpu_s for role in roles)
        return usage.ru_utime + usage.ru_stime + node_cpu_s

    @contextmanager
    def measure_step(self, name: str) -> Iterator[dict[str, object]]:
        """Print the block's time and the figures that it adds. Earlier writes are flushed first."""
        os.sync()
        figures: dict[str, object] = {}
        start_cpu_s, start_s = self.read_cpu_s(), time.monotonic()
        yield figures
        print(
            f"{name}: s={time.monotonic() - start_s:.1f}",
            f"cpu_s={self.read_cpu_s() - start_cpu_s:.1f}",
            *(f"{key}={value}" for key, value in figures.items()),
            flush=True,
        )

    def time_program(self, name: str, *command: object, output: Path | None = None) -> None:
        """silent_s is the longest time without output, and added_mb the growth of `output`."""
        initial_bytes = sum_file_sizes(output) if output else 0
        with self.measure_step(name) as figures, (self.directory / "commands.log").open("a") as log:
            line_times_s = [time.monotonic()]
            with subprocess.Popen(
                list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as process:
                for line in process.stdout or ():
                    line_times_s.append(time.monotonic())
                    log.write(f"{name} {line_times_s[-1] - line_times_s[0]:.1f} {line}")
            if process.returncode != 0:
                raise RuntimeError(f"{name}: exit code {process.returncode}, see {log.name}")
            figures["silent_s"] = f"{max(np.diff([*line_times_s, time.monotonic()])):.0f}"
            if output:
                figures["added_mb"] = f"{(sum_file_sizes(output) - initial_bytes) / 1e6:.1f}"

    def time_cli(self, name: str, *arguments: object, output: Path | None = None) -> None:
        config_option = f"--config={self.cluster.config_path}"
        self.time_program(name, KESTREL_BINARY, *arguments, config_option, output=output)

    def time_conversion(self) -> None:
        inputs, output = self.directory / "parquet", self.directory / "converted"
        command_inputs.write_parquet_files(inputs, self.image_count)
        environment = ("env", f"PYTHONPATH={REPOSITORY_ROOT / 'clients/python'}")
        program = (*environment, sys.executable, "-m", "kestrel_search.parquet")
        self.time_program("convert-parquet", *program, inputs, "--output", output, output=output)
        shutil.rmtree(inputs)
        shutil.rmtree(output)

    def time_import(self) -> None:
        options = (f"--synthetic=0:{self.image_count}", "--hot-partitions=4", "--cold-partitions=4")
        self.time_cli("import", "import", *options, output=self.cluster_directory / "store")
        self.wait_until_idle()

    def time_recall(self) -> None:
        self.time_cli("recall", "recall")

    def time_export(self) -> None:
        """Keep a sample of the vectors for the later imports."""
        output = self.directory / "export"
        self.time_cli("export", "export", "--output", output, output=output)
        np.save(self.vectors_path, command_inputs.sample_exported_vectors(output, CHANGE_DIVISOR))
        self.time_program("dry-run", KESTREL_BINARY, "import", "--dry-run", "--export", output)
        shutil.rmtree(output)

    def time_sample_import(self, name: str, option: str, image_ids: NDArray[np.int64]) -> None:
        """The merchants are suspended, so that the answers of `kestrel bench` do not change."""
        csv_path = self.directory / "sample.csv"
        command_inputs.write_import_rows(csv_path, image_ids)
        files = ("--vectors", self.vectors_path, "--csv", csv_path)
        self.cluster.gateway.change_visibility(MERCHANT_IDS, mode="suspended")
        self.time_cli(name, "import", option, *files)

    def make_consecutive_ids(self, range_index: int) -> NDArray[np.int64]:
        row_count = len(np.load(self.vectors_path, mmap_mode="r"))
        return np.arange(row_count) + FIRST_FOREIGN_ID + range_index * self.image_count

    def time_appends(self) -> None:
        image_ids = self.make_consecutive_ids(0)
        self.time_sample_import("append", "--append", image_ids)
        # The corpus's IDs are dense. A tenth of the rows repeat random ones, so that the check for
        # existing IDs lists every stored one, as it does in a catalog with random IDs.
        random = np.random.default_rng(1)
        image_ids = FIRST_FOREIGN_ID + random.integers(FIRST_FOREIGN_ID, size=len(image_ids))
        image_ids[::10] = random.choice(self.image_count, len(image_ids[::10]), replace=False)
        self.wait_until_idle()
        self.time_sample_import("append-random", "--append", image_ids)
        self.wait_until_idle()

    def time_backup(self, name: str = "backup") -> None:
        has_increments = "--incremental" in run_command(KESTREL_BINARY, "backup", "--help")
        options = ("--output", self.backup_directory, *["--incremental"] * has_increments)
        self.time_cli(name, "backup", *options, output=self.backup_directory)

    def time_incremental_backup(self) -> None:
        self.time_sample_import("as-uploads", "--as-uploads", self.make_consecutive_ids(1))
        self.wait_until_idle()
        self.time_backup("incremental-backup")

    def time_restore(self, name: str = "restore", uses_store: bool = False) -> None:
        """Replace the cluster with a restored one, and delete the input."""
        expected_counts = self.count_images()
        self.stop_cluster()
        source = self.directory / "lost-store" if uses_store else self.backup_directory
        if uses_store:
            (self.cluster_directory / "store").rename(source)
        shutil.rmtree(self.cluster_directory)
        run_command(KESTREL_BINARY, "local", "--init-only", "--data-dir", self.cluster_directory)
        options = ("--config", self.cluster_directory / "cluster.toml", "--input", source)
        store = self.cluster_directory / "store"
        self.time_program(name, KESTREL_BINARY, "restore", *options, output=store)
        shutil.rmtree(source)
        with self.measure_step(f"{name}-start"):
            counts = self.count_images()
        if counts != expected_counts:
            raise RuntimeError(f"{name}: counts={counts}, expected {expected_counts}")
        self.wait_until_idle()

    def time_store_restore(self) -> None:
        self.time_restore("restore-store", uses_store=True)

    def run_peak(self, name: str) -> None:
        cluster = self.cluster
        command = [
            *(str(KESTREL_BINARY), "bench", "--json", f"--duration-s={self.peak_duration_s}"),
            *(f"--gateway={gateway.url}" for gateway in cluster.gateways),
            f"--key-file={cluster.directory / 'admin.key'}",
            f"--state-file={cluster.directory / 'bench.state'}",
            f"--images={self.image_count}",
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        if not result.stdout:
            raise RuntimeError(f"{name}: exit code {result.returncode}: {result.stderr}")
        report = json.loads(result.stdout)
        print(
            f"{name}: passed={report['passed']}",
            *(
                f"{check['name']}={check['value']:.4g}"
                for check in report["checks"]
                if not check["passed"] or check["name"] in ("hot_p99_ms", "all_p99_ms")
            ),
            flush=True,
        )

    def erase_merchants(self) -> None:
        gateway = self.cluster.gateway
        with self.measure_step("erasure"), (self.directory / "commands.log").open("a") as log:
            start_s = time.monotonic()
            body = {"merchant_ids": list(map(str, MERCHANT_IDS))}
            erasure_id = gateway.call_endpoint("POST", "/v1/admin/erasures", body)["id"]
            last_reply = None
            while last_reply is None or last_reply["state"] != "done":
                time.sleep(0.5)
                reply = gateway.call_endpoint("GET", f"/v1/admin/erasures/{erasure_id}")
                if reply != last_reply:
                    elapsed_s = time.monotonic() - start_s
                    print(f"erasure {elapsed_s:.1f}", *reply["remaining"], file=log, flush=True)
                last_reply = reply

    def time_erasure(self) -> None:
        """Erase the appended and uploaded images. The CPU time includes that of the peak."""
        self.run_peak("peak-before")
        with ThreadPoolExecutor(1) as executor:
            erasure = executor.submit(self.erase_merchants)
            while not erasure.done():
                self.run_peak("peak")
            erasure.result()

    def count_images(self) -> tuple[int, int]:
        gateway = self.cluster.gateway
        return gateway.count_images(int(gateway.get_status()["commit_position"]))

    def wait_until_idle(self) -> None:
        def is_idle() -> bool:
            status = self.cluster.gateway.get_status()
            missing_count = sum(tier["missing_replicas"] for tier in status["tiers"].values())
            return bool(status["pending_builds"] == 0 and missing_count == 0)

        wait_until(is_idle, "end of the builds and loads", TIMEOUT_S)


STEPS = {
    "convert": CommandTimer.time_conversion,
    "import": CommandTimer.time_import,
    "recall": CommandTimer.time_recall,
    "export": CommandTimer.time_export,
    "append": CommandTimer.time_appends,
    "backup": CommandTimer.time_backup,
    "incremental": CommandTimer.time_incremental_backup,
    "restore": CommandTimer.time_restore,
    "restore-store": CommandTimer.time_store_restore,
    "erasure": CommandTimer.time_erasure,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.lifecycle.commands", description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a later run can reuse it")
    parser.add_argument("--backup-directory", type=Path, help="default: within --directory")
    parser.add_argument("--images", type=int, default=1_000_000)
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    parser.add_argument("--peak-duration-s", type=int, default=30, help="of each `kestrel bench`")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    timer = CommandTimer(arguments)
    with timer.running_cluster:
        for step in arguments.steps:
            STEPS[step](timer)


if __name__ == "__main__":
    main()
