"""`make test-sanitizers` also runs this file with the ASan and TSan binaries."""

import re

from tests.integration.main_job import SETTINGS, run_main_job


def test_main_job_causes_no_sanitizer_report(start_cluster):
    cluster = start_cluster(SETTINGS)
    try:
        run_main_job(cluster)
        expected_counts = cluster.gateway.count_images()
        cluster.restart_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        assert cluster.gateway.count_images() == expected_counts
    finally:
        for name in cluster.nodes:
            log = cluster.get_log_path(name).read_text()
            assert not re.search("Sanitizer|runtime error:", log), f"{name}:\n{log}"
