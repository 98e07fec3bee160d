"""Procedures that make partitions evict, restart from deltas, split and join during faults."""

from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from tests.faults.mechanism_counts import count_logged_events
from tests.faults.operator_session import TIMEOUT_S, OperatorSession
from tests.harness.gateway import MAX_WRITE_ITEMS
from tests.harness.images import DIMENSION
from tests.harness.polling import wait_until

MAX_PARTITION_ROWS = 30_000
# Above the IDs of the workload and of `kestrel bench`.
FIRST_DENSE_IMAGE_ID = 2**63
# Small enough that the images share one partition, whose split then yields siblings of only them.
DENSE_SPREAD = 0.08
COLD_JOIN_TIMEOUT_S = 30
MAX_HANDOFF_STEP = 400


def get_position(session: OperatorSession, field: str) -> int:
    return int(session.cluster.gateway.get_status()[field])


def request_handoff(session: OperatorSession, position: int) -> None:
    gateway, body = session.cluster.gateway, {"up_to_position": position}
    wait_until(
        lambda: gateway.send_request("POST", "/v1/admin/handoff", body).status == 202,
        f"a handoff request for {position=}",
        TIMEOUT_S,
    )


def run_handoff(session: OperatorSession, position: int) -> None:
    request_handoff(session, position)
    session.cluster.gateway.wait_for_watermark(position, TIMEOUT_S)


def evict_and_restart(session: OperatorSession) -> None:
    """Request handoffs too small for a new snapshot, and restart the hot nodes after each."""
    cluster = session.cluster
    names = cluster.get_node_names("hot")

    def evict_rows() -> None:
        step = session.random.randint(MAX_HANDOFF_STEP // 4, MAX_HANDOFF_STEP)
        position = cluster.gateway.get_hot_start() + step
        wait_until(lambda: get_position(session, "commit_position") > position, "writes", TIMEOUT_S)
        run_handoff(session, position)
        wait_until(
            lambda: get_position(session, "evicted_position") >= position, "eviction", TIMEOUT_S
        )

    with session.pause_handoffs():
        for reserved_names in (set(names), set()):
            with session.overlap_faults(reserved_names):
                evict_rows()
            with session.overlap_faults(set(names)):
                session.count_fault("restart_after_eviction", *names)
                cluster.kill_nodes(*names)
                erased_name = session.random.choice(names)
                for name in names:
                    cluster.restart_nodes(name, erase_disk=name == erased_name)
            session.wait_for_nodes(*names)


def write_dense_rows(
    session: OperatorSession, merchant_id: int, image_ids: range
) -> tuple[Path, Path]:
    """Return the vector and CSV files of images around one random center."""
    generator = np.random.default_rng(image_ids[0])
    center = generator.normal(size=DIMENSION)
    vectors = generator.normal(center, DENSE_SPREAD, (len(image_ids), DIMENSION))
    vector_path = session.directory / f"{session.make_name('dense')}.npy"
    np.save(vector_path, vectors.astype(np.float32))
    lines = (f"{image_id},{image_id},{merchant_id}\n" for image_id in image_ids)
    csv_path = vector_path.with_suffix(".csv")
    csv_path.write_text("image_id,product_id,merchant_id\n" + "".join(lines))
    return vector_path, csv_path


def split_and_join(session: OperatorSession) -> None:
    """Upload two partitions' worth of similar images, hand them off, and delete them."""
    cluster = session.cluster
    merchant_id = session.workload.allocate_merchant_id()
    first_id = FIRST_DENSE_IMAGE_ID + (session.random.getrandbits(32) << 20)
    image_ids = range(first_id, first_id + 2 * MAX_PARTITION_ROWS)
    vector_path, csv_path = write_dense_rows(session, merchant_id, image_ids)

    def wait_for_event(
        name: str, earlier_counts: dict[str, int], timeout_s: int = TIMEOUT_S
    ) -> None:
        wait_until(
            lambda: count_logged_events(cluster)[name] > earlier_counts[name], name, timeout_s, 0.5
        )

    session.count_fault("dense_upload")
    with session.overlap_faults():
        counts = count_logged_events(cluster)
        with session.pause_handoffs():
            session.run_command(
                *("import", "--as-uploads", "--merchant-mode=public"),
                *("--vectors", vector_path, "--csv", csv_path),
            )
            wait_for_event("hot_splits", counts)
            counts = count_logged_events(cluster)
            run_handoff(session, get_position(session, "commit_position"))
        wait_for_event("hot_joins", counts)
        wait_for_event("cold_splits", counts)
        counts = count_logged_events(cluster)
        # By image ID, which the check of counts requires of other clients.
        for start in range(0, len(image_ids), MAX_WRITE_ITEMS):
            delete = partial(cluster.gateway.delete_images, image_ids[start:][:MAX_WRITE_ITEMS])
            position = wait_until(delete, "a delete", TIMEOUT_S)
        # An empty partition whose siblings are over half full is not joined.
        with suppress(AssertionError):
            wait_for_event("cold_joins", counts, COLD_JOIN_TIMEOUT_S)
    path = f"/v1/merchants/{merchant_id}/images?min_log_position={position}"
    images = wait_until(lambda: cluster.gateway.call_endpoint("GET", path), path)["images"]
    assert not images, f"a deleted image is listed: {images[0]}"
    vector_path.unlink()
