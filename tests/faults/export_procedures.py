"""Exports during faults, and their comparison with the history."""

import csv
import json
import shutil
from collections import Counter
from pathlib import Path

from tests.checker.model import Rules, get_owner_id, parse_rules
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog
from tests.faults.operator_session import OperatorSession

DESCRIPTOR_NAME = "export-0-of-1.json"


def export_during_faults(session: OperatorSession) -> None:
    output_directory = session.directory / session.make_name("export")
    session.count_fault("export")
    with session.overlap_faults():
        session.run_command(
            *("export", "--output", output_directory),
            kill_after_s=session.random.uniform(0.05, 1),
            is_finished=lambda _: (output_directory / DESCRIPTOR_NAME).exists(),
        )
    session.exports.append(output_directory)


def check_export(directory: Path, log: WriteLog, report: Report) -> None:
    """Compare the images, delistings and rules of the workload's merchants with the model."""
    descriptor = json.loads((directory / DESCRIPTOR_NAME).read_text())
    position = int(descriptor["log_position"])
    actual: Counter[tuple[object, ...]] = Counter()
    for part in descriptor["parts"]:
        with (directory / f"{part['name']}.csv").open() as file:
            actual.update(
                (int(row["image_id"]), int(row["product_id"]), int(row["category_id"]))
                for row in csv.DictReader(file)
                if int(row["merchant_id"]) in log.timelines
            )
    for line in (directory / "delisted.jsonl").read_text().splitlines():
        if get_owner_id(product_id := int(json.loads(line)["product_id"])) in log.timelines:
            actual[(product_id,)] += 1
    for rules in map(json.loads, (directory / "visibility.jsonl").read_text().splitlines()):
        merchant_id = int(rules["merchant_id"])
        if merchant_id in log.timelines and parse_rules(rules) != Rules():
            actual[merchant_id, parse_rules(rules)] += 1

    expected: Counter[tuple[object, ...]] = Counter()
    for merchant_id, timeline in log.timelines.items():
        state = timeline.get_state(position)
        for image_id, image in state.images.items():
            row = (image_id, image.product_id, image.category_id)
            expected[row] += row in actual or not state.may_lack(image)
        expected.update((product_id,) for product_id in state.delisted_products)
        expected[merchant_id, state.rules] += state.rules != Rules()
    report.counts["exported_items"] += expected.total()
    for kind, items in (
        (Violation.LOST_WRITE, expected - actual),
        (Violation.REMOVED_ITEM_SHOWN, actual - expected),
    ):
        for item in items:
            report.add_violation(kind, None, f"{directory.name} at {position=}: {item}")


def check_exports(session: OperatorSession, report: Report) -> None:
    """Keeps the exports of a failed run."""
    log = WriteLog(sorted(session.workload.history, key=lambda row: row.sent_at), Report())
    for directory in session.exports:
        check_export(directory, log, report)
        if not report.violations:
            shutil.rmtree(directory)
