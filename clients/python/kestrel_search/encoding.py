"""Converts Python and numpy values to the JSON values of the API."""

import operator
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from kestrel_search.models import Id, Json

DIMENSION = 64
MAX_CATEGORY_ID = 65_535


def encode_id(value: Id, name: str) -> str:
    """Floats are rejected, because they round IDs above 2^53 to other IDs."""
    try:
        number = int(value) if isinstance(value, str) else operator.index(value)
    except (TypeError, ValueError):
        number = -1
    if isinstance(value, bool) or not 0 <= number < 2**64:
        raise ValueError(f"{name} must be an unsigned 64-bit integer, got {value!r}")
    return str(number)


def encode_ids(values: Iterable[Id], name: str) -> list[str]:
    items = _convert_to_list(values, name)
    return [encode_id(value, f"{name}[{index}]") for index, value in enumerate(items)]


def encode_id_column(values: Id | Iterable[Id], name: str, row_count: int) -> list[str]:
    """Return `row_count` IDs. A single ID applies to every row."""
    if isinstance(values, str) or not isinstance(values, Iterable):
        return [encode_id(values, name)] * row_count
    ids = encode_ids(values, name)
    if len(ids) != row_count:
        raise ValueError(f"{name} has {len(ids)} values, expected {row_count}")
    return ids


def encode_categories(values: Iterable[Id]) -> list[int]:
    categories = [int(value) for value in encode_ids(values, "category_ids")]
    for index, category in enumerate(categories):
        if category > MAX_CATEGORY_ID:
            raise ValueError(
                f"category_ids[{index}] must be at most {MAX_CATEGORY_ID}, got {category}"
            )
    return categories


def encode_image_fields(vector: NDArray[np.float32], category_id: int) -> Json:
    """Omit the default category, which makes most uploads smaller."""
    return {"vector": vector.tolist()} | ({"category_id": category_id} if category_id else {})


def validate_vectors(vectors: ArrayLike, name: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    with np.errstate(over="ignore"):
        array = np.asarray(vectors, dtype=np.float32)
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


def _encode_field(name: str, value: Any) -> Any:
    if name == "category_ids":
        return encode_categories(value)
    match name.rpartition("_")[2]:
        case "id" | "position" | "version":
            return encode_id(value, name)
        case "ids" | "buyers":
            return encode_ids(value, name)
        case "regions":
            return _convert_to_list(value, name)
        case "vector":
            return validate_vectors(value, name, (DIMENSION,)).tolist()
        case "after" | "before":
            if not isinstance(value, datetime) or value.tzinfo is None:
                raise ValueError(f"{name} must be a datetime with a time zone, got {value!r}")
            return value.astimezone(UTC).isoformat()
    return value.item() if isinstance(value, np.generic) else value


def _convert_to_list(values: Iterable[Any], name: str) -> list[Any]:
    """Iterating over the string "42" would silently give the IDs 4 and 2."""
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise TypeError(f"{name} must be a collection, got {values!r}")
    return list(values)
