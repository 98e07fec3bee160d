"""What a backup must hold. The response of its exchange has the backup's `position`."""

from tests.checker.coverage import Coverage
from tests.checker.history import COMMAND, Exchange
from tests.checker.key_checks import KEYS_PATH
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog


def check_backup_positions(history: list[Exchange], log: WriteLog, report: Report) -> None:
    for exchange in history:
        if (exchange.method, exchange.path) != (COMMAND, "backup"):
            continue
        report.counts["backups"] += 1
        position = exchange.parse_response()["position"]
        if position < (required_position := log.get_acknowledged_position(exchange.sent_at)):
            message = f"{position=} is below {required_position=}"
            report.add_violation(Violation.LOST_WRITE, exchange, message)


def select_restored_history(history: list[Exchange], backup: Exchange) -> list[Exchange]:
    """Return the exchanges that the reads of a cluster restored from `backup` must agree with.

    These are the writes, the key changes before the backup, the lists that show upload times, and
    the last full count before the backup's position, which also covers other clients' images.
    """
    position = backup.parse_response()["position"]
    selected = []
    counts = []
    for exchange in history:
        is_earlier = exchange.received_at < backup.sent_at
        if exchange.key_name:
            continue
        if exchange.idempotency_key:
            # A refusal has no effect, and the writes that explain it may follow the backup.
            selected += [exchange] * (exchange.status != 409)
        elif exchange.method == COMMAND and exchange.path in ("import", "appending_import"):
            selected.append(exchange)
        elif exchange.path.startswith(KEYS_PATH) or exchange.method == "GET":
            selected += [exchange] * is_earlier
        elif exchange.path == "/v1/count" and exchange.status == 200:
            coverage = Coverage(exchange.parse_response())
            counts += [exchange] * (
                is_earlier and coverage.is_full and coverage.as_of_position <= position
            )
    return selected + counts[-1:]
