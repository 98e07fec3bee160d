"""The documented meaning of writes, as a state for each merchant at each log position.

The workload never moves an image or product between merchants, so merchants are independent.
"""

import bisect
import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any

from tests.checker import attribute_model
from tests.checker.attribute_model import Values, VersionedValues
from tests.harness.transport import Json

# A merchant's ID is a multiple of this. The IDs of its products and images follow it.
IDS_PER_MERCHANT = 256
DELETE_IMAGES_PATH = "/v1/images/delete"
DELETE_PRODUCTS_PATH = "/v1/products/delete"
DELETE_MERCHANTS_PATH = "/v1/merchants/delete"
ERASURES_PATH = "/v1/admin/erasures"
NO_VERSION = -1


def get_owner_id(item_id: int) -> int:
    """Return the merchant of an image or product."""
    return item_id - item_id % IDS_PER_MERCHANT


@dataclass(frozen=True)
class Image:
    product_id: int
    vector: list[float]
    position: int
    category_id: int
    version: int = NO_VERSION  # Of the replacement that saved it.
    attributes: Values = field(default_factory=dict)


@dataclass(frozen=True)
class Rules:
    mode: str | None = None
    approved_buyers: frozenset[str] = frozenset()
    blocked_buyers: frozenset[str] = frozenset()
    excluded_regions: frozenset[str] = frozenset()

    def allows_buyer(self, buyer: Json) -> bool:
        if buyer["id"] in self.blocked_buyers:
            return False
        if self.excluded_regions and (
            "region" not in buyer or buyer["region"].upper() in self.excluded_regions
        ):
            return False
        is_approved = self.mode == "approved_only" and buyer["id"] in self.approved_buyers
        return self.mode == "public" or is_approved

    def apply_change(self, change: Json) -> "Rules":
        def update_set(values: frozenset[str], added: str, removed: str) -> frozenset[str]:
            return (values | _parse_set(change, added)) - _parse_set(change, removed)

        return Rules(
            change.get("mode", self.mode),
            update_set(self.approved_buyers, "approve_buyers", "revoke_buyers"),
            update_set(self.blocked_buyers, "block_buyers", "unblock_buyers"),
            update_set(self.excluded_regions, "exclude_regions", "include_regions"),
        )


def _parse_set(body: Json, name: str) -> frozenset[str]:
    return frozenset(value.upper() for value in body.get(name, ()))


def parse_rules(body: Json) -> Rules:
    names = ("approved_buyers", "blocked_buyers", "excluded_regions")
    return Rules(body.get("mode"), *(_parse_set(body, name) for name in names))


@dataclass(frozen=True)
class MerchantState:
    images: Mapping[int, Image] = field(default_factory=dict)
    delisted_products: frozenset[int] = frozenset()
    rules: Rules = field(default_factory=Rules)
    # The highest version of the late deletions in progress, which delete images one by one.
    deleting_version: int | None = None
    attributes: Values = field(default_factory=dict)
    changed_attributes: Mapping[int, VersionedValues] = field(default_factory=dict)  # By product.

    def may_lack(self, image: Image) -> bool:
        return self.deleting_version is not None and image.version <= self.deleting_version

    @cached_property
    def sorted_positions(self) -> list[int]:
        return sorted(image.position for image in self.images.values())

    def is_listed(self, image_id: int) -> bool:
        image = self.images.get(image_id)
        return image is not None and image.product_id not in self.delisted_products

    def is_visible(self, image_id: int, buyer: Json) -> bool:
        return self.is_listed(image_id) and self.rules.allows_buyer(buyer)

    def apply_item(
        self, path: str, item: Any, position: int, version: int = NO_VERSION
    ) -> "MerchantState":
        images = dict(self.images)
        match path.split("/")[2:]:
            case ["images"]:
                values = item.get("attributes", {})
                history = self.changed_attributes.get(item["product_id"], {})
                newer_values = attribute_model.select_newer_values(history, version)
                images[item["image_id"]] = Image(
                    item["product_id"],
                    item["vector"],
                    item.get("kept_position", position),
                    item.get("category_id", 0),
                    version,
                    attribute_model.apply_change(
                        values, {} if version == NO_VERSION else newer_values
                    ),
                )
            case ["products", "attributes"]:
                return self._change_product_attributes(item)
            case ["merchants", "attributes"]:
                change = attribute_model.parse_change(item)
                return replace(
                    self, attributes=attribute_model.apply_change(self.attributes, change)
                )
            case ["admin", "erasures"] if "path" in item:
                return self.apply_item(item["path"], item["item"], position)
            case ["admin", "erasures"]:
                return self._forget_attributes(item)
            case ["images", "delete"]:
                images.pop(item, None)
            case ["products", "delete"]:
                images = {key: image for key, image in images.items() if image.product_id != item}
            case ["merchants", "delete"]:
                max_version = math.inf if version == NO_VERSION else version
                images = {key: row for key, row in images.items() if row.version > max_version}
            case ["products", "delist"]:
                return replace(self, delisted_products=self.delisted_products | {item})
            case ["products", "relist"]:
                return replace(self, delisted_products=self.delisted_products - {item})
            case ["merchants", "visibility"]:
                return replace(self, rules=self.rules.apply_change(item))
            case ["merchants", _, "visibility"]:
                return replace(self, rules=parse_rules(item))
            case _:
                raise ValueError(f"path {path} is not a write endpoint")
        return replace(self, images=images)

    def _forget_attributes(self, erasure: Json) -> "MerchantState":
        changed_attributes = {
            product_id: history
            for product_id, history in self.changed_attributes.items()
            if product_id not in erasure.get("product_ids", ())
        }
        attributes = {} if "merchant_ids" in erasure else self.attributes
        return replace(self, attributes=attributes, changed_attributes=changed_attributes)

    def _change_product_attributes(self, item: Json) -> "MerchantState":
        product_id, change = item["product_id"], attribute_model.parse_change(item)
        changed_images = {
            image_id: replace(
                image, attributes=attribute_model.apply_change(image.attributes, change)
            )
            for image_id, image in self.images.items()
            if image.product_id == product_id
        }
        history = attribute_model.record_change(self.changed_attributes.get(product_id, {}), item)
        return replace(
            self,
            images={**self.images, **changed_images},
            changed_attributes={**self.changed_attributes, product_id: history},
        )


@dataclass
class Write:
    """All attempts with one idempotency key. Its items belong to one merchant."""

    path: str
    items: list[Any]
    invoked_at: float
    acknowledged_at: float = math.inf
    last_position: int = 0  # 0 unless acknowledged.
    has_indeterminate_attempt: bool = False
    # For an upload: the product whose other images it deletes in the same step.
    replaced_product_id: int | None = None
    versions: list[int] = field(default_factory=list)  # One for each ID, or one for a PUT.
    keeps_unchanged: bool = False

    @property
    def first_position(self) -> int:
        return self.last_position - len(self.items) + 1

    @property
    def merchant_id(self) -> int:
        item = self.items[0]
        if isinstance(item, int):
            return get_owner_id(item)
        if self.path == attribute_model.PRODUCT_ATTRIBUTES_PATH:
            return get_owner_id(item["product_id"])
        return int(item.get("merchant_id") or self.path.split("/")[3])

    def mark_kept_images(self, state: MerchantState) -> None:
        """The unchanged images get their stored positions, and follow the others."""
        for item in self.items:
            image = state.images.get(item["image_id"])
            fields = (item["product_id"], item["vector"], item.get("category_id", 0))
            if image and (image.product_id, image.vector, image.category_id) == fields:
                item["kept_position"] = image.position
        self.items.sort(key=lambda item: ("kept_position" in item, item["image_id"]))

    def list_states(self, state: MerchantState) -> list[tuple[int, MerchantState]]:
        """Return the positions and states that follow `state`.

        A replacement has only one, so that no read may see a part of it.
        """
        if self.replaced_product_id is not None:
            state = state.apply_item(DELETE_PRODUCTS_PATH, self.replaced_product_id, 0)
        states = []
        version = self.versions[0] if self.versions else NO_VERSION
        for position, item in enumerate(self.items, self.first_position):
            state = state.apply_item(self.path, item, position, version)
            states.append((position, state))
        return states if self.replaced_product_id is None else states[-1:]


def apply_writes(state: MerchantState, writes: list[Write]) -> MerchantState:
    for write in writes:
        _, state = write.list_states(state)[-1]
    return state


class MerchantTimeline:
    """Every state of one merchant, ordered by log position."""

    def __init__(self) -> None:
        self.writes: list[Write] = []
        self.positions = [0]
        self.states = [MerchantState()]
        self.invocation_times = [-math.inf]
        # The invocation time of a write whose outcome was never learned.
        self.indeterminate_from = math.inf
        self._deletion_versions: dict[tuple[str, int], int] = {}  # By path and ID.

    def append_write(self, write: Write) -> None:
        """Removes the images of `write` that a deletion with at least its version has preceded."""
        if write.path in (DELETE_IMAGES_PATH, DELETE_MERCHANTS_PATH):
            for item_id, version in zip(write.items, write.versions, strict=False):
                self._deletion_versions[write.path, item_id] = version
        elif write.replaced_product_id is not None and write.versions:
            write.items = [
                row for row in write.items if not self._is_deleted(row, write.versions[0])
            ]
            if not write.items:
                write.path, write.items = DELETE_PRODUCTS_PATH, [write.replaced_product_id]
                write.replaced_product_id = None
        if write.keeps_unchanged and write.replaced_product_id is not None:
            write.mark_kept_images(self.states[-1])
        self.writes.append(write)
        for position, state in write.list_states(self.states[-1]):
            self._append_state(position, state, write.invoked_at)

    def append_import(self, commit: Write, imported_state: MerchantState) -> None:
        """From `commit` on, the state is the same as if the import had preceded every write."""
        state = apply_writes(imported_state, self.writes)
        self._append_state(commit.last_position, state, commit.invoked_at)

    def add_appended_images(
        self, commit: Write, images: Mapping[int, Image], assign_position: Callable[[int], int]
    ) -> int:
        """Add those that are absent and that no write removes, and return their number."""
        state = self.states[-1]
        added_images = {
            image_id: replace(image, position=assign_position(image_id))
            for image_id, image in apply_writes(MerchantState(images), self.writes).images.items()
            if image.position == 0 and image_id not in state.images
        }
        state = replace(state, images={**state.images, **added_images})
        self._append_state(commit.last_position, state, commit.invoked_at)
        return len(added_images)

    def is_late(self, deletion: Write) -> bool:
        """Whether a higher version has saved images before the versioned deletion ends."""
        return any(
            write.replaced_product_id is not None
            and write.versions > deletion.versions
            and write.last_position <= deletion.last_position
            for write in self.writes
        )

    def add_late_deletion(self, deletion: Write, first_position: int, has_ended: bool) -> None:
        """It may delete images from `first_position` on. Call it after the last append.

        A log that is restored from before the deletion's end has other records at that position.
        """
        end_position = deletion.last_position if has_ended else math.inf
        for position in (first_position, *[deletion.last_position] * has_ended):
            if position not in self.positions:
                index = bisect.bisect(self.positions, position)
                self.positions.insert(index, position)
                self.states.insert(index, self.states[index - 1])
                self.invocation_times.insert(index, -math.inf)
        for index, state in enumerate(self.states):
            if first_position <= self.positions[index] < end_position:
                version = max(deletion.versions[0], state.deleting_version or 0)
                self.states[index] = replace(state, deleting_version=version)

    def get_state(self, position: int) -> MerchantState:
        return self.states[bisect.bisect_right(self.positions, position) - 1]

    def get_possible_states(self, min_position: int, received_at: float) -> Iterator[MerchantState]:
        """Yield the state at `min_position`, and later ones requested before `received_at`."""
        for index in range(bisect.bisect_right(self.positions, min_position) - 1, len(self.states)):
            if self.invocation_times[index] > received_at:
                return  # Every later state includes this write.
            yield self.states[index]

    def _is_deleted(self, image: Json, version: int) -> bool:
        keys = (
            (DELETE_IMAGES_PATH, image["image_id"]),
            (DELETE_MERCHANTS_PATH, image["merchant_id"]),
        )
        return any(self._deletion_versions.get(key, NO_VERSION) >= version for key in keys)

    def _append_state(self, position: int, state: MerchantState, invoked_at: float) -> None:
        self.positions.append(position)
        self.states.append(state)
        self.invocation_times.append(invoked_at)
