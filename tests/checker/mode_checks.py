"""Checks that the log refuses an upload exactly if its merchant has no mode at that position."""

from tests.checker.history import Exchange
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog, parse_write


def check_refused_upload(exchange: Exchange, log: WriteLog, report: Report) -> None:
    """Check an upload or replacement that got 409."""
    if timeline := log.find_timeline(parse_write(exchange).merchant_id, exchange):
        report.counts["uploads_without_mode"] += 1
        if all(state.rules.mode for state in log.get_allowed_states(timeline, exchange, 0)):
            message = f"HTTP 409 for a merchant with a mode: {exchange.response_text}"
            report.add_violation(Violation.WRONG_ANSWER, exchange, message)


def check_upload_modes(log: WriteLog, report: Report) -> None:
    for merchant_id, timeline in log.timelines.items():
        for write in timeline.writes:
            if write.path != "/v1/images" or timeline.indeterminate_from < write.acknowledged_at:
                continue
            if timeline.get_state(write.last_position).rules.mode is None:
                message = f"{merchant_id=} has no mode at its upload at {write.last_position}"
                report.add_violation(Violation.WRONG_ANSWER, None, message)
