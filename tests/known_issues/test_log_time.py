"""Log time after a majority of the log's clocks was wrong."""

from datetime import UTC, datetime, timedelta

from tests.harness.images import make_images
from tests.integration.test_clock_steps import restart_with_clock_offset
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="log time never decreases")
def test_upload_time_follows_corrected_clocks(cluster):
    gateway = cluster.gateway
    restart_with_clock_offset(cluster, "+400d")
    gateway.change_visibility([1], mode="public")
    restart_with_clock_offset(cluster, "+0")
    gateway.upload_images(make_images([7]))
    uploaded_at = gateway.call_endpoint("GET", "/v1/images/7")["uploaded_at"]
    check_promise(
        datetime.fromisoformat(uploaded_at) < datetime.now(UTC) + timedelta(hours=1),
        f"{uploaded_at=} is in the future",
    )
