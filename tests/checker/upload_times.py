"""Upload times by log position. The API's fixed-width UTC strings sort like the times."""

import bisect
import math
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime

from tests.checker.coverage import Coverage
from tests.checker.history import Exchange, get_image_records
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog
from tests.harness.transport import Json


def format_time(unix_time_s: float) -> str:
    text = datetime.fromtimestamp(unix_time_s, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")


class TimeSequence:
    """The known times of the positions from `first` to `last`, within which none may decrease."""

    def __init__(self, time_by_position: Mapping[int, str], first: int, last: float) -> None:
        self.first, self.last = first, last
        self.positions = sorted(key for key in time_by_position if first <= key <= last)
        self.times = [time_by_position[position] for position in self.positions]

    def find_false_times(self, entry: Json, equal_entries: list[Json]) -> Iterator[str]:
        """Yield a message if the times and positions of the range `entry` select different uploads.

        Its times may overlap those of `equal_entries`, the ranges with its tier and status.
        """
        if int(entry["to_position"]) < self.first or int(entry["from_position"]) > self.last:
            return
        from_time, to_time = entry["from_time"], entry["to_time"]
        inside = self._find_indexes(entry, entry)
        span = self._find_indexes(equal_entries[0], equal_entries[-1])
        false_indexes = [
            index
            for index in {*inside[:1], *inside[-1:]}
            if not from_time <= self.times[index] <= to_time
        ] + [
            index
            for index in {span.start - 1, span.stop} - {-1, len(self.times)}
            if from_time < self.times[index] < to_time
        ]
        for index in false_indexes:
            position, time = self.positions[index], self.times[index]
            yield f"position {position} has time {time}, but range is {entry}"

    def _find_indexes(self, first_entry: Json, last_entry: Json) -> range:
        return range(
            bisect.bisect_left(self.positions, int(first_entry["from_position"])),
            bisect.bisect_right(self.positions, int(last_entry["to_position"])),
        )


class UploadTimes:
    """Collects the times of import files and catalog reads, and reports any that changes."""

    def __init__(self, history: list[Exchange], log: WriteLog, report: Report) -> None:
        self._times: dict[int, str] = {}
        self._import = bulk_import = log.bulk_import
        last_appended = max((each.positions[-1] for each in log.appended_imports), default=0)
        bounds: list[tuple[int, float]] = [(last_appended + 1, math.inf)]
        if bulk_import:
            first, last = bulk_import.first_position, bulk_import.last_position
            self._times = dict(enumerate((row["uploaded_at"] for row in bulk_import.rows), first))
            bounds = [(first, last), (last + 1, math.inf)]
        self._appended_sequences = []
        for appended in log.appended_imports:
            self._times |= appended.times
            sequence = TimeSequence(appended.times, appended.positions[0], appended.positions[-1])
            self._appended_sequences.append((appended.commit.last_position, sequence))
        for exchange in history:
            for record in get_image_records(exchange):
                time = self._times.setdefault(int(record["log_position"]), record["uploaded_at"])
                if time != record["uploaded_at"]:
                    message = f"{record}: expected uploaded_at={time}"
                    report.add_violation(Violation.WRONG_ANSWER, exchange, message)
        # The last sequence is that of the uploads.
        self._sequences = [TimeSequence(self._times, *each) for each in bounds]
        live_times = self._sequences[-1].times
        if live_times != sorted(live_times):
            report.add_violation(Violation.WRONG_ANSWER, None, "upload times decrease")

    def find_time(self, position: int) -> str | None:
        return self._times.get(position)

    def find_false_time_ranges(self, read: Exchange, coverage: Coverage) -> Iterator[str]:
        """A range that is pending before the import's start is that of a discarded one."""
        for entry in coverage.ranges:
            equal_entries = [
                other
                for other in coverage.ranges
                if (other["tier"], other["status"]) == (entry["tier"], entry["status"])
            ]
            has_imported_rows = self._import and (
                read.received_at > self._import.commit.invoked_at
                if entry.get("reason") == "import_pending"
                else coverage.as_of_position >= self._import.commit_position
            )
            for sequence in self._sequences if has_imported_rows else self._sequences[-1:]:
                yield from sequence.find_false_times(entry, equal_entries)
            for commit_position, sequence in self._appended_sequences:
                if coverage.as_of_position >= commit_position:
                    yield from sequence.find_false_times(entry, equal_entries)
