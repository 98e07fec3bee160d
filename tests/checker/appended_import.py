"""The imports that `kestrel import --append` has committed (docs/import.md)."""

from collections import defaultdict

from tests.checker.history import COMMAND, Exchange, get_image_records
from tests.checker.model import Image, Write


class AppendedImport:
    """The request holds the distinct rows as `images`. The response holds the `first_position` and
    `last_position` that they share, and the `commit_position`.

    A row's position depends on the rows that the command skipped, and so on timing. It is the one
    that a catalog read shows, or any free one if no read shows the row.
    """

    def __init__(self, exchange: Exchange, history: list[Exchange]) -> None:
        result = exchange.parse_response()
        self.positions = range(result["first_position"], result["last_position"] + 1)
        self.commit = Write(
            exchange.path, [None], exchange.sent_at, exchange.received_at, result["commit_position"]
        )
        self._rows = {row["image_id"]: row for row in exchange.parse_request()["images"]}
        self._shown_positions = {
            int(record["image_id"]): int(record["log_position"])
            for read in history
            for record in get_image_records(read)
            if int(record["log_position"]) in self.positions
        }
        self._free_positions = sorted({*self.positions} - {*self._shown_positions.values()})
        self.times: dict[int, str] = {}  # Of the added rows, by position.
        self.images: dict[int, dict[int, Image]] = defaultdict(dict)  # By merchant, at position 0.
        for image_id, row in self._rows.items():
            image = Image(row["product_id"], row["vector"], 0, row.get("category_id", 0))
            self.images[row["merchant_id"]][image_id] = image

    def assign_position(self, image_id: int) -> int:
        """Call it once for each row that the import must add."""
        position = self._shown_positions.get(image_id)
        if position is None:
            # Without a free position the row is lost, which every check of it then reports.
            position = self._free_positions.pop() if self._free_positions else self.positions[0]
        self.times[position] = self._rows[image_id]["uploaded_at"]
        return position


def find_appended_imports(history: list[Exchange]) -> list[AppendedImport]:
    commands = (row for row in history if (row.method, row.path) == (COMMAND, "appending_import"))
    return [AppendedImport(exchange, history) for exchange in commands]
