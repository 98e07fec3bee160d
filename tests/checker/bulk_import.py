"""The documented meaning of a bulk import that races with live writes (docs/import.md)."""

from collections import defaultdict

from tests.checker.history import COMMAND, Exchange
from tests.checker.model import DELETE_PRODUCTS_PATH, Write
from tests.checker.report import Report


class BulkImport:
    """All attempts of the cluster's import, from the start of the first to the commit.

    The request holds the distinct rows as `images`. The response holds the `last_position` of the
    reserved range, which precedes every write, and the `commit_position` at which the rows appear.
    """

    def __init__(self, exchange: Exchange) -> None:
        self._exchange = exchange
        result = exchange.parse_response()
        self.commit_position: int = result["commit_position"]
        self.rows = sorted(
            exchange.parse_request()["images"],
            key=lambda row: (row["uploaded_at"], row["image_id"]),
        )
        self.last_position: int = result["last_position"]
        self.first_position = self.last_position - len(self.rows) + 1

    def list_effective_rows(self, writes: list[Write], report: Report) -> list[Write]:
        """Return, as uploads, the rows that no write before the commit overrides."""
        uploaded_ids = set()
        deleted_ids: dict[str, set[int]] = defaultdict(set)
        for write in writes:
            if not 0 < write.last_position < self.commit_position:
                continue
            if write.path == "/v1/images":
                uploaded_ids |= {item["image_id"] for item in write.items}
                if write.replaced_product_id is not None:
                    deleted_ids[DELETE_PRODUCTS_PATH].add(write.replaced_product_id)
            elif write.path.endswith("/delete"):
                deleted_ids[write.path].update(write.items)
        times = (self._exchange.sent_at, self._exchange.received_at)
        effective_rows = []
        for position, row in enumerate(self.rows, self.first_position):
            if row["image_id"] in uploaded_ids:
                report.counts["imported_rows_uploaded_earlier"] += 1
            elif any(
                row[f"{kind}_id"] in deleted_ids[f"/v1/{kind}s/delete"]
                for kind in ("image", "product", "merchant")
            ):
                report.counts["imported_rows_deleted_earlier"] += 1
            else:
                report.counts["imported_rows"] += 1
                items = [row | {"log_position": position}]
                effective_rows.append(
                    Write("/v1/images", items, *times, self.commit_position, is_imported=True)
                )
        return effective_rows


def find_import(history: list[Exchange]) -> BulkImport | None:
    imports = (row for row in history if (row.method, row.path) == (COMMAND, "import"))
    return next(map(BulkImport, imports), None)
