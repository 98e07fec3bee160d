"""Typed requests and replies. Field names and meanings are those of the HTTP API."""

from collections.abc import Collection, Iterable, Mapping, MappingView, Sequence, Set
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, Self, SupportsIndex

Json = dict[str, Any]
Id = SupportsIndex | str
Tier = Literal["hot", "cold"]
Mode = Literal["public", "approved_only", "suspended"]
AttributeType = Literal["integer", "boolean", "tags"]
AttributeTarget = Literal["product", "merchant"]
# By name: an integer, a boolean, or a collection of tags.
AttributeValues = Mapping[str, SupportsIndex | Collection[str]]
# By name or "merchant.NAME", and then by operator.
Filter = Mapping[str, Mapping[str, SupportsIndex | Collection[SupportsIndex] | Collection[str]]]


class WriteResult(int):
    """The log position of a write. `stale_ids` are the items that their versions made obsolete."""

    stale_ids: list[int]

    def __new__(cls, log_position: int, stale_ids: Iterable[int] = ()) -> Self:
        result = super().__new__(cls, log_position)
        result.stale_ids = list(stale_ids)
        return result


@dataclass(frozen=True)
class Buyer:
    id: Id
    region: str | None = None


def is_single_pass(value: object) -> bool:
    """Whether iterating may exhaust `value`. Wrappers of generators can pass for a Collection."""
    is_container = isinstance(value, Sequence | Set | Mapping | MappingView)
    return isinstance(value, Iterable) and not is_container and not hasattr(value, "__array__")


class _ListFields:
    def __post_init__(self) -> None:
        """Copy iterators, which would be empty when a failed write is repeated."""
        for name, value in vars(self).items():
            if is_single_pass(value):
                object.__setattr__(self, name, tuple(value))


@dataclass(frozen=True)
class VisibilityChange(_ListFields):
    """Changes the given rules of one merchant and keeps the others."""

    merchant_id: Id
    mode: Mode | None = None
    approve_buyers: Collection[Id] | None = None
    revoke_buyers: Collection[Id] | None = None
    block_buyers: Collection[Id] | None = None
    unblock_buyers: Collection[Id] | None = None
    exclude_regions: Collection[str] | None = None
    include_regions: Collection[str] | None = None
    version: Id | None = None  # Only with a mode alone.


@dataclass(frozen=True)
class Rules(_ListFields):
    mode: Mode | None
    approved_buyers: Collection[int] = frozenset()
    blocked_buyers: Collection[int] = frozenset()
    excluded_regions: Collection[str] = frozenset()

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(
            body.get("mode"),
            frozenset(map(int, body["approved_buyers"])),
            frozenset(map(int, body["blocked_buyers"])),
            frozenset(body["excluded_regions"]),
        )


@dataclass(frozen=True)
class Attribute:
    name: str
    type: AttributeType
    target: AttributeTarget = "product"


@dataclass(frozen=True)
class AttributeChange(_ListFields):
    """Changes the named attributes of the product or merchant `id`, and keeps the others."""

    id: Id
    set: AttributeValues | None = None
    unset: Collection[str] | None = None
    version: Id | None = None


@dataclass(frozen=True)
class _ImageSummary:
    image_id: int
    product_id: int
    merchant_id: int
    tier: Tier
    uploaded_at: datetime
    category_id: int = field(default=0, kw_only=True)
    # Empty in a list of images.
    attributes: Json = field(default_factory=dict, kw_only=True, hash=False)


def _parse_summary(body: Json) -> Json:
    return {name: int(body[name]) for name in ("image_id", "product_id", "merchant_id")} | {
        "category_id": body["category_id"],
        "attributes": body.get("attributes", {}),
        "tier": body["tier"],
        "uploaded_at": datetime.fromisoformat(body["uploaded_at"]),
    }


@dataclass(frozen=True)
class Hit(_ImageSummary):
    score: float


@dataclass(frozen=True)
class Image(_ImageSummary):
    listed: bool
    log_position: int
    vector: list[float] | None  # None in a list of images.

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(
            **_parse_summary(body),
            listed=body["listed"],
            log_position=int(body["log_position"]),
            vector=body.get("vector"),
        )


@dataclass(frozen=True)
class CoverageRange:
    tier: Tier
    from_position: int
    to_position: int
    from_time: datetime
    to_time: datetime
    status: Literal["covered", "partial", "missing", "not_requested"]
    reason: str | None

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(
            body["tier"],
            int(body["from_position"]),
            int(body["to_position"]),
            datetime.fromisoformat(body["from_time"]),
            datetime.fromisoformat(body["to_time"]),
            body["status"],
            body.get("reason"),
        )


@dataclass(frozen=True)
class Coverage:
    full: bool
    watermark: int
    as_of_position: int
    ranges: list[CoverageRange]

    @classmethod
    def from_json(cls, body: Json) -> Self:
        ranges = [CoverageRange.from_json(entry) for entry in body["ranges"]]
        return cls(body["full"], int(body["watermark"]), int(body["as_of_position"]), ranges)


@dataclass(frozen=True)
class Attempt:
    """One request of a search to a node."""

    node: str
    tier: Tier
    partitions: int
    took_ms: float
    outcome: str

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(body["node"], body["tier"], body["partitions"], body["took_ms"], body["outcome"])


@dataclass(frozen=True)
class SearchResult:
    hits: list[Hit]
    partial: bool
    coverage: Coverage
    stats: Mapping[str, float]
    profile: list[Attempt] = field(default_factory=list)
    request_id: str = field(default="", compare=False)  # As in the log of slow searches.

    @classmethod
    def from_json(cls, body: Json, request_id: str = "") -> Self:
        hits = [Hit(**_parse_summary(hit), score=hit["score"]) for hit in body["hits"]]
        coverage = Coverage.from_json(body["coverage"])
        profile = [Attempt.from_json(attempt) for attempt in body.get("profile", ())]
        return cls(hits, body["partial"], coverage, body["stats"], profile, request_id)


@dataclass(frozen=True)
class Erasure:
    id: int
    is_done: bool
    remaining: list[str]  # Describes what may still hold the data.

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(int(body["id"]), body["state"] == "done", body["remaining"])


@dataclass(frozen=True)
class Counts:
    hot: int
    cold: int
    partial: bool
    coverage: Coverage

    @classmethod
    def from_json(cls, body: Json) -> Self:
        return cls(body["hot"], body["cold"], body["partial"], Coverage.from_json(body["coverage"]))
