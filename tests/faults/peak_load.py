"""Runs `kestrel bench`, the evening peak workload, beside a block of test code."""

import json
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from tests.harness.cluster import Cluster
from tests.harness.polling import wait_until
from tests.harness.processes import CORE_COUNT
from tests.harness.transport import Json

# The full peak needs about four cores for the cluster and its clients.
LOAD_SCALE = 1 if CORE_COUNT >= 4 else 0.1


class WrongAnswerError(AssertionError):
    """`kestrel bench` has reported violations."""


def import_images(cluster: Cluster, image_count: int) -> None:
    cluster.run_cli("import", f"--synthetic=0:{image_count}", timeout_s=3600)
    cluster.wait_until_ready()


@contextmanager
def run_peak_load(cluster: Cluster, image_count: int, **options: float) -> Iterator[Json]:
    """Yield a dictionary that holds the benchmark's report after the block.

    `image_count` is the size of the import. The benchmark must find no wrong answer.
    """
    options = {
        "duration_s": 86_400,
        "search_rate": 2000 * LOAD_SCALE,
        "upload_rate": 1500 * LOAD_SCALE,
        "recall_samples": 0,
        "warmup_s": 0,
        "threads": 2,
    } | options
    command = [str(cluster.binary), "bench", "--json", f"--images={image_count}"]
    command += [f"--{name.replace('_', '-')}={value:g}" for name, value in options.items()]
    command += [f"--gateway={gateway.url}" for gateway in cluster.gateways]
    for option, name in (("key", "admin.key"), ("ca", "tls/ca.crt"), ("state", "bench.state")):
        command.append(f"--{option}-file={cluster.directory / name}")

    report: Json = {}
    log_path = cluster.get_log_path("bench")
    log_path.touch()
    log_offset = log_path.stat().st_size
    with (
        log_path.open("ab") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
    ):

        def has_started() -> bool:
            assert process.poll() is None, f"kestrel bench exited: {log_path.read_text()}"
            return b"running search_rate=" in log_path.read_bytes()[log_offset:]

        try:
            wait_until(has_started, "start of the load from kestrel bench")
            yield report
            assert process.poll() is None, f"kestrel bench exited: {log_path.read_text()}"
            process.send_signal(signal.SIGINT)
            output = process.communicate(timeout=120)[0]
            log.write(output)
            report.update(json.loads(output))
        finally:
            process.kill()
    if report["violations"]["total"]:
        raise WrongAnswerError(report["violations"], report["violation_examples"])
