"""Procedures that import rows, rules and delistings while clients write to the same items."""

import errno
import itertools
import os
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.checker.bulk_import import build_imported_states
from tests.checker.history import Recorder
from tests.checker.model import MerchantState, apply_writes, parse_rules
from tests.checker.operations import Merchant, Request, RequestGenerator
from tests.checker.report import Report
from tests.checker.upload_times import format_time
from tests.checker.write_log import FRESHNESS_BOUND_S, collect_writes
from tests.faults.import_inputs import (
    FILE_COUNT,
    HANDOFF_AGE_DAYS,
    make_conflicting_writes,
    make_content,
    make_rows,
    make_state_writes,
    write_files,
)
from tests.faults.operator_session import TIMEOUT_S, Command, OperatorSession
from tests.faults.partition_procedures import request_handoff, run_handoff
from tests.harness.gateway import Gateway
from tests.harness.polling import wait_until
from tests.harness.transport import Json

MERCHANT_COUNT = 150
SHARD_COUNT = FILE_COUNT
PARTITION_OPTIONS = ("--hot-partitions=3", "--cold-partitions=3")
MAX_ROUNDS_DURING_IMPORT = 20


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


def make_arguments(
    session: OperatorSession, content: Json, has_default_mode: bool = True
) -> list[object]:
    directory = session.directory / session.make_name("import")
    return ["import", *write_files(directory, content, has_default_mode)]


def expect_refusal(session: OperatorSession, expected_text: str, *arguments: object) -> None:
    output = session.run_command(
        *arguments, is_finished=lambda text: expected_text in text, expects_failure=True
    )
    assert expected_text in output, output


def write_marker(session: OperatorSession) -> int:
    """Return the position of a write without an effect."""
    return wait_until(
        lambda: session.cluster.gateway.delete_images([2**64 - 1]), "a write", TIMEOUT_S
    )


class FirstImport:
    """Each attempt that must leave nothing has its own content, for the same merchants."""

    def __init__(self, session: OperatorSession) -> None:
        self._session = session
        self._recorder = session.workload.recorder
        self._generator = RequestGenerator(str(session.random.random()))
        self._merchants = session.workload.add_merchants(MERCHANT_COUNT)
        self._sent_writes: list[tuple[Merchant, Request, str]] = []
        # The others have no mode until a client or the import sets one.
        self._uploaders = self._merchants[: MERCHANT_COUNT * 2 // 3]
        for merchant in self._uploaders:
            body = {"changes": [{"merchant_id": merchant.id, "mode": "public"}]}
            self._send_write(merchant, Request("POST", "/v1/merchants/visibility", body))

    def run_attempts(self) -> None:
        session = self._session
        self._send_conflicting_writes()
        with session.pause_handoffs():
            self._run_discarded_attempts()
            handoff_position = 0
            if int(session.cluster.gateway.get_status()["watermark"]) > 0:
                handoff_position = write_marker(session)  # Beyond every earlier request.
                run_handoff(session, handoff_position)
            started_at = time.monotonic()
            content, handoff_position = self._run_shards(handoff_position)
            self._send_conflicting_writes()
            self._run_repetitions(content)
            hot_from_time = format_time(time.time() - 86_400 * HANDOFF_AGE_DAYS)
            limits = {"handoff_position": handoff_position, "hot_from_time": hot_from_time}
            self._recorder.add_command("handoff_pause", started_at, limits, {})

    def _make_content(self) -> Json:
        merchants = {merchant.id: merchant for merchant in self._merchants}
        # With the shorter span, every row is hot.
        max_age_days = self._session.random.choice((100, 600, 600))
        content = make_content(self._session.random, list(merchants), max_age_days)
        for row in content["images"]:
            merchants[row["merchant_id"]].vectors.append(row["vector"])
        return content

    def _send_write(self, merchant: Merchant, request: Request) -> None:
        write = (merchant, request, uuid.uuid4().hex)
        if self._session.workload.send_write(*write):
            self._sent_writes.append(write)

    def _send_conflicting_writes(self) -> None:
        for write in make_conflicting_writes(self._generator, self._merchants, self._uploaders):
            self._send_write(*write)

    def _run_discarded_attempts(self) -> None:
        session, cluster = self._session, self._session.cluster
        content = self._make_content()
        unknown_id = session.workload.allocate_merchant_id()
        rows = content["images"] + make_rows(session.random, [unknown_id], (1, 2))
        invalid_rows = [*content["images"], rows[-1] | {"vector": [0] * 64}]
        builder_names = cluster.get_node_names("builder")
        with session.overlap_faults(set(builder_names)):
            cluster.pause_nodes(*builder_names)
            run_killed_attempt(session)
            session.count_fault("failed_import")
            arguments = make_arguments(session, content | {"images": invalid_rows})
            expect_refusal(session, ": vector", *arguments)
            arguments = make_arguments(session, content | {"images": rows}, has_default_mode=False)
            expect_refusal(session, "--merchant-mode", *arguments)
            for step in ("Staging", "Building partitions"):
                self._run_aborted_attempt(content, step)
            cluster.resume_nodes(*builder_names)
        self._send_conflicting_writes()
        time.sleep(FRESHNESS_BOUND_S + 1)  # Answers of the last second must not mention an import.

    def _run_aborted_attempt(self, content: Json, step: str) -> None:
        """Abort an import once it is pending and has printed `step`."""
        session, started_at = self._session, time.monotonic()
        with session.start_command(
            *make_arguments(session, content), *PARTITION_OPTIONS
        ) as command:
            wait_until(
                lambda: (
                    (
                        step in command.read_output()
                        and "pending_import" in session.get_status()["manifest"]
                    )
                    or command.process.poll() is not None
                ),
                step,
                TIMEOUT_S,
            )
            if session.random.random() < 0.5:
                session.count_fault("killed_command")
                command.process.kill()
            self._send_conflicting_writes()
            time.sleep(session.random.uniform(0, 2))
            session.count_fault("aborted_import")
            session.run_command("import", "--abort", is_finished=lambda text: "no import" in text)
            assert command.wait_for_exit() not in (0, None), command.read_output()
        times = sorted(row["uploaded_at"] for row in content["images"])
        self._recorder.add_command(
            "discarded_import", started_at, {"times": [times[0], times[-1]]}, {}
        )

    def _run_shards(self, handoff_position: int) -> tuple[Json, int]:
        """Return the content of the files, and the highest position of a requested handoff."""
        session, content = self._session, self._make_content()
        duplicates = make_rows(
            session.random, [each.id for each in self._merchants[:10]], (610, 700)
        )
        file_content = content | {"images": content["images"] + duplicates}
        arguments = [*make_arguments(session, file_content), *PARTITION_OPTIONS]
        started_at = time.monotonic()
        with session.overlap_faults(), ThreadPoolExecutor() as executor:
            shards = [
                executor.submit(
                    session.run_command,
                    *(*arguments, f"--shard={index}/{SHARD_COUNT}"),
                    kill_after_s=session.random.uniform(0.1, 3),
                )
                for index in range(SHARD_COUNT)
            ]
            for index in range(MAX_ROUNDS_DURING_IMPORT):
                self._send_conflicting_writes()
                if handoff_position and index == 1:
                    request_handoff(session, handoff_position := write_marker(session))
                if all(shard.done() for shard in shards):
                    break
                time.sleep(0.2)
            for shard in shards:
                shard.result()
            manifest = session.get_status()["manifest"]
            result = {
                "last_position": int(manifest["imported_through_position"]),
                "commit_position": int(manifest["import_commit_position"]),
            }
            self._recorder.add_command("import", started_at, content, result)
        return file_content, handoff_position

    def _run_repetitions(self, content: Json) -> None:
        """Repeat the import, unchanged and with one part changed, and the earlier writes."""
        session, other_content = self._session, self._make_content()
        with session.overlap_faults():
            output = session.run_command(*make_arguments(session, content))
            assert "already imported" in output, output
            for name, value in other_content.items():
                arguments = make_arguments(session, content | {name: value})
                expected_text = "--as-uploads" if name == "images" else "were not applied"
                expect_refusal(session, expected_text, *arguments)
            for write in session.random.sample(self._sent_writes, 50):
                session.workload.send_write(*write)


def run_later_import(session: OperatorSession) -> None:
    """Send the files of new merchants as uploads, beside writes to their rules and listings.

    The command does not print its positions, so these merchants are not part of the history.
    """
    merchant_ids = [session.workload.allocate_merchant_id() for _ in range(20)]
    content = make_content(session.random, merchant_ids, 600)
    arguments = make_arguments(session, content)
    recorder, gateways = Recorder(), itertools.cycle(session.cluster.gateways)

    def send_write(request: Request, key: str) -> None:
        wait_until(
            lambda: recorder.send_request(next(gateways), *request, key).status == 200,
            request.path,
            TIMEOUT_S,
        )

    def send_writes() -> None:
        for merchant_id in merchant_ids:
            for request in session.random.sample(make_state_writes(session.random, merchant_id), 2):
                send_write(request, uuid.uuid4().hex)

    session.count_fault("later_import")
    with session.overlap_faults(), ThreadPoolExecutor() as executor:
        send_writes()
        expect_refusal(session, "--as-uploads", *arguments)
        kill_after_s = session.random.uniform(0.05, 0.5)
        task = executor.submit(
            session.run_command, *arguments, "--as-uploads", kill_after_s=kill_after_s
        )
        send_writes()
        task.result()
    writes = collect_writes(recorder.history, Report())
    for merchant_id, state in build_imported_states(content, first_position=0).items():
        own_writes = [write for write in writes if write.merchant_id == merchant_id]
        session.uploaded_states[merchant_id] = apply_writes(state, own_writes)


def import_files(session: OperatorSession) -> None:
    if not session.has_import:
        FirstImport(session).run_attempts()
        session.has_import = True
    run_later_import(session)


def find_upload_differences(gateway: Gateway, states: dict[int, MerchantState]) -> Iterator[str]:
    """Yield a message for each merchant of a later import that differs from its expected state."""

    def read_resource(path: str) -> Json:
        return wait_until(lambda: gateway.call_endpoint("GET", path), path)

    for merchant_id, state in states.items():
        rules = parse_rules(read_resource(f"/v1/merchants/{merchant_id}/visibility"))
        if rules != state.rules:
            yield f"{merchant_id=}: {rules}, expected {state.rules}"
        expected = {
            (key, row.product_id, state.is_listed(key)) for key, row in state.images.items()
        }
        actual = {
            (int(image["image_id"]), int(image["product_id"]), image["listed"])
            for image in read_resource(f"/v1/merchants/{merchant_id}/images")["images"]
        }
        if actual != expected:
            yield f"absent={expected - actual} unexpected={actual - expected}"
