"""Checks a whole history. The result depends only on the recorded exchanges."""

import math

from tests.checker.backup_checks import check_backup_positions, select_restored_history
from tests.checker.catalog_checks import check_catalog_read, check_query_image_not_found
from tests.checker.count_checks import check_counts
from tests.checker.coverage import Coverage
from tests.checker.history import COMMAND, NO_RESPONSE, Exchange
from tests.checker.import_checks import ImportCheck
from tests.checker.key_checks import check_keys, is_key_exchange
from tests.checker.mode_checks import check_refused_upload, check_upload_modes
from tests.checker.model import DELETE_MERCHANTS_PATH
from tests.checker.report import SEARCH_TIMEOUT_S, Bounds, Report, Violation
from tests.checker.search_checks import SearchCheck
from tests.checker.upload_times import UploadTimes
from tests.checker.version_checks import check_refused_deletion, check_versions
from tests.checker.write_log import FRESHNESS_BOUND_S, WriteLog
from tests.harness.images import get_hit_ids

UNAVAILABLE_STATUSES = (NO_RESPONSE, 429, 503, 507)


class HistoryCheck:
    """`max_position` is the backup's position, if the reads of `history` are of its restore."""

    def __init__(self, history: list[Exchange], max_position: float = math.inf) -> None:
        self.history = sorted(history, key=lambda exchange: exchange.sent_at)
        self.report = Report(started_at=self.history[0].sent_at)
        self.log = WriteLog(self.history, self.report, max_position)
        self.upload_times = UploadTimes(self.history, self.log, self.report)
        bulk_import = self.log.bulk_import
        self.import_check = None
        if bulk_import and bulk_import.commit_position <= max_position:
            self.import_check = ImportCheck(self.history, bulk_import, self.report)
        self.image_id_by_vector = {
            tuple(image["vector"]): image["image_id"]
            for exchange in self.history
            if exchange.path.endswith(("/images", "import"))
            for image in exchange.parse_request().get("images", ())
        }

    def check_exchanges(self, is_only_writer: bool) -> None:
        for exchange in self.history:
            if exchange.method != COMMAND and not is_key_exchange(exchange):
                self._check_exchange(exchange)
        check_keys(self.history, self.report)
        check_versions(self.history, self.log, self.report)
        check_upload_modes(self.log, self.report)
        if self.import_check:
            self.import_check.count_conflicts(self.log)
        check_backup_positions(self.history, self.log, self.report)
        counts = [row for row in self.history if row.path == "/v1/count" and row.status == 200]
        check_counts(counts, self.log, self.report, is_only_writer)

    def check_audit_completed(self) -> None:
        """A run proves nothing unless it wrote, searched, and read every write back at its end."""
        audits = [row for row in self.history if row.label == "audit" and row.status == 200]
        paths = {exchange.path.partition("?")[0] for exchange in audits}
        counts = self.report.counts
        counts["unaudited_merchants"] = sum(
            f"/v1/merchants/{merchant_id}/images" not in paths for merchant_id in self.log.timelines
        )
        problems = [
            name for name in ("unaudited_merchants", "indeterminate_writes") if counts[name]
        ]
        problems += [name for name in ("acknowledged_writes", "checked_hits") if not counts[name]]
        for name in problems:
            self.report.add_violation(Violation.BOUND_EXCEEDED, None, f"{name}={counts[name]}")

    def measure_searchable_delays(self) -> None:
        acknowledged_at: dict[int, float] = {}
        found_at: dict[int, float] = {}
        for exchange in self.history:
            if exchange.label != "probe" or exchange.status != 200:
                continue
            if exchange.path == "/v1/images":
                image_id = exchange.parse_request()["images"][0]["image_id"]
                acknowledged_at[image_id] = exchange.received_at
            else:
                for image_id in get_hit_ids(exchange.parse_response())[:1]:
                    found_at.setdefault(image_id, exchange.received_at)
        self.report.searchable_delays_s = [
            found_at.get(image_id, math.inf) - time for image_id, time in acknowledged_at.items()
        ]

    def _check_exchange(self, exchange: Exchange) -> None:
        is_search = exchange.path == "/v1/search"
        if is_search and not exchange.label:
            self._measure_search(exchange)
        if exchange.status in UNAVAILABLE_STATUSES:
            return
        if exchange.method == "GET" and exchange.status in (200, 404):
            check_catalog_read(exchange, self.log, self.report)
        elif is_search and exchange.status == 404 and "image_id" in exchange.parse_request():
            check_query_image_not_found(exchange, self.log, self.report)
        elif exchange.status == 409 and exchange.path.endswith("/images"):
            check_refused_upload(exchange, self.log, self.report)
        elif exchange.status == 409 and exchange.path == DELETE_MERCHANTS_PATH:
            check_refused_deletion(exchange, self.history, self.report)
        elif exchange.status != 200:
            message = f"HTTP {exchange.status}: {exchange.response_text}"
            self.report.add_violation(Violation.WRONG_ANSWER, exchange, message)
        elif is_search or exchange.path == "/v1/count":
            answer = exchange.parse_response()
            self._check_coverage(exchange, Coverage(answer))
            if is_search:
                vector = tuple(exchange.parse_request().get("vector", ()))
                check = SearchCheck(exchange, answer, self.log, self.upload_times, self.report)
                check.check_answer(self.image_id_by_vector.get(vector))

    def _check_coverage(self, exchange: Exchange, coverage: Coverage) -> None:
        request = exchange.parse_request()
        self.report.watermarks.add(coverage.watermark)
        for message in (
            *coverage.find_inconsistencies(request.get("tiers", "all")),
            *self.upload_times.find_false_time_ranges(exchange, coverage),
        ):
            message = f"{message}; {coverage}"
            self.report.add_violation(Violation.OVERSTATED_COVERAGE, exchange, message)
        if self.import_check:
            self.import_check.check_coverage(exchange, coverage)
        if coverage.is_partial and not request.get("allow_partial", True):
            message = f"a partial answer with allow_partial=false; {coverage}"
            self.report.add_violation(Violation.OVERSTATED_COVERAGE, exchange, message)
        if {coverage.watermark, coverage.as_of_position} & self.log.inner_positions:
            message = f"a position divides the replacement of a product; {coverage}"
            self.report.add_violation(Violation.WRONG_ANSWER, exchange, message)
        required_position = max(
            request.get("min_log_position", 0),
            self.log.get_acknowledged_position(exchange.sent_at - FRESHNESS_BOUND_S),
        )
        if coverage.as_of_position < required_position:
            message = f"{required_position=}; {coverage}"
            self.report.add_violation(Violation.STALE_ANSWER, exchange, message)

    def _measure_search(self, exchange: Exchange) -> None:
        counts = self.report.counts
        counts["searches"] += 1
        counts["failed_searches"] += exchange.status in UNAVAILABLE_STATUSES
        if exchange.status == 200:
            latency_s = exchange.received_at - exchange.sent_at
            self.report.search_latencies_s.append(latency_s)
            counts["late_answers"] += latency_s > SEARCH_TIMEOUT_S
            counts["partial_answers"] += exchange.parse_response()["partial"]
        elif exchange.status in (429, 503):
            counts[f"refused_{exchange.parse_response()['error']['code']}"] += 1


def check_history(history: list[Exchange], bounds: Bounds, is_only_writer: bool) -> Report:
    """`is_only_writer` states that the cluster holds no images but those of `history`."""
    check = HistoryCheck(history)
    check.check_exchanges(is_only_writer)
    check.measure_searchable_delays()
    check.check_audit_completed()
    check.report.check_bounds(bounds)
    return check.report


def check_restore(history: list[Exchange], backup: Exchange, reads: list[Exchange]) -> Report:
    """Compare `reads` of a cluster restored from `backup` with `history` at that position."""
    position = backup.parse_response()["position"]
    check = HistoryCheck([*select_restored_history(history, backup), *reads], position)
    check.check_exchanges(is_only_writer=False)
    check.check_audit_completed()
    return check.report
