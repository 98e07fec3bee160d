"""The client's public operations."""

import os
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from typing import Any, Literal, Self, SupportsIndex
from urllib.parse import urlencode

from numpy.typing import ArrayLike

from kestrel_search.attributes import (
    encode_change,
    encode_filter,
    encode_value_column,
    encode_values,
)
from kestrel_search.batching import BATCH_SIZE, split_batches
from kestrel_search.encoding import (
    DIMENSION,
    check_request_id,
    convert_to_list,
    encode_category_column,
    encode_fields,
    encode_id,
    encode_id_column,
    encode_ids,
    encode_image_fields,
    encode_uint64,
    encode_visibility_change,
    validate_vectors,
)
from kestrel_search.errors import ApiError, KestrelError
from kestrel_search.models import (
    Attribute,
    AttributeChange,
    AttributeTarget,
    AttributeType,
    AttributeValues,
    Buyer,
    Counts,
    Erasure,
    Filter,
    Id,
    Image,
    Json,
    Rules,
    SearchResult,
    VisibilityChange,
    WriteResult,
    is_single_pass,
)
from kestrel_search.transport import Transport

# Added to a search's timeout_ms for connecting and network transfer.
SEARCH_TIMEOUT_MARGIN_S = 1.0


class Client:
    """A thread-safe client of the gateways at `urls`.

    A read tries each gateway once. A write is sent in atomic batches of 1,000 items, each retried
    under its own idempotency key for `retry_timeout_s`. It returns the log position of its last
    item (0 without items), which a read accepts as `min_log_position`. An item whose version is
    not above the stored one changes nothing, and is listed in the result's `stale_ids`.
    `model` names the encoder of the vectors, which a cluster with another one refuses.

    `ca_file` replaces the system's certificates for HTTPS. One attempt times out after
    `attempt_timeout_s`, or for a search after its `timeout_ms` plus 1 s. `retry_timeout_s` starts
    again whenever a late deletion makes progress. A batch of rule changes also ends at 150,000
    buyers, or at 30,000 items with regions. All items are validated before the first batch.

    IDs are integers or strings of digits without a leading zero, and are returned as `int`. A list
    of IDs or regions is any one-dimensional collection: pass a column of a DataFrame, or the keys()
    or values() of a dict. `versions` is one value for all IDs, or one for each. Times need a time
    zone. An empty iterator with an `idempotency_key` is invalid, because a failed call may have
    exhausted it.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        api_key: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        attempt_timeout_s: float = 10,
        retry_timeout_s: float = 60,
        model: str | None = None,
    ) -> None:
        self._model = model
        urls = [urls] if isinstance(urls, str) else convert_to_list(urls, "urls")
        self._transport = Transport(urls, api_key, ca_file, attempt_timeout_s)
        self._attempt_timeout_s = attempt_timeout_s
        self._retry_timeout_s = retry_timeout_s

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def search(
        self,
        vector: ArrayLike | None = None,
        *,
        buyer: Buyer,
        image_id: Id | None = None,
        limit: int = 10,
        group_by: Literal["product", "none"] = "product",
        tiers: Literal["hot", "all", "auto"] = "all",
        match_score: float | None = None,
        merchant_ids: Iterable[Id] | None = None,
        category_ids: Iterable[SupportsIndex] | None = None,
        filter: Filter | None = None,
        exclude_merchant_ids: Iterable[Id] | None = None,
        max_per_merchant: int | None = None,
        exclude_product_ids: Iterable[Id] | None = None,
        exclude_source_product: bool = False,
        uploaded_after: datetime | None = None,
        uploaded_before: datetime | None = None,
        min_score: float | None = None,
        min_log_position: int | None = None,
        timeout_ms: int = 400,
        allow_partial: bool = True,
        profile: bool = False,
        request_id: str | None = None,
        accuracy: Literal["calibrated", "exact_first_hit", "exact"] = "calibrated",
    ) -> SearchResult:
        """Find what `buyer` may see near `vector`, or near the stored image `image_id`.

        `tiers="auto"` requires `match_score`, the score from which a hot hit counts as a match.
        An exact `accuracy` proves the first hit or every hit, at a much higher cost.
        """
        body = encode_fields(
            vector=vector,
            image_id=image_id,
            buyer=encode_fields(**vars(buyer)),
            limit=limit,
            group_by=group_by,
            tiers=tiers,
            match_score=match_score,
            merchant_ids=merchant_ids,
            category_ids=category_ids,
            filter=None if filter is None else encode_filter(filter),
            exclude_merchant_ids=exclude_merchant_ids,
            max_per_merchant=max_per_merchant,
            exclude_product_ids=exclude_product_ids,
            exclude_source_product=exclude_source_product or None,
            uploaded_after=uploaded_after,
            uploaded_before=uploaded_before,
            min_score=min_score,
            min_log_position=min_log_position,
            timeout_ms=timeout_ms,
            allow_partial=allow_partial,
            profile=profile or None,
            model=self._model,
            accuracy=None if accuracy == "calibrated" else accuracy,
        )
        timeout_s = timeout_ms / 1000 + SEARCH_TIMEOUT_MARGIN_S
        request_id = uuid.uuid4().hex if request_id is None else check_request_id(request_id)
        reply = self._transport.send_request(
            "POST", "/v1/search", body, timeout_s, request_id=request_id
        )
        return SearchResult.from_json(reply, request_id)

    def upload_images(
        self,
        image_ids: Iterable[Id],
        product_ids: Id | Iterable[Id],
        merchant_ids: Id | Iterable[Id],
        vectors: ArrayLike,
        *,
        category_ids: SupportsIndex | Iterable[SupportsIndex] = 0,
        attributes: AttributeValues | Iterable[AttributeValues] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Add or replace one image for each row of `vectors`. All rows are validated first.

        A single product ID, merchant ID, category ID or dict of attributes applies to every row.
        """
        ids = encode_ids(image_ids, "image_ids")
        _check_iterator(image_ids, ids, idempotency_key)
        rows = zip(
            ids,
            encode_id_column(product_ids, "product_ids", len(ids)),
            encode_id_column(merchant_ids, "merchant_ids", len(ids)),
            encode_category_column(category_ids, len(ids)),
            validate_vectors(vectors, "vectors", (len(ids), DIMENSION)),
            encode_value_column(attributes, len(ids)),
            strict=True,
        )
        images = (
            {"image_id": image, "product_id": product, "merchant_id": merchant}
            | encode_image_fields(vector, category)
            | values
            for image, product, merchant, category, vector, values in rows
        )
        return self._write_batches("/v1/images", "images", images, idempotency_key)

    def replace_product_images(
        self,
        product_id: Id,
        merchant_id: Id,
        image_ids: Iterable[Id],
        vectors: ArrayLike,
        *,
        category_ids: SupportsIndex | Iterable[SupportsIndex] = 0,
        attributes: AttributeValues | None = None,
        keep_unchanged: bool = False,
        version: Id | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        """Atomically make these images, at most 1,000, the product's only ones.

        With `keep_unchanged`, an image that is already stored keeps its tier and upload time.
        """
        ids = encode_ids(image_ids, "image_ids")
        _check_iterator(image_ids, ids, idempotency_key)
        rows = zip(
            ids,
            encode_category_column(category_ids, len(ids)),
            validate_vectors(vectors, "vectors", (len(ids), DIMENSION)),
            strict=True,
        )
        images = [
            {"image_id": image} | encode_image_fields(vector, category)
            for image, category, vector in rows
        ]
        body = encode_fields(
            merchant_id=merchant_id, images=images, version=version, model=self._model
        )
        if attributes is not None:
            body["attributes"] = encode_values(attributes, "attributes")
        if keep_unchanged:
            body["keep_unchanged"] = True
        key = idempotency_key or uuid.uuid4().hex
        return self._send_write("PUT", _get_product_images_path(product_id), body, key, 0)

    def delete_images(
        self,
        image_ids: Iterable[Id],
        *,
        versions: Id | Iterable[Id] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = "/v1/images/delete"
        return self._write_ids(path, "image_ids", image_ids, versions, idempotency_key)

    def delete_products(
        self,
        product_ids: Iterable[Id],
        *,
        versions: Id | Iterable[Id] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = "/v1/products/delete"
        return self._write_ids(path, "product_ids", product_ids, versions, idempotency_key)

    def delist_products(
        self,
        product_ids: Iterable[Id],
        *,
        versions: Id | Iterable[Id] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = "/v1/products/delist"
        return self._write_ids(path, "product_ids", product_ids, versions, idempotency_key)

    def relist_products(
        self,
        product_ids: Iterable[Id],
        *,
        versions: Id | Iterable[Id] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = "/v1/products/relist"
        return self._write_ids(path, "product_ids", product_ids, versions, idempotency_key)

    def delete_merchant_images(
        self,
        merchant_ids: Iterable[Id],
        *,
        versions: Id | Iterable[Id] | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = "/v1/merchants/delete"
        return self._write_ids(path, "merchant_ids", merchant_ids, versions, idempotency_key)

    def change_visibility(
        self, changes: Iterable[VisibilityChange], *, idempotency_key: str | None = None
    ) -> WriteResult:
        items = [encode_visibility_change(change) for change in convert_to_list(changes, "changes")]
        _check_iterator(changes, items, idempotency_key)
        _check_change_versions(items)
        path = "/v1/merchants/visibility"
        if isinstance(changes, set | frozenset):
            return self._write_set(path, "changes", items, repr, idempotency_key)
        return self._write_batches(path, "changes", items, idempotency_key)

    def replace_rules(
        self,
        merchant_id: Id,
        rules: Rules,
        *,
        version: Id | None = None,
        idempotency_key: str | None = None,
    ) -> WriteResult:
        path = f"{_get_merchant_path(merchant_id)}/visibility"
        key = idempotency_key or uuid.uuid4().hex
        return self._send_write("PUT", path, encode_fields(**vars(rules), version=version), key, 0)

    def declare_attribute(
        self, name: str, type: AttributeType, target: AttributeTarget = "product"
    ) -> WriteResult:
        """Needs the scope `admin`. Repeating a declaration changes nothing."""
        body = {"name": name, "type": type, "target": target}
        return self._send_write("POST", "/v1/admin/attributes", body, uuid.uuid4().hex, 0)

    def request_erasure(
        self,
        *,
        merchant_ids: Iterable[Id] = (),
        product_ids: Iterable[Id] = (),
        image_ids: Iterable[Id] = (),
        idempotency_key: str | None = None,
    ) -> int:
        """Delete up to 1,000 of each, and return the erasure's ID. Needs the scope `admin`."""
        lists = {"merchant_ids": merchant_ids, "product_ids": product_ids, "image_ids": image_ids}
        body = {name: sorted(encode_ids(ids, name), key=int) for name, ids in lists.items()}
        key = idempotency_key or uuid.uuid4().hex
        # An erasure's ID is its log position.
        return int(self._send_write("POST", "/v1/admin/erasures", body, key, 0))

    def get_erasure(self, erasure_id: Id) -> Erasure:
        """Needs the scope `admin`."""
        path = f"/v1/admin/erasures/{encode_id(erasure_id, 'erasure_id')}"
        return Erasure.from_json(self._send_get(path))

    def list_attributes(self) -> list[Attribute]:
        """Needs the scope `admin`."""
        items = self._send_get("/v1/admin/attributes")["attributes"]
        return [Attribute(item["name"], item["type"], item["target"]) for item in items]

    def change_product_attributes(
        self, changes: Iterable[AttributeChange], *, idempotency_key: str | None = None
    ) -> WriteResult:
        """Change the images that the products have now. Later uploads inherit nothing."""
        return self._change_attributes("product", changes, idempotency_key)

    def change_merchant_attributes(
        self, changes: Iterable[AttributeChange], *, idempotency_key: str | None = None
    ) -> WriteResult:
        return self._change_attributes("merchant", changes, idempotency_key)

    def get_merchant_attributes(
        self, merchant_id: Id, *, min_log_position: int | None = None
    ) -> Json:
        path = f"{_get_merchant_path(merchant_id)}/attributes"
        return dict(self._send_get(path, min_log_position=min_log_position)["attributes"])

    def get_rules(self, merchant_id: Id, *, min_log_position: int | None = None) -> Rules | None:
        body = self._find_record(f"{_get_merchant_path(merchant_id)}/visibility", min_log_position)
        return None if body is None else Rules.from_json(body)

    def get_image(self, image_id: Id, *, min_log_position: int | None = None) -> Image | None:
        body = self._find_record(f"/v1/images/{encode_id(image_id, 'image_id')}", min_log_position)
        return None if body is None else Image.from_json(body)

    def list_images(
        self, merchant_id: Id, *, min_log_position: int | None = None
    ) -> Iterator[Image]:
        """Yield the merchant's images by ascending ID, delisted ones included."""
        return self._list_pages(f"{_get_merchant_path(merchant_id)}/images", min_log_position)

    def list_product_images(
        self, product_id: Id, *, min_log_position: int | None = None
    ) -> Iterator[Image]:
        """Yield the product's images by ascending ID. Up to 1,000 come from one log position."""
        return self._list_pages(_get_product_images_path(product_id), min_log_position)

    def count_images(self, *, min_log_position: int | None = None) -> Counts:
        body = encode_fields(min_log_position=min_log_position)
        reply = self._transport.send_request("POST", "/v1/count", body, self._attempt_timeout_s)
        return Counts.from_json(reply)

    def _list_pages(self, path: str, min_log_position: int | None) -> Iterator[Image]:
        query: Json = {"limit": BATCH_SIZE, "min_log_position": min_log_position}
        while True:
            page = self._send_get(path, **query)
            yield from map(Image.from_json, page["images"])
            if "next_cursor" not in page:
                return
            query["cursor"] = page["next_cursor"]

    def _send_get(self, path: str, **query: Any) -> Json:
        target = f"{path}?{urlencode(encode_fields(**query))}".removesuffix("?")
        return self._transport.send_request("GET", target, None, self._attempt_timeout_s)

    def _find_record(self, path: str, min_log_position: int | None) -> Json | None:
        try:
            return self._send_get(path, min_log_position=min_log_position)
        except ApiError as error:
            # A wrong base URL gets the same code.
            if error.code == "not_found" and "no endpoint" not in str(error):
                return None
            raise

    def _change_attributes(
        self, target: AttributeTarget, changes: Iterable[AttributeChange], key: str | None
    ) -> WriteResult:
        items = [
            encode_change(change, target, f"changes[{index}]")
            for index, change in enumerate(convert_to_list(changes, "changes"))
        ]
        _check_iterator(changes, items, key)
        path = f"/v1/{target}s/attributes"
        if isinstance(changes, set | frozenset):
            return self._write_set(path, "changes", items, repr, key)
        return self._write_batches(path, "changes", items, key)

    def _write_ids(
        self,
        path: str,
        field: str,
        ids: Iterable[Id],
        versions: Id | Iterable[Id] | None,
        key: str | None,
    ) -> WriteResult:
        items = encode_ids(ids, field)
        _check_iterator(ids, items, key)
        column = None
        if versions is not None:
            column = encode_id_column(versions, "versions", len(items), encode_uint64)
        if isinstance(ids, set | frozenset):
            return self._write_set(path, field, items, int, key, column)
        return self._write_batches(path, field, items, key, column)

    def _write_set(
        self,
        path: str,
        field: str,
        items: list[Any],
        get_sort_key: Callable[[Any], Any],
        key: str | None,
        versions: list[str] | None = None,
    ) -> WriteResult:
        """Send the items of a set sorted, because its order differs in another process."""
        indexes = sorted(range(len(items)), key=lambda index: get_sort_key(items[index]))
        versions = versions and [versions[index] for index in indexes]
        try:
            return self._write_batches(path, field, [items[i] for i in indexes], key, versions)
        except KestrelError as error:
            # The caller counts items in the set's own order.
            error.saved_item_count = min(indexes[error.saved_item_count :])
            raise

    def _write_batches(
        self,
        path: str,
        field: str,
        items: Iterable[Any],
        key: str | None,
        versions: list[str] | None = None,
    ) -> WriteResult:
        key = key or uuid.uuid4().hex
        position = offset = 0
        stale_ids = []
        for batch in split_batches(items):
            body = {field: batch} | encode_fields(model=self._model if field == "images" else None)
            if versions:
                body["versions"] = versions[offset : offset + len(batch)]
            position = result = self._send_write("POST", path, body, key, offset)
            stale_ids += result.stale_ids
            offset += len(batch)
        return WriteResult(position, stale_ids)

    def _send_write(self, method: str, path: str, body: Json, key: str, offset: int) -> WriteResult:
        timeouts_s = (self._attempt_timeout_s, self._retry_timeout_s)
        try:
            reply = self._transport.send_request(method, path, body, *timeouts_s, f"{key}/{offset}")
        except KestrelError as error:
            error.saved_item_count, error.idempotency_key = offset, key
            error.add_note(f"The failed batch starts at item {offset}; idempotency_key={key!r}")
            raise
        return WriteResult(int(reply["log_position"]), map(int, reply.get("stale_ids", ())))


def _check_iterator(source: Iterable[Any], items: list[Any], idempotency_key: str | None) -> None:
    """Without this, repeating a failed call would send nothing and report success."""
    if idempotency_key and not items and is_single_pass(source):
        raise ValueError(
            f"the iterator has no items, perhaps because an earlier call with "
            f"{idempotency_key=} exhausted it; pass a list"
        )


def _check_change_versions(changes: list[Json]) -> None:
    if any("version" in change for change in changes):
        for index, change in enumerate(changes):
            if {name for name in change if change[name]} != {"merchant_id", "mode", "version"}:
                raise ValueError(
                    f"a change has a version, so changes[{index}] must have a version and a mode, "
                    "and no buyers or regions"
                )


def _get_merchant_path(merchant_id: Id) -> str:
    return f"/v1/merchants/{encode_id(merchant_id, 'merchant_id')}"


def _get_product_images_path(product_id: Id) -> str:
    return f"/v1/products/{encode_id(product_id, 'product_id')}/images"
