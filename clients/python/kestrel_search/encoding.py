"""Converts Python and numpy values to the JSON values of the API."""

import json
import operator
from collections.abc import Callable, Iterable, Mapping
from datetime import UTC, datetime
from typing import Any, get_args

import numpy as np
from numpy.typing import ArrayLike, NDArray

from kestrel_search.models import Id, Json, Mode, VisibilityChange

DIMENSION = 64
MAX_CATEGORY_ID = 65_535
MAX_REGION_LENGTH = 32
MAX_REGION_COUNT = 1000
MAX_REQUEST_ID_LENGTH = 128
MAX_BUYER_COUNT = 1_000_000
MAX_BODY_BYTES = 8 << 20

Encoder = Callable[[Id, str], str]


def encode_uint64(value: Id, name: str) -> str:
    """Rejects what could become another number: a float is rounded, and int("1_2") is 12."""
    try:
        if isinstance(value, str):
            number = int(value) if value.isascii() and value.isdecimal() else -1
        else:
            number = operator.index(value)
    except (TypeError, ValueError):
        number = -1
    if isinstance(value, bool | np.bool_) or not 0 <= number < 2**64:
        raise ValueError(f"{name} must be an unsigned 64-bit integer, got {value!r}")
    return str(number)


def encode_id(value: Id, name: str) -> str:
    """In a catalog, "00123" and "123" may name two items, so only the second is an ID."""
    text = encode_uint64(value, name)
    if isinstance(value, str) and value != text:
        raise ValueError(
            f"{name} has a leading zero, so it could name the same item as another ID: {value!r}"
        )
    return text


def encode_ids(values: Iterable[Id], name: str, encode: Encoder = encode_id) -> list[str]:
    items = convert_to_list(values, name)
    return [encode(value, f"{name}[{index}]") for index, value in enumerate(items)]


def encode_id_column(
    values: Id | Iterable[Id], name: str, row_count: int, encode: Encoder = encode_id
) -> list[str]:
    """Return `row_count` IDs. A single ID applies to every row."""
    if isinstance(values, str) or not isinstance(values, Iterable):
        return [encode(values, name)] * row_count
    if isinstance(values, Mapping) or (isinstance(values, set | frozenset) and row_count > 1):
        raise TypeError(f"{name} must be in the order of the rows, got a {type(values).__name__}")
    ids = encode_ids(values, name, encode)
    if len(ids) != row_count:
        raise ValueError(f"{name} has {len(ids)} values, expected {row_count}")
    return ids


def encode_category_column(values: Id | Iterable[Id], row_count: int) -> list[int]:
    return _encode_categories(encode_id_column(values, "category_ids", row_count, encode_uint64))


def _encode_categories(values: Iterable[Id]) -> list[int]:
    categories = [int(value) for value in encode_ids(values, "category_ids", encode_uint64)]
    for index, category in enumerate(categories):
        if category > MAX_CATEGORY_ID:
            raise ValueError(
                f"category_ids[{index}] must be at most {MAX_CATEGORY_ID}, got {category}"
            )
    return categories


def encode_image_fields(vector: NDArray[np.float32], category_id: int) -> Json:
    """Omit the default category, which makes most uploads smaller."""
    return {"vector": _encode_vector(vector)} | (
        {"category_id": category_id} if category_id else {}
    )


def validate_vectors(vectors: ArrayLike, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    with np.errstate(over="ignore"):
        try:
            array = np.asarray(vectors, dtype=np.float32)
        except OverflowError as error:
            raise ValueError(f"{name} has an integer outside the range of a float") from error
        if array.shape == shape[:1] == (0,):  # An empty list has no second dimension.
            array = array.reshape(shape)
        if array.shape != shape:
            raise ValueError(f"{name} has shape {array.shape}, expected {shape}")
        squared_norms = np.einsum("...i,...i->...", array, array)
    invalid_rows = np.flatnonzero(~np.isfinite(squared_norms) | (squared_norms == 0))
    if invalid_rows.size:
        location = f"{name}[{invalid_rows[0]}]" if array.ndim == 2 else name
        raise ValueError(f"{location} must have a finite, non-zero norm")
    return array


def encode_fields(**fields: Any) -> Json:
    """Return a JSON object without the fields that are None. A field's name gives its type."""
    return {name: _encode_field(name, value) for name, value in fields.items() if value is not None}


def encode_visibility_change(change: VisibilityChange) -> Json:
    body = encode_fields(**vars(change))
    body["merchant_id"] = encode_id(change.merchant_id, "merchant_id")
    for added, removed in (
        ("approve_buyers", "revoke_buyers"),
        ("block_buyers", "unblock_buyers"),
        ("exclude_regions", "include_regions"),
    ):
        lists = [body.get(added, []), body.get(removed, [])]
        if max(map(len, lists)) > MAX_BUYER_COUNT:
            raise ValueError(f"{added} and {removed} may each have {MAX_BUYER_COUNT} items")
        if shared := set(map(str.upper, lists[1])).intersection(map(str.upper, lists[0])):
            raise ValueError(f"{added} and {removed} both contain {min(shared)!r}")
    if (size := len(json.dumps({"changes": [body]}, separators=(",", ":")))) > MAX_BODY_BYTES:
        raise ValueError(
            f"the change of merchant_id={body['merchant_id']} takes {size} bytes, expected at most "
            f"{MAX_BODY_BYTES}; divide its lists among several changes"
        )
    return body


def check_request_id(value: str) -> str:
    """A gateway would replace an invalid ID, and its log would not have the caller's."""
    is_text = isinstance(value, str) and value.isascii() and value.isprintable()
    if not is_text or not 0 < len(value) <= MAX_REQUEST_ID_LENGTH or value != value.strip():
        raise ValueError(
            f"request_id must be 1 to {MAX_REQUEST_ID_LENGTH} printable ASCII characters "
            f"without leading or trailing spaces, got {value!r}"
        )
    return value


def order_items(items: list[Any], source: Iterable[Any]) -> list[Any]:
    """Sort the items of a set, whose order differs in the process that repeats a write."""
    return sorted(items) if isinstance(source, set | frozenset) else items


def _encode_vector(vector: NDArray[np.float32]) -> list[float]:
    """Nine digits identify a float32. With all 17, a batch exceeds nginx's limit of 1 MiB."""
    return [float(f"{component:.9g}") for component in vector.tolist()]


def _encode_regions(values: Iterable[Any], name: str) -> list[str]:
    regions = convert_to_list(values, name)
    if len(regions) > MAX_REGION_COUNT:
        raise ValueError(f"{name} has {len(regions)} items, expected at most {MAX_REGION_COUNT}")
    for index, region in enumerate(regions):
        is_text = isinstance(region, str) and region.isascii() and region.isprintable()
        if not is_text or not 0 < len(region) <= MAX_REGION_LENGTH or region != region.strip():
            raise ValueError(
                f"{name}[{index}] must be 1 to {MAX_REGION_LENGTH} printable ASCII characters "
                f"without leading or trailing spaces, got {region!r}"
            )
    return regions


def _encode_field(name: str, value: Any) -> Any:
    if name == "category_ids":
        return _encode_categories(value)
    match name.rpartition("_")[2]:
        case "id":
            return encode_id(value, name)
        case "position" | "version":
            return encode_uint64(value, name)
        case "ids" | "buyers":
            return order_items(encode_ids(value, name), value)
        case "regions":
            return order_items(_encode_regions(value, name), value)
        case "mode" if value not in get_args(Mode):
            raise ValueError(f"{name} must be one of {get_args(Mode)}, got {value!r}")
        case "vector":
            return _encode_vector(validate_vectors(value, name, (DIMENSION,)))
        case "after" | "before":
            if not isinstance(value, datetime) or value.tzinfo is None:
                raise ValueError(f"{name} must be a datetime with a time zone, got {value!r}")
            return value.astimezone(UTC).isoformat()
    return value.item() if isinstance(value, np.generic) else value


def convert_to_list(values: Iterable[Any], name: str) -> list[Any]:
    """Iterating gives the IDs 4 and 2 for the string "42", and column labels for a DataFrame."""
    is_byte_view = isinstance(values, memoryview) and values.itemsize == 1
    if (
        is_byte_view
        or isinstance(values, str | bytes | bytearray)
        or not isinstance(values, Iterable)
    ):
        raise TypeError(f"{name} must be a collection, got {values!r}")
    if isinstance(values, Mapping):
        raise TypeError(
            f"{name} must not be a mapping, got a {type(values).__name__}; pass its keys() or "
            "values()"
        )
    if (dimension_count := getattr(values, "ndim", 1)) != 1:
        raise TypeError(
            f"{name} must have one dimension, got a {type(values).__name__} with "
            f"{dimension_count}; pass one of its columns"
        )
    return list(values)
