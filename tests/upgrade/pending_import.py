"""A cluster that a release left with an import whose files are written, but which is not built.

To store it: python3 -m tests.upgrade.pending_import BINARY OUTPUT.tar.xz
The archive holds the cluster's private keys, which protect nothing else.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.harness.images import make_image
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until

ROWS = [
    make_image(image_id, uploaded_at=f"2020-01-01T00:00:{image_id:02}Z") for image_id in range(20)
]
UPLOAD = make_image(100) | {"image_id": 1}
DELETED_ID = 2


def store_cluster(binary: Path, output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        rows_path = directory / "rows.jsonl"
        rows_path.write_text("".join(json.dumps(row) + "\n" for row in ROWS))
        with LocalCluster(directory / "cluster", binary=binary) as cluster:
            gateway = cluster.gateway
            gateway.change_visibility([1], mode="public")
            gateway.upload_images([UPLOAD])
            cluster.kill_nodes("builder-0")
            command: list[Path | str] = [
                binary,
                "import",
                "--config",
                cluster.config_path,
                "--jsonl",
                rows_path,
            ]
            with subprocess.Popen(command) as process:
                wait_until(lambda: any(b["tasks"] for b in gateway.get_status()["builds"]), "tasks")
                process.kill()
            gateway.delete_images([DELETED_ID])
        shutil.rmtree(directory / "cluster/logs")
        (directory / "cluster/processes.json").unlink(missing_ok=True)
        with tarfile.open(output_path, "w:xz") as archive:
            for member in ("cluster", rows_path.name):
                archive.add(directory / member, member)


if __name__ == "__main__":
    store_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
