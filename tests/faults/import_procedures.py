"""Procedures that import files while the workload writes to the same images."""

import errno
import json
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.checker.operations import CATEGORY_IDS, IMAGES_PER_MERCHANT, PRODUCTS_PER_MERCHANT
from tests.checker.upload_times import format_time
from tests.faults.operator_session import TIMEOUT_S, Command, OperatorSession
from tests.harness.gateway import Gateway
from tests.harness.images import make_image, make_vector
from tests.harness.polling import wait_until
from tests.harness.transport import Json

MERCHANT_COUNT = 150
# The workload uploads and deletes only the first half of these IDs.
ROWS_PER_MERCHANT = 2 * IMAGES_PER_MERCHANT
SHARD_COUNT = 3
PARTITION_OPTIONS = ("--hot-partitions=3", "--cold-partitions=3")


def make_rows(
    generator: random.Random, merchant_ids: list[int], ages_days: tuple[int, int]
) -> list[Json]:
    now = time.time()
    return [
        make_image(
            merchant_id + index,
            product_id=merchant_id + generator.randrange(PRODUCTS_PER_MERCHANT),
            merchant_id=merchant_id,
            category_id=generator.choice(CATEGORY_IDS),
            vector=make_vector(generator.getrandbits(64)),
            uploaded_at=format_time(now - 86_400 * generator.uniform(*ages_days)),
        )
        for merchant_id in merchant_ids
        for index in range(ROWS_PER_MERCHANT)
    ]


def write_files(session: OperatorSession, rows: list[Json]) -> list[Path]:
    paths = [session.directory / f"{session.make_name('rows')}.jsonl" for _ in range(SHARD_COUNT)]
    for index, path in enumerate(paths):
        path.write_text("".join(f"{json.dumps(row)}\n" for row in rows[index::SHARD_COUNT]))
    return paths


def open_pipe(command: Command, path: Path) -> int:
    """Return a descriptor for writing once `command` has opened the pipe."""

    def try_open() -> int | None:
        assert command.process.poll() is None, command.read_output()
        try:
            return os.open(path, os.O_WRONLY | os.O_NONBLOCK)
        except OSError as error:
            assert error.errno == errno.ENXIO, error
            return None

    return wait_until(try_open, f"a reader of {path}", TIMEOUT_S)


def run_killed_attempt(session: OperatorSession) -> None:
    """Kill the first import while it reads a pipe."""
    pipe_path = session.directory / "rows.pipe"
    os.mkfifo(pipe_path)
    with session.start_command("import", "--jsonl", pipe_path) as command:
        descriptor = open_pipe(command, pipe_path)
        time.sleep(2)
        session.count_fault("killed_command")
    os.close(descriptor)


def run_aborted_attempt(session: OperatorSession, *arguments: object) -> None:
    """Abort an import once it is pending."""
    with session.start_command(*arguments) as command:
        wait_until(
            lambda: (
                "pending_import" in session.get_status()["manifest"]
                or command.process.poll() is not None
            ),
            "a pending import",
            TIMEOUT_S,
        )
        if session.random.random() < 0.5:
            session.count_fault("killed_command")
            command.process.kill()
        time.sleep(session.random.uniform(0, 2))
        session.count_fault("aborted_import")
        session.run_command("import", "--abort", is_finished=lambda text: "no import" in text)
        assert command.wait_for_exit() not in (0, None), command.read_output()


def run_first_import(session: OperatorSession) -> None:
    cluster = session.cluster
    merchants = {each.id: each for each in session.workload.create_merchants(MERCHANT_COUNT)}
    # With the shorter span, every row is hot.
    rows = make_rows(session.random, list(merchants), (1, session.random.choice((100, 600))))
    older_duplicates = make_rows(session.random, list(merchants)[:10], (601, 700))
    for row in rows:
        merchants[row["merchant_id"]].vectors.append(row["vector"])
    paths = write_files(session, [*rows, *older_duplicates])
    arguments = ("import", "--jsonl", *paths, *PARTITION_OPTIONS)
    builder_names = cluster.get_node_names("builder")
    with session.overlap_faults(set(builder_names)):
        cluster.pause_nodes(*builder_names)
        started_at = time.monotonic()
        run_killed_attempt(session)
        run_aborted_attempt(session, *arguments)
        cluster.resume_nodes(*builder_names)
    with session.overlap_faults(), ThreadPoolExecutor() as executor:
        shards = [
            executor.submit(
                session.run_command,
                *(*arguments, f"--shard={index}/{SHARD_COUNT}"),
                kill_after_s=session.random.uniform(0.1, 3),
            )
            for index in range(SHARD_COUNT)
        ]
        for shard in shards:
            shard.result()
        manifest = session.get_status()["manifest"]
        result = {
            "last_position": int(manifest["imported_through_position"]),
            "commit_position": int(manifest["import_commit_position"]),
        }
        session.workload.recorder.add_command("import", started_at, {"images": rows}, result)
        output = session.run_command(*arguments)
        assert "already imported" in output, output
    session.has_import = True


def run_later_import(session: OperatorSession) -> None:
    """Rows with the workload's IDs must be refused. Rows of new merchants are sent as uploads."""
    used_ids = [each.id for each in session.workload.merchants if not each.is_probe][:50]
    new_ids = [session.workload.allocate_merchant_id() for _ in range(20)]
    refused_rows, rows = (make_rows(session.random, ids, (1, 600)) for ids in (used_ids, new_ids))
    session.count_fault("later_import")
    with session.overlap_faults():
        output = session.run_command(
            *("import", "--jsonl", *write_files(session, refused_rows)),
            is_finished=lambda text: "--as-uploads" in text,
        )
        assert "--as-uploads" in output, output
        session.run_command(
            *("import", "--as-uploads", "--merchant-mode=public"),
            *("--jsonl", *write_files(session, rows)),
            kill_after_s=session.random.uniform(0.05, 0.5),
        )
    session.uploaded_rows += rows


def import_files(session: OperatorSession) -> None:
    if not session.has_import:
        run_first_import(session)
    run_later_import(session)


def check_uploaded_rows(gateway: Gateway, rows: list[Json]) -> None:
    """The history lacks the rows of `--as-uploads`, whose positions the command does not print."""

    def list_images(merchant_id: int) -> list[Json]:
        path = f"/v1/merchants/{merchant_id}/images"
        images: list[Json] = wait_until(lambda: gateway.call_endpoint("GET", path), path)["images"]
        return images

    expected = {(row["image_id"], row["product_id"]) for row in rows}
    actual = {
        (int(image["image_id"]), int(image["product_id"]))
        for merchant_id in {row["merchant_id"] for row in rows}
        for image in list_images(merchant_id)
    }
    assert actual == expected, f"absent={expected - actual} unexpected={actual - expected}"
