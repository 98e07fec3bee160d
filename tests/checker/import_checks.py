"""What a bulk import may do to coverage and tiers, and which writes it was tested against.

Besides the committed `import`, a history may hold two more commands. A `discarded_import` lasts
from the start of an attempt until its abort, and has its rows' first and last `times`. During a
`handoff_pause`, no handoff beyond its `handoff_position` is requested, and the rows before its
`hot_from_time` belong in the cold tier.
"""

import bisect
from collections.abc import Iterator

from tests.checker.bulk_import import BulkImport
from tests.checker.coverage import Coverage
from tests.checker.history import COMMAND, Exchange
from tests.checker.model import Write
from tests.checker.report import Report, Violation
from tests.checker.write_log import FRESHNESS_BOUND_S, WriteLog

LIST_NAMES = ("approved_buyers", "blocked_buyers", "excluded_regions")


class ImportCheck:
    def __init__(self, history: list[Exchange], bulk_import: BulkImport, report: Report) -> None:
        self._import = bulk_import
        self._report = report
        commands = [exchange for exchange in history if exchange.method == COMMAND]
        self._attempts = [row for row in commands if row.path in ("import", "discarded_import")]
        self._pauses = [row for row in commands if row.path == "handoff_pause"]
        self._times = [row["uploaded_at"] for row in bulk_import.rows]

    def check_coverage(self, read: Exchange, coverage: Coverage) -> None:
        for message in self._find_false_pending_ranges(read, coverage):
            self._report.add_violation(Violation.WRONG_ANSWER, read, f"{message}; {coverage}")
        for pause in self._pauses:
            if pause.sent_at <= read.sent_at and read.received_at <= pause.received_at:
                self._check_watermark(read, coverage, **pause.parse_request())

    def count_conflicts(self, log: WriteLog) -> None:
        """Count the writes to imported merchants, and the imported items that they override."""
        counts, commit = self._report.counts, self._import.commit
        for merchant_id, imported in self._import.states.items():
            timeline = log.timelines[merchant_id]
            for write in timeline.writes:
                counts[f"writes_{self._get_phase(write)}_import"] += 1
            state = timeline.get_state(commit.last_position)
            for image_id, image in imported.images.items():
                if image_id not in state.images:
                    counts["imported_rows_deleted_earlier"] += 1
                elif state.images[image_id] != image:
                    counts["imported_rows_uploaded_earlier"] += 1
                else:
                    counts["imported_rows"] += 1
            relisted_products = imported.delisted_products - state.delisted_products
            counts["imported_delistings_relisted_earlier"] += len(relisted_products)
            counts["imported_modes_set_earlier"] += imported.rules.mode not in (
                None,
                state.rules.mode,
            )
            counts["imported_list_items_removed_earlier"] += sum(
                len(getattr(imported.rules, name) - getattr(state.rules, name))
                for name in LIST_NAMES
            )

    def _get_phase(self, write: Write) -> str:
        if write.last_position > self._import.commit_position:
            return "after"
        return "before" if write.acknowledged_at < self._import.exchange.sent_at else "during"

    def _find_false_pending_ranges(self, read: Exchange, coverage: Coverage) -> Iterator[str]:
        pending = [row for row in coverage.ranges if row.get("reason") == "import_pending"]
        if not pending:
            return
        self._report.counts["import_pending_answers"] += 1
        if any(int(row["to_position"]) > self._import.last_position for row in pending):
            yield "import_pending for positions that are not reserved"
        if coverage.as_of_position >= self._import.commit_position:
            yield f"import_pending after commit_position={self._import.commit_position}"
        attempts = [
            attempt
            for attempt in self._attempts
            if attempt.sent_at < read.received_at
            and read.sent_at < attempt.received_at + FRESHNESS_BOUND_S
        ]
        if not attempts:
            yield "import_pending while no import is in progress"
        elif attempts[-1].path == "discarded_import":
            first_time, last_time = attempts[-1].parse_request()["times"]
            if first_time < pending[0]["from_time"] or last_time > pending[-1]["to_time"]:
                yield f"import_pending for less than [{first_time}, {last_time}]"

    def _check_watermark(
        self, read: Exchange, coverage: Coverage, handoff_position: int, hot_from_time: str
    ) -> None:
        """Old rows are cold from the commit on. Nothing else is, unless a handoff has moved it."""
        old_row_count = bisect.bisect_left(self._times, hot_from_time)
        last_old_position = self._import.first_position + old_row_count - 1
        is_committed = coverage.as_of_position >= self._import.commit_position
        self._report.counts["import_watermark_checks"] += is_committed
        min_watermark = last_old_position if is_committed and old_row_count else 0
        max_watermark = max(handoff_position, last_old_position)
        if not min_watermark <= coverage.watermark <= max_watermark:
            message = f"expected a watermark in [{min_watermark}, {max_watermark}]; {coverage}"
            self._report.add_violation(Violation.WRONG_ANSWER, read, message)
