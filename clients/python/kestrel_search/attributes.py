"""Converts attribute values and filters to the JSON values of the API.

The client does not know the declarations, so the gateway checks names and types.
"""

import operator
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from kestrel_search.encoding import convert_to_list, encode_fields, encode_id, order_items
from kestrel_search.models import (
    AttributeChange,
    AttributeTarget,
    AttributeValues,
    Filter,
    Json,
    is_single_pass,
)

MAX_TAG_BYTES = 32


def encode_values(values: AttributeValues, name: str) -> Json:
    return {
        key: _encode_value(value, f"{name}[{key!r}]") for key, value in _list_items(values, name)
    }


def encode_value_column(
    values: AttributeValues | Iterable[AttributeValues] | None, row_count: int
) -> list[Json]:
    """Return each row's field `attributes`, if it needs one. A mapping applies to every row."""
    if values is None or isinstance(values, Mapping):
        rows = [encode_values(values or {}, "attributes")] * row_count
    else:
        items = enumerate(convert_to_list(values, "attributes"))
        rows = [encode_values(row, f"attributes[{index}]") for index, row in items]
    if len(rows) != row_count:
        raise ValueError(f"attributes has {len(rows)} values, expected {row_count}")
    return [{"attributes": row} if row else {} for row in rows]


def encode_change(change: AttributeChange, target: AttributeTarget, name: str) -> Json:
    body = {f"{target}_id": encode_id(change.id, f"{name}.id")}
    values = encode_values({} if change.set is None else change.set, f"{name}.set")
    unset = () if change.unset is None else change.unset
    unset_names = order_items(convert_to_list(unset, f"{name}.unset"), unset)
    if shared_names := values.keys() & unset_names:
        raise ValueError(f"{name}: set and unset both contain {min(shared_names)!r}")
    return body | encode_fields(
        set=values or None, unset=unset_names or None, version=change.version
    )


def encode_filter(conditions: Filter) -> Json:
    return {
        name: {
            operator_name: _encode_operand(
                operator_name, operand, f"filter[{name!r}][{operator_name!r}]"
            )
            for operator_name, operand in _list_items(condition, f"filter[{name!r}]")
        }
        for name, condition in _list_items(conditions, "filter")
    }


def _list_items(mapping: Any, name: str) -> list[tuple[str, Any]]:
    if not isinstance(mapping, Mapping) or not all(isinstance(key, str) for key in mapping):
        raise TypeError(f"{name} must be a mapping with string keys, got {mapping!r}")
    return list(mapping.items())


def _encode_operand(operator_name: str, operand: Any, name: str) -> Any:
    if operator_name == "in":
        return [_encode_number(item, name) for item in convert_to_list(operand, name)]
    if operator_name in ("any", "all", "none"):
        return encode_tags(operand, name)
    return _encode_number(operand, name)


def _encode_value(value: Any, name: str) -> Any:
    if not isinstance(value, Iterable):
        return _encode_number(value, name)
    if is_single_pass(value):
        raise TypeError(f"{name} must not be an iterator, which a repeated call would find empty")
    return encode_tags(value, name)


def _encode_number(value: Any, name: str) -> int:
    """A float is refused, because a price of 9.90 would need a rounding rule."""
    if isinstance(value, bool | np.bool_):
        return bool(value)
    try:
        number = operator.index(value)
    except TypeError:
        raise ValueError(f"{name} must be an integer or a boolean, got {value!r}") from None
    if not -(2**31) <= number < 2**31:
        raise ValueError(f"{name} must be a signed 32-bit integer, got {value!r}")
    return number


def encode_tags(values: Any, name: str) -> list[str]:
    tags = convert_to_list(values, name)
    for tag in tags:
        if not isinstance(tag, str) or not 0 < len(tag.encode()) <= MAX_TAG_BYTES:
            raise ValueError(f"{name} must hold strings of 1 to {MAX_TAG_BYTES} bytes, got {tag!r}")
    return sorted(set(tags))
