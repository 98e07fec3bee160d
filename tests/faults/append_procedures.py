"""A procedure that appends rows while clients write to the same items, and nodes fail."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.checker.operations import PRODUCTS_PER_MERCHANT, Request, RequestGenerator
from tests.faults.import_inputs import make_conflicting_writes, make_rows, write_files
from tests.faults.operator_session import OperatorSession

MERCHANT_COUNT = 60
MAX_ROUNDS_DURING_APPEND = 10


def append_files(session: OperatorSession) -> None:
    """Append half of the merchants' rows, and then other rows with all of their IDs."""
    session.has_import = True
    workload, generator = session.workload, RequestGenerator(str(session.random.random()))
    merchants = workload.add_merchants(MERCHANT_COUNT)
    for merchant in merchants:
        body = {"changes": [{"merchant_id": merchant.id, "mode": "public"}]}
        request = Request("POST", "/v1/merchants/visibility", body)
        workload.send_write(merchant, request, uuid.uuid4().hex)

    def send_conflicting_writes() -> None:
        for merchant, request in make_conflicting_writes(generator, merchants, merchants):
            workload.send_write(merchant, request, uuid.uuid4().hex)

    for stride in (2, 1):
        rows = make_rows(session.random, [each.id for each in merchants], (0, 600))[::stride]
        for row in rows:
            # If an ID changed its product, the result would depend on the time of the comparison.
            row["product_id"] = row["merchant_id"] + row["image_id"] % PRODUCTS_PER_MERCHANT
            next(each for each in merchants if each.id == row["merchant_id"]).vectors.append(
                row["vector"]
            )
        directory = session.directory / session.make_name("append")
        options = write_files(directory, {"images": rows, "rules": [], "delisted": []})
        arguments = ["import", "--append", *options[: options.index("--visibility")]]
        earlier_count = len(session.get_status()["manifest"].get("appended_imports", ()))
        send_conflicting_writes()
        started_at = time.monotonic()
        session.count_fault("appending_import")
        with session.overlap_faults(), ThreadPoolExecutor() as executor:
            kill_after_s = session.random.uniform(0.1, 2)
            task = executor.submit(session.run_command, *arguments, kill_after_s=kill_after_s)
            for _ in range(MAX_ROUNDS_DURING_APPEND):
                send_conflicting_writes()
                if task.done():
                    break
            task.result()
            manifest = session.get_status()["manifest"]
            # A repetition after the commit must skip every row.
            (appended,) = (
                each for each in manifest["appended_imports"][earlier_count:] if int(each["id"])
            )
            result = {name: int(appended[name]) for name in ("first_position", "last_position")}
            result["commit_position"] = int(manifest["import_commit_position"])
            workload.recorder.add_command("appending_import", started_at, {"images": rows}, result)
