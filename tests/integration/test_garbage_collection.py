"""Garbage collection beside a dead log replica."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes


def test_builds_after_the_death_of_a_log_replica_are_collected(start_cluster):
    cluster = start_cluster({"controller.gc_delay_s": 3})
    gateway = cluster.gateway
    cluster.run_cli("import", "--synthetic=0:1000")
    leader_name = gateway.get_log_leader()
    cluster.kill_nodes(next(name for name in cluster.get_node_names("log") if name != leader_name))
    stop_event = threading.Event()

    def send_writes():
        while not stop_event.is_set():
            wait_until(lambda: gateway.delete_images([10**9]), "a write")

    def rebuild_row_files(deleted_id):
        previous_paths = list_file_sizes(cluster.directory / "store").keys()
        wait_until(lambda: gateway.delete_images([deleted_id]), "a delete")
        gateway.run_rebuild()
        paths = list_file_sizes(cluster.directory / "store").keys() - previous_paths
        return [path for path in paths if path.suffix == ".rows"]

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(send_writes)
        try:
            time.sleep(5)  # The collector notices the dead replica.
            replaced_paths = rebuild_row_files(1)
            assert replaced_paths
            assert rebuild_row_files(2)
            wait_until(
                lambda: not all(path.exists() for path in replaced_paths),
                "the deletion of a replaced file",
                15,
            )
        finally:
            stop_event.set()
        writer.result()
