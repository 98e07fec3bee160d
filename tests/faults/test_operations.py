"""A short operations campaign."""

from tests.faults.operations_campaign import run_operations_campaign
from tests.faults.test_faults_under_load import OUTAGE_BOUNDS


def test_promises_hold_through_operator_procedures(tmp_path):
    procedures = ["import", "erase_log_replicas", "backup", "revoke_keys"]
    history_report, *restore_reports = run_operations_campaign(
        tmp_path, procedures, seed=1, bounds=OUTAGE_BOUNDS
    )
    assert not history_report.violations
    assert [report.violations for report in restore_reports] == [{}, {}]
    for name in (
        "imported_rows_deleted_earlier",
        "imported_delistings_relisted_earlier",
        "imported_list_items_removed_earlier",
        "import_watermark_checks",
        "revoked_key_requests",
        "late_deletions",
    ):
        assert history_report.counts[name] > 0, name


def test_promises_hold_through_a_key_rotation(tmp_path):
    history_report, *restore_reports = run_operations_campaign(
        tmp_path, ["rotate_keys"], seed=1, bounds=OUTAGE_BOUNDS
    )
    assert not any(report.violations for report in [history_report, *restore_reports])
    assert history_report.counts["key_rotations"] == 1
    assert history_report.counts["revoked_key_requests"] > 0


def test_promises_hold_through_appending_imports(tmp_path):
    history_report, *restore_reports = run_operations_campaign(
        tmp_path, ["append"], seed=1, bounds=OUTAGE_BOUNDS
    )
    assert not any(report.violations for report in [history_report, *restore_reports])
    assert history_report.counts["appended_rows"] > 0
    assert history_report.counts["skipped_appended_rows"] > 0
