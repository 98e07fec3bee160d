"""The cluster's bulk import, which is older than every write in the log (docs/import.md)."""

from collections import defaultdict

from tests.checker.history import COMMAND, Exchange
from tests.checker.model import Image, MerchantState, Write, get_owner_id, parse_rules
from tests.harness.transport import Json


def build_imported_states(content: Json, first_position: int) -> dict[int, MerchantState]:
    """Return each merchant's state if `content` had been imported into an empty cluster."""
    images: dict[int, dict[int, Image]] = defaultdict(dict)
    for position, row in enumerate(sort_rows(content["images"]), first_position):
        image = Image(row["product_id"], row["vector"], position, row.get("category_id", 0))
        images[row["merchant_id"]][row["image_id"]] = image
    delisted_products: dict[int, set[int]] = defaultdict(set)
    for product_id in content.get("delisted", ()):
        delisted_products[get_owner_id(product_id)].add(product_id)
    rules = {each["merchant_id"]: each for each in content.get("rules", ())}
    return {
        merchant_id: MerchantState(
            images[merchant_id],
            frozenset(delisted_products[merchant_id]),
            parse_rules(rules.get(merchant_id, {})),
        )
        for merchant_id in {*images, *delisted_products, *rules}
    }


def sort_rows(rows: list[Json]) -> list[Json]:
    return sorted(rows, key=lambda row: (row["uploaded_at"], row["image_id"]))


class BulkImport:
    """The attempts that led to the commit. Earlier, discarded ones are not part of it.

    The request holds the distinct rows as `images`, each merchant's `rules` and the `delisted`
    products. The response holds the `last_position` of the rows, and the `commit_position`.
    """

    def __init__(self, exchange: Exchange) -> None:
        self.exchange = exchange
        content, result = exchange.parse_request(), exchange.parse_response()
        self.rows = sort_rows(content["images"])
        self.commit_position: int = result["commit_position"]
        self.last_position: int = result["last_position"]
        self.first_position = self.last_position - len(self.rows) + 1
        self.states = build_imported_states(content, self.first_position)
        # The commit is held to the order and the freshness bound of a write with one item.
        self.commit = Write(
            exchange.path, [None], exchange.sent_at, exchange.received_at, self.commit_position
        )


def find_import(history: list[Exchange]) -> BulkImport | None:
    imports = (row for row in history if (row.method, row.path) == (COMMAND, "import"))
    return next(map(BulkImport, imports), None)
