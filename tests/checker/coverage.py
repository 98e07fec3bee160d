"""Checks that the coverage block of an answer is consistent and claims no more than it has."""

from collections.abc import Iterator

from tests.harness.transport import Json


class Coverage:
    def __init__(self, answer: Json) -> None:
        block = answer["coverage"]
        self.is_partial: bool = answer["partial"]
        self.is_full: bool = block["full"]
        self.watermark = int(block["watermark"])
        self.as_of_position = int(block["as_of_position"])
        self.ranges: list[Json] = block["ranges"]

    def __str__(self) -> str:
        statuses = [(entry["tier"], entry["status"]) for entry in self.ranges]
        return f"watermark={self.watermark} as_of_position={self.as_of_position} {statuses}"

    def get_tier(self, position: int) -> str:
        return "cold" if position <= self.watermark else "hot"

    def get_status(self, position: int) -> str | None:
        for entry in self.ranges:
            if int(entry["from_position"]) <= position <= int(entry["to_position"]):
                return str(entry["status"])
        return None

    def find_inconsistencies(self, tiers: str) -> Iterator[str]:
        """Yield a message for each contradiction, given the `tiers` field of the request."""
        next_position = 1
        for entry in self.ranges:
            first, last = int(entry["from_position"]), int(entry["to_position"])
            if first != next_position or last < first:
                yield f"range [{first}, {last}] should be non-empty and start at {next_position}"
            if not entry["tier"] == self.get_tier(first) == self.get_tier(last):
                yield f"{entry['tier']} range [{first}, {last}] crosses the watermark"
            if entry["status"] == "not_requested" and (tiers == "all" or entry["tier"] == "hot"):
                yield f"the {entry['tier']} range is not_requested with tiers={tiers}"
            if entry["status"] in ("partial", "missing") and not entry.get("reason"):
                yield f"the incomplete {entry['tier']} range has no reason"
            next_position = last + 1
        if next_position != self.as_of_position + 1:
            yield f"the ranges end at {next_position - 1}"
        statuses = {entry["status"] for entry in self.ranges}
        if self.is_full != (statuses <= {"covered"}):
            yield f"full={self.is_full} contradicts the ranges"
        if self.is_partial == (statuses <= {"covered", "not_requested"}):
            yield f"partial={self.is_partial} contradicts the ranges"
