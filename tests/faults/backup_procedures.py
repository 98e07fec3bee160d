"""Backups during faults, and their comparison with the history after a restore."""

import re
import shutil
import time
from pathlib import Path

from tests.checker.check import check_restore
from tests.checker.history import Exchange, Recorder, save_history
from tests.checker.key_checks import KEYS_PATH
from tests.checker.report import Report
from tests.faults.key_procedures import SEARCH, send_with_key
from tests.faults.operator_session import TIMEOUT_S, OperatorSession, print_event
from tests.harness.gateway import Gateway
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import run_command


def create_backup(session: OperatorSession) -> None:
    """Repeat the command, each time with a new output, until it succeeds."""

    def try_backup() -> Exchange | None:
        output = session.directory / session.make_name("backup")
        started_at = time.monotonic()
        with session.start_command("backup", "--output", output) as command:
            exit_code = command.wait_for_exit()
        if exit_code != 0:
            print_event(f"  backup failed: {command.read_output().splitlines()[-1][:300]}")
            shutil.rmtree(output, ignore_errors=True)
            return None
        match = re.search(r"Backed up .* at log position (\d+)", command.read_output())
        assert match, command.read_output()
        arguments, result = {"output": str(output)}, {"position": int(match[1])}
        return session.workload.recorder.add_command("backup", started_at, arguments, result)

    session.backups.append(wait_until(try_backup, "a backup", TIMEOUT_S, interval_s=1))


def back_up_during_faults(session: OperatorSession) -> None:
    session.count_fault("backup")
    with session.overlap_faults():
        time.sleep(session.random.uniform(0.1, 1))
        create_backup(session)


def list_earlier_keys(history: list[Exchange], backup: Exchange) -> set[str]:
    """Return the names of the keys that were created before `backup`."""
    changes = [row for row in history if row.path == KEYS_PATH and not row.key_name]
    return {
        row.parse_request()["name"]
        for row in changes
        if row.status == 201 and row.received_at < backup.sent_at
    }


def check_restored_backup(session: OperatorSession, backup: Exchange) -> Report:
    """Restore `backup` into a new cluster, and read every merchant and key. Keeps failed ones."""
    input_directory = Path(backup.parse_request()["output"])
    restored = LocalCluster(input_directory.with_suffix(".restored"), binary=session.cluster.binary)
    run_command(restored.binary, "local", "--init-only", "--data-dir", restored.directory)
    restored.run_cli("restore", "--input", input_directory)
    history, recorder = session.workload.history, Recorder()
    with restored:
        restored.enable_restored_keys()
        gateway = restored.gateway
        position = backup.parse_response()["position"]
        session.workload.audit_merchants(restored.gateways, recorder, position)
        wait_until(
            lambda: recorder.send_request(gateway, "POST", "/v1/count", {}).status == 200, "count"
        )
        for name in list_earlier_keys(history, backup):
            send_with_key(recorder, Gateway(gateway.url, session.api_keys[name]), name, SEARCH)
    report = check_restore(history, backup, recorder.history)
    if report.violations:
        save_history(recorder.history, input_directory.with_suffix(".jsonl"))
    else:
        shutil.rmtree(restored.directory)
        shutil.rmtree(input_directory)
    return report
